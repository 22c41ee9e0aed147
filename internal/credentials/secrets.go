package credentials

import (
	"fmt"
	"os"
	"strings"

	"github.com/google/renameio/v2"
)

const minSecretLength = 16

// ReadSecrets returns the secrets of TokensFile or SigningKeysFile, one for each line. All are
// accepted; the first is the current one.
func (c *Credentials) ReadSecrets(file string) ([]string, error) {
	text, err := os.ReadFile(c.Path(file))
	if err != nil {
		return nil, err
	}
	secrets := strings.Fields(strings.TrimPrefix(string(text), "\ufeff"))
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s contains no secret", c.Path(file))
	}
	for index, secret := range secrets {
		if len(secret) < minSecretLength {
			return nil, fmt.Errorf("secret %d in %s has %d characters, expected at least %d", index+1, c.Path(file), len(secret), minSecretLength)
		}
	}
	return secrets, nil
}

func writeSecrets(path string, secrets []string) error {
	return renameio.WriteFile(path, []byte(strings.Join(secrets, "\n")+"\n"), 0o600)
}
