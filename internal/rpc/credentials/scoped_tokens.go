package credentials

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

// ScopedTokensFile is optional. It is separate from TokensFile, in which a v0.4.0 gateway would give
// every entry full access.
const ScopedTokensFile = "scoped-tokens"

// Scope is a set of API operations.
type Scope string

// The scopes. docs/access.md lists their operations.
const (
	ScopeLinks    Scope = "links"
	ScopeUpload   Scope = "upload"
	ScopeDownload Scope = "download"
	ScopeDelete   Scope = "delete"
	ScopeErase    Scope = "erase"
	ScopeOperate  Scope = "operate"
	ScopeMirror   Scope = "mirror"
)

// AllScopes lists the valid scopes.
var AllScopes = []Scope{ScopeLinks, ScopeUpload, ScopeDownload, ScopeDelete, ScopeErase, ScopeOperate, ScopeMirror}

// A line is: format version, name, SHA-256 of the token, scopes.
var scopedTokenPattern = regexp.MustCompile(`^v1 ([\w.@-]{1,64}) ([0-9a-f]{64}) (\S+)$`)

// ScopedToken describes a token without revealing it.
type ScopedToken struct {
	Name, Digest string
	Scopes       []Scope
}

// DigestToken returns the value of ScopedToken.Digest.
func DigestToken(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

func parseScopedToken(line string) (token ScopedToken, err error) {
	fields := scopedTokenPattern.FindStringSubmatch(line)
	if fields == nil {
		return token, errors.New("expected v1, a name of 1 to 64 characters of A-Z a-z 0-9 . _ @ -, a SHA-256 digest and scopes")
	}
	token.Name, token.Digest = fields[1], fields[2]
	for scope := range strings.SplitSeq(fields[3], ",") {
		if !slices.Contains(AllScopes, Scope(scope)) {
			return token, fmt.Errorf("scope %q is not one of %v", scope, AllScopes)
		}
		token.Scopes = append(token.Scopes, Scope(scope))
	}
	return token, nil
}

func (c *Credentials) readScopedTokenLines() (lines []string, err error) {
	text, err := os.ReadFile(c.Path(ScopedTokensFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		lines = append(lines, strings.TrimSpace(line))
	}
	return lines, err
}

// ReadScopedTokens returns the tokens of the valid lines, also with ErrInvalidSecrets.
func (c *Credentials) ReadScopedTokens() (tokens []ScopedToken, err error) {
	lines, err := c.readScopedTokenLines()
	for index, line := range lines {
		if token, lineErr := parseScopedToken(line); lineErr == nil {
			tokens = append(tokens, token)
		} else if line != "" && line[0] != '#' {
			err = cmp.Or(err, fmt.Errorf("%w %s: line %d: %w", ErrInvalidSecrets, c.Path(ScopedTokensFile), index+1, lineErr))
		}
	}
	return tokens, err
}

func matchTokenName(name string) func(line string) bool {
	return func(line string) bool { return strings.HasPrefix(line, "v1 "+name+" ") }
}

// AddScopedToken returns a new token, of which it stores only the digest.
func (c *Credentials) AddScopedToken(name string, scopes []string) (string, error) {
	token := rand.Text()
	line := fmt.Sprintf("v1 %s %s %s", name, DigestToken(token), strings.Join(scopes, ","))
	if _, err := parseScopedToken(line); err != nil {
		return "", fmt.Errorf("cannot add token %q: %w", name, err)
	}
	lock, err := c.lockDirectory()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	lines, err := c.readScopedTokenLines()
	if err != nil || slices.ContainsFunc(lines, matchTokenName(name)) {
		return "", cmp.Or(err, fmt.Errorf("token %q already exists in %s", name, c.Path(ScopedTokensFile)))
	}
	return token, writeSecrets(c.Path(ScopedTokensFile), append(lines, line))
}

// RevokeScopedToken removes the token called name.
func (c *Credentials) RevokeScopedToken(name string) error {
	lock, err := c.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	lines, err := c.readScopedTokenLines()
	if err != nil || !slices.ContainsFunc(lines, matchTokenName(name)) {
		return cmp.Or(err, fmt.Errorf("%s has no token %q", c.Path(ScopedTokensFile), name))
	}
	return writeSecrets(c.Path(ScopedTokensFile), slices.DeleteFunc(lines, matchTokenName(name)))
}
