package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCommandsRefuseShellNegation(t *testing.T) {
	patterns := []string{"[!s]*"}
	_, filesErr := (&fileChange{Patterns: patterns, All: true}).parseSelection()
	for name, err := range map[string]error{
		"files":            filesErr,
		"upload":           (&UploadCommand{Public: patterns, Parallel: 1}).Validate(),
		"import --public":  (&planFlags{Public: patterns}).Validate(),
		"import --exclude": (&planFlags{Exclude: patterns}).Validate(),
	} {
		assert.ErrorContains(t, err, "write [^", name)
	}
}
