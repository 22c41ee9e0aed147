package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/cli/importer"
	"github.com/sovira/vodstore/internal/cli/upload"
)

func TestCommandsRefuseShellNegation(t *testing.T) {
	patterns := []string{"[!s]*"}
	_, filesErr := (&fileChange{Patterns: patterns, All: true}).parseSelection()
	for name, err := range map[string]error{
		"files":            filesErr,
		"upload":           (&upload.Command{Public: patterns, Parallel: 1}).Validate(),
		"import --public":  (&importer.PlanFlags{Public: patterns}).Validate(),
		"import --exclude": (&importer.PlanFlags{Exclude: patterns}).Validate(),
	} {
		assert.ErrorContains(t, err, "write [^", name)
	}
}
