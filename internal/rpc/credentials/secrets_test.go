package credentials

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleSecret = "0123456789abc#ef"

func TestCommentsAndSeparatorsAreNoSecrets(t *testing.T) {
	for line, isValid := range map[string]bool{
		"####################": true, "# a comment": true, "  #retired-0123456789abcdef": true, "": true,
		"--------------------": false, "short": false, "label 0123456789abcdefgh": false,
	} {
		file, err := parseSecrets("\ufeff" + line + "\r\n" + exampleSecret + " # deployment-pipeline\r\n")
		require.Equal(t, []string{exampleSecret}, file.secrets, line)
		require.Equal(t, isValid, err == nil, line)
	}
}

func TestRotationKeepsComments(t *testing.T) {
	directory := &Credentials{Directory: t.TempDir()}
	require.NoError(t, writeSecrets(directory.Path(TokensFile), []string{"# production", exampleSecret}))
	var secrets []string
	var err error
	for _, step := range []RotationStep{StepAdd, StepPromote, StepRetire} {
		secrets, err = directory.RotateSecrets(TokensFile, step)
		require.NoError(t, err)
	}
	text, err := os.ReadFile(directory.Path(TokensFile))
	require.NoError(t, err)
	require.NotEqual(t, exampleSecret, secrets[0])
	require.Equal(t, "# production\n"+secrets[0]+"\n", string(text))
}

func FuzzParseSecrets(f *testing.F) {
	f.Add("# comment\n" + exampleSecret)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := parseSecrets(text)
		require.True(t, err != nil || len(file.secrets) > 0)
		for index, secret := range file.secrets {
			require.Equal(t, secret, strings.Fields(file.lines[file.lineIndexes[index]])[0])
			require.False(t, strings.HasPrefix(secret, "#"))
		}
	})
}
