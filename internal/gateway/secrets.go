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

func (g *gateway) loadSecrets() error {
	var loaded secrets
	var tokensErr, keysErr, certificateErr error
	loaded.tokens, tokensErr = g.node.Credentials.ReadSecrets(credentials.TokensFile)
	loaded.signingKeys, keysErr = g.node.Credentials.ReadSecrets(credentials.SigningKeysFile)
	if g.config.TLSCertificate != "" {
		loaded.certificate, certificateErr = tls.LoadX509KeyPair(g.config.TLSCertificate, g.config.TLSKey)
	}
	if err := errors.Join(tokensErr, keysErr, certificateErr); err != nil {
		return err
	}
	g.secrets.Store(&loaded)
	return nil
}

func (g *gateway) reloadSecrets(ctx context.Context) {
	wait.Repeat(ctx, secretsReloadInterval, func() {
		if err := g.loadSecrets(); err != nil {
			g.node.Logger.Error("keeping the previous secrets", "error", err)
		}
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
