package gateway

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const secretsReloadInterval = 2 * time.Second

// secrets is everything that an operator can rotate without a restart.
type secrets struct {
	tokens      []string
	signingKeys signing.Keys
	certificate tls.Certificate
}

// readSecrets updates each kind of secret by itself, and skips invalid lines, so that no mistake
// keeps a retired secret valid. A file that cannot be read keeps its previous content.
func (g *gateway) readSecrets(loaded secrets) (*secrets, error) {
	tokens, tokensErr := g.node.Credentials.ReadSecrets(credentials.TokensFile)
	if tokensErr == nil || errors.Is(tokensErr, credentials.ErrInvalidSecrets) {
		loaded.tokens = tokens
	}
	keys, keysErr := g.node.Credentials.ReadSecrets(credentials.SigningKeysFile)
	if len(keys) > 0 {
		loaded.signingKeys = keys
	}
	var certificateErr error
	if g.config.TLSCertificate != "" {
		var certificate tls.Certificate
		if certificate, certificateErr = tls.LoadX509KeyPair(g.config.TLSCertificate, g.config.TLSKey); certificateErr == nil {
			loaded.certificate = certificate
		}
	}
	return &loaded, errors.Join(tokensErr, keysErr, certificateErr)
}

func (g *gateway) loadSecrets() error {
	loaded, err := g.readSecrets(secrets{})
	g.secrets.Store(loaded)
	return err
}

func (g *gateway) reloadSecrets(ctx context.Context) {
	var previousErr error
	wait.Repeat(ctx, secretsReloadInterval, func() {
		loaded, err := g.readSecrets(*g.secrets.Load())
		if err != nil {
			g.node.Logger.Error("some secrets could not be reloaded", "error", err)
		}
		// A first error may be a file that is being written.
		if err == nil || previousErr != nil {
			g.secrets.Store(loaded)
		}
		previousErr = err
	})
}

func (g *gateway) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, presented, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		isPresented := func(token string) bool {
			return subtle.ConstantTimeCompare([]byte(token), []byte(strings.TrimSpace(presented))) == 1
		}
		writer.Header().Set("Cache-Control", "no-store")
		if !strings.EqualFold(scheme, "Bearer") || !slices.ContainsFunc(g.secrets.Load().tokens, isPresented) {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			api.NewProblem(http.StatusUnauthorized, "the API token is missing or wrong; send Authorization: Bearer <token>").Write(writer)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
