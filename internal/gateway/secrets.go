package gateway

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"time"

	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// secretsReloadInterval is half of the time in which a removal applies.
const secretsReloadInterval = time.Second

// temporarySigningKeys replaces a file without a valid key, because every record has a signed path.
var temporarySigningKeys = signing.Keys{rand.Text()}

// secrets is everything that an operator can rotate without a restart.
type secrets struct {
	fullTokens, scopedTokens map[string]principal // by digest
	signingKeys              signing.Keys
	certificate              tls.Certificate
	hasReloadError           bool
}

// readSecrets updates each kind of secret by itself, and skips invalid lines, so that no mistake
// keeps a retired secret valid. A file that cannot be read keeps its previous content.
func (g *gateway) readSecrets(loaded secrets) (*secrets, error) {
	tokens, tokensErr := g.node.Credentials.ReadSecrets(credentials.TokensFile)
	if tokensErr == nil || errors.Is(tokensErr, credentials.ErrInvalidSecrets) {
		loaded.fullTokens = map[string]principal{}
		for _, token := range tokens {
			digest := credentials.DigestToken(token)
			loaded.fullTokens[digest] = principal{name: "full:" + digest[:8], hasFullAccess: true}
		}
	}
	scoped, scopedErr := g.node.Credentials.ReadScopedTokens()
	if scopedErr == nil || errors.Is(scopedErr, credentials.ErrInvalidSecrets) {
		loaded.scopedTokens = map[string]principal{}
		for _, token := range scoped {
			loaded.scopedTokens[token.Digest] = principal{name: token.Name, scopes: token.Scopes}
		}
	}
	keys, keysErr := g.node.Credentials.ReadSecrets(credentials.SigningKeysFile)
	if keysErr == nil || errors.Is(keysErr, credentials.ErrInvalidSecrets) {
		loaded.signingKeys = keys
	}
	var certificateErr error
	if g.config.TLSCertificate != "" {
		var certificate tls.Certificate
		if certificate, certificateErr = tls.LoadX509KeyPair(g.config.TLSCertificate, g.config.TLSKey); certificateErr == nil {
			loaded.certificate = certificate
		}
	}
	err := errors.Join(tokensErr, scopedErr, keysErr, certificateErr)
	loaded.hasReloadError = err != nil
	return &loaded, err
}

func (g *gateway) loadSecrets() error {
	loaded, err := g.readSecrets(secrets{})
	g.secrets.Store(loaded)
	return err
}

func (g *gateway) reloadSecrets(ctx context.Context) {
	previous, oldest := g.secrets.Load(), g.secrets.Load()
	wait.Repeat(ctx, secretsReloadInterval, func() {
		latest, err := g.readSecrets(*previous)
		if err != nil {
			g.node.Logger.Error("some secrets could not be reloaded", "error", err)
		}
		// A first error may be a file that is being written.
		if err == nil || previous.hasReloadError {
			g.secrets.Store(latest.replaceEmptyFiles(previous, oldest))
		}
		previous, oldest = latest, previous
	})
}

// replaceEmptyFiles uses the two earlier reads, because a copy in place truncates a file before it writes it.
// An empty file of scoped tokens is also a valid revocation, which must not wait for a third read.
func (s secrets) replaceEmptyFiles(previous, oldest *secrets) *secrets {
	if len(s.scopedTokens) == 0 {
		s.scopedTokens = previous.scopedTokens
	}
	for _, fallback := range []*secrets{previous, oldest, {signingKeys: temporarySigningKeys}} {
		if len(s.fullTokens) == 0 {
			s.fullTokens = fallback.fullTokens
		}
		if len(s.signingKeys) == 0 {
			s.signingKeys = fallback.signingKeys
		}
	}
	return &s
}
