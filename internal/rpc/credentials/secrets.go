package credentials

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode"
)

const minSecretLength = 16

// ErrInvalidSecrets means that a file of secrets was read, and has an invalid line or no secret.
var ErrInvalidSecrets = errors.New("invalid file of secrets")

// secretsFile has one secret on each line. A word that starts with # begins a comment.
type secretsFile struct {
	lines       []string
	secrets     []string
	lineIndexes []int // of secrets
}

// parseSecrets returns the valid secrets even if another line is invalid.
func parseSecrets(text string) (file secretsFile, err error) {
	file.lines = strings.Split(strings.TrimSuffix(strings.TrimPrefix(text, "\ufeff"), "\n"), "\n")
	for index, line := range file.lines {
		words := strings.Fields(line)
		if commentIndex := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); commentIndex >= 0 {
			words = words[:commentIndex]
		}
		if len(words) == 1 && isSecret(words[0]) {
			file.secrets, file.lineIndexes = append(file.secrets, words[0]), append(file.lineIndexes, index)
		} else if len(words) > 0 {
			err = cmp.Or(err, fmt.Errorf("line %d: expected a # comment, or one secret of at least %d characters of UTF-8 with a letter or digit", index+1, minSecretLength))
		}
	}
	if len(file.secrets) == 0 {
		err = cmp.Or(err, errors.New("it contains no secret"))
	}
	return file, err
}

func isSecret(word string) bool {
	return len(word) >= minSecretLength && !strings.ContainsFunc(word, unicode.IsControl) &&
		(strings.ContainsFunc(word, unicode.IsLetter) || strings.ContainsFunc(word, unicode.IsDigit))
}

func (c *Credentials) readSecretsFile(name string) (secretsFile, error) {
	text, err := os.ReadFile(c.Path(name))
	if err != nil {
		return secretsFile{}, err
	}
	file, err := parseSecrets(string(text))
	if err != nil {
		err = fmt.Errorf("%w %s: %w", ErrInvalidSecrets, c.Path(name), err)
	}
	return file, err
}

// ReadSecrets returns the secrets of TokensFile or SigningKeysFile. All are accepted; the first is
// the current one. With ErrInvalidSecrets it returns the secrets of the valid lines.
func (c *Credentials) ReadSecrets(name string) ([]string, error) {
	file, err := c.readSecretsFile(name)
	return file.secrets, err
}

func writeSecrets(path string, lines []string) error {
	return writeFile(path, []byte(strings.Join(lines, "\n")+"\n"))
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
// It keeps the file's comments.
func (c *Credentials) RotateSecrets(name string, step RotationStep) ([]string, error) {
	lock, err := c.lockDirectory()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	file, err := c.readSecretsFile(name)
	lines, indexes := file.lines, file.lineIndexes
	switch {
	case err != nil:
		return nil, err
	case step == StepAdd && len(indexes) == 1:
		lines = append(lines, rand.Text())
	case step == StepPromote && len(indexes) == 2:
		lines[indexes[0]], lines[indexes[1]] = lines[indexes[1]], lines[indexes[0]]
	case step == StepRetire && len(indexes) == 2:
		lines = slices.Delete(lines, indexes[1], indexes[1]+1)
	default:
		return nil, fmt.Errorf("cannot %s: %s has %d secrets, but add expects 1, and promote and retire expect 2", step, c.Path(name), len(indexes))
	}
	if err := writeSecrets(c.Path(name), lines); err != nil {
		return nil, err
	}
	return c.ReadSecrets(name)
}
