// Package secrets loads the API tokens, signing keys and certificate that an operator can rotate without a restart.
package secrets

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// secretsReloadInterval is half of the time in which a removal applies.
const secretsReloadInterval = time.Second

// Set is everything that an operator can rotate without a restart.
type Set struct {
	fullTokens, scopedTokens map[string]TokenHolder // by digest
	AcceptedKeys             signing.Keys           // empty while the file has no valid key
	// SigningKeys are the last AcceptedKeys that were not empty. Every record has a signed path, which other gateways may accept.
	SigningKeys    signing.Keys
	Certificate    tls.Certificate
	HasReloadError bool
}

// TokenHolder is the owner of an API token.
type TokenHolder struct {
	Name          string
	HasFullAccess bool
	Scopes        []credentials.Scope
}

// FindHolder looks token up by its digest, so the duration reveals nothing about the stored tokens.
func (s *Set) FindHolder(token string) (holder TokenHolder, found bool) {
	digest := credentials.DigestToken(token)
	if holder, found = s.fullTokens[digest]; !found {
		holder, found = s.scopedTokens[digest]
	}
	return holder, found
}

// Store has the secrets that it has last read from their files.
type Store struct {
	Credentials            *credentials.Credentials
	Logger                 *slog.Logger
	TLSCertificate, TLSKey string // paths, or ""
	current                atomic.Pointer[Set]
}

// Load returns nil before Initialize.
func (s *Store) Load() *Set { return s.current.Load() }

// readSecrets updates each kind of secret by itself, and skips invalid lines, so that no mistake
// keeps a retired secret valid. A file that cannot be read keeps its previous content.
func (s *Store) readSecrets(loaded Set) (*Set, error) {
	tokens, tokensErr := s.Credentials.ReadSecrets(credentials.TokensFile)
	if tokensErr == nil || errors.Is(tokensErr, credentials.ErrInvalidSecrets) {
		loaded.fullTokens = map[string]TokenHolder{}
		for _, token := range tokens {
			digest := credentials.DigestToken(token)
			loaded.fullTokens[digest] = TokenHolder{Name: "full:" + digest[:8], HasFullAccess: true}
		}
	}
	scoped, scopedErr := s.Credentials.ReadScopedTokens()
	if scopedErr == nil || errors.Is(scopedErr, credentials.ErrInvalidSecrets) {
		loaded.scopedTokens = map[string]TokenHolder{}
		for _, token := range scoped {
			loaded.scopedTokens[token.Digest] = TokenHolder{Name: token.Name, Scopes: token.Scopes}
		}
	}
	keys, keysErr := s.Credentials.ReadSecrets(credentials.SigningKeysFile)
	if keysErr == nil || errors.Is(keysErr, credentials.ErrInvalidSecrets) {
		loaded.AcceptedKeys = keys
	}
	if len(loaded.AcceptedKeys) > 0 {
		loaded.SigningKeys = loaded.AcceptedKeys
	}
	var certificateErr error
	if s.TLSCertificate != "" {
		var certificate tls.Certificate
		if certificate, certificateErr = tls.LoadX509KeyPair(s.TLSCertificate, s.TLSKey); certificateErr == nil {
			loaded.Certificate = certificate
		}
	}
	err := errors.Join(tokensErr, scopedErr, keysErr, certificateErr)
	loaded.HasReloadError = err != nil
	return &loaded, err
}

// Initialize reads all files once.
func (s *Store) Initialize() error {
	loaded, err := s.readSecrets(Set{})
	s.current.Store(loaded)
	return err
}

// Run reads the files again each second, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	previous, oldest := s.current.Load(), s.current.Load()
	wait.Repeat(ctx, secretsReloadInterval, func() {
		latest, err := s.readSecrets(*previous)
		if err != nil {
			s.Logger.Error("some secrets could not be reloaded", "error", err)
		}
		// A first error may be a file that is being written.
		if err == nil || previous.HasReloadError {
			s.current.Store(latest.replaceEmptyFiles(previous, oldest))
		}
		previous, oldest = latest, previous
	})
}

// replaceEmptyFiles uses the two earlier reads, because a copy in place truncates a file before it writes it.
// An empty file of scoped tokens is also a valid revocation, which must not wait for a third read.
func (s Set) replaceEmptyFiles(previous, oldest *Set) *Set {
	if len(s.scopedTokens) == 0 {
		s.scopedTokens = previous.scopedTokens
	}
	for _, fallback := range []*Set{previous, oldest} {
		if len(s.fullTokens) == 0 {
			s.fullTokens = fallback.fullTokens
		}
		if len(s.AcceptedKeys) == 0 {
			s.AcceptedKeys = fallback.AcceptedKeys
		}
	}
	return &s
}
