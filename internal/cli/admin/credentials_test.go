//go:build linux

package admin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestRotationNamesTheTokenThatRetireDrops(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	created, err := credentials.Create(directory, 1, []credentials.Member{{Name: "m0", Address: "127.0.0.1:7100"}})
	require.NoError(t, err)
	runStep := func(step string) string {
		output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
		require.NoError(t, err)
		defer output.Close()
		defer func(original *os.File) { os.Stderr = original }(os.Stderr)
		os.Stderr = output
		require.NoError(t, (&rotateCommand{Secret: "token", Step: step, Directory: credentialsFlag{directory}}).Run())
		text, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		return string(text)
	}
	added := runStep("add")
	tokens, err := created.ReadSecrets(credentials.TokensFile)
	require.NoError(t, err)
	oldName, newName := "full:"+credentials.DigestToken(tokens[0])[:8], "full:"+credentials.DigestToken(tokens[1])[:8]
	require.Contains(t, added, "Added "+newName)
	require.Contains(t, runStep("promote"), "no client uses "+oldName)
	require.Contains(t, runStep("promote"), "no client uses "+newName)
	require.Contains(t, runStep("retire"), "Dropped "+newName)
}
