package restapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func TestOperateScopeChangesNoBucket(t *testing.T) {
	caller := principal{Scopes: []credentials.Scope{credentials.ScopeOperate}}
	require.True(t, caller.isAllowed("GET /v1/buckets/{bucket}/staged"))
	for pattern := range getDeclaredInputs() {
		if method, path, _ := strings.Cut(pattern, " "); isWriteMethod(method) && strings.HasPrefix(path, "/v1/buckets") {
			assert.False(t, caller.isAllowed(pattern), pattern)
		}
	}
}

func TestRevocationEndsAWaitingRequestOfEveryRoute(t *testing.T) {
	created, err := credentials.Create(filepath.Join(t.TempDir(), "credentials"), 1, []credentials.Member{{Name: "m0", Address: "127.0.0.1:7100"}})
	require.NoError(t, err)
	tokens, err := created.ReadSecrets(credentials.TokensFile)
	require.NoError(t, err)
	s := &Server{Secrets: &secrets.Store{Credentials: created}, Catalog: &catalog.Catalog{}}
	require.NoError(t, s.Secrets.Initialize())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var arrivals, requests sync.WaitGroup
	for pattern := range getDeclaredInputs() {
		method, path, _ := strings.Cut(regexp.MustCompile(`\{\w+\}`).ReplaceAllString(pattern, "a"), " ")
		request := httptest.NewRequestWithContext(ctx, method, path, nil)
		request.Header.Set("Authorization", "Bearer "+tokens[0])
		arrivals.Add(1)
		requests.Go(func() {
			s.serveUntilRevocation(httptest.NewRecorder(), request, pattern, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				arrivals.Done()
				<-request.Context().Done()
				assert.ErrorContains(t, context.Cause(request.Context()), "revoked", pattern)
			}))
		})
	}
	arrivals.Wait()
	for _, step := range []credentials.RotationStep{credentials.StepAdd, credentials.StepPromote, credentials.StepRetire} {
		_, err := created.RotateSecrets(credentials.TokensFile, step)
		require.NoError(t, err)
	}
	require.NoError(t, s.Secrets.Initialize())
	requests.Wait()
}

func TestRevocationLeavesTheConnectionUsable(t *testing.T) {
	created, err := credentials.Create(filepath.Join(t.TempDir(), "credentials"), 1, []credentials.Member{{Name: "m0", Address: "127.0.0.1:7100"}})
	require.NoError(t, err)
	tokens, err := created.ReadSecrets(credentials.TokensFile)
	require.NoError(t, err)
	s := &Server{Secrets: &secrets.Store{Credentials: created}, Catalog: &catalog.Catalog{}}
	require.NoError(t, s.Secrets.Initialize())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			assert.NoError(t, request.Context().Err())
			return
		}
		s.serveUntilRevocation(writer, request, "", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			for _, step := range []credentials.RotationStep{credentials.StepAdd, credentials.StepPromote, credentials.StepRetire} {
				_, rotationErr := created.RotateSecrets(credentials.TokensFile, step)
				err = errors.Join(err, rotationErr)
			}
			assert.NoError(t, errors.Join(err, s.Secrets.Initialize()))
			<-request.Context().Done()
			time.Sleep(100 * time.Millisecond) // The server's background read notices a deadline.
		}))
	}))
	defer server.Close()
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		request, err := http.NewRequestWithContext(t.Context(), method, server.URL, strings.NewReader("body"))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+tokens[0])
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
}
