package credentials

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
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

// RotationStep is one step of replacing a secret. Each must reach every gateway before the next.
type RotationStep string

// The steps, in order.
const (
	StepAdd     RotationStep = "add"     // accept a new secret
	StepPromote RotationStep = "promote" // exchange the current secret and the other one
	StepRetire  RotationStep = "retire"  // stop accepting the secret that is not current
)

// RotateSecrets applies step to TokensFile or SigningKeysFile and returns the file's new secrets.
func (c *Credentials) RotateSecrets(file string, step RotationStep) ([]string, error) {
	secrets, err := c.ReadSecrets(file)
	switch {
	case err != nil:
		return nil, err
	case step == StepAdd && len(secrets) == 1:
		secrets = append(secrets, rand.Text())
	case step == StepPromote && len(secrets) == 2:
		slices.Reverse(secrets)
	case step == StepRetire && len(secrets) == 2:
		secrets = secrets[:1]
	default:
		return nil, fmt.Errorf("cannot %s: %s has %d secrets, but add expects 1, and promote and retire expect 2", step, c.Path(file), len(secrets))
	}
	return secrets, writeSecrets(c.Path(file), secrets)
}
