package s3api

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const maxDiscardedBytes = 64 << 20

// Each kind of call needs one of these scopes.
var (
	writeScopes  = []credentials.Scope{credentials.ScopeUpload}
	readScopes   = []credentials.Scope{credentials.ScopeDownload}
	listScopes   = []credentials.Scope{credentials.ScopeUpload, credentials.ScopeDownload, credentials.ScopeDelete}
	removeScopes = []credentials.Scope{credentials.ScopeUpload, credentials.ScopeDelete}
	deleteScopes = []credentials.Scope{credentials.ScopeDelete}
)

// accounts gives versitygw the secret of each token. All are administrators to it, and the server checks their scopes.
type accounts struct {
	auth.IAMServiceSingle
	secrets *secrets.Store
}

func (a *accounts) GetUserAccount(accessKeyID string) (auth.Account, error) {
	if _, secret, found := a.secrets.Load().FindS3Holder(accessKeyID); found {
		return auth.Account{Access: accessKeyID, Secret: secret, Role: auth.RoleAdmin}, nil
	}
	return auth.Account{}, auth.ErrNoSuchUser
}

func getAccessKeyID(request context.Context) string {
	account, _ := request.Value(string(utils.ContextKeyAccount)).(auth.Account)
	return strings.Clone(account.Access)
}

func (s *server) checkScopes(request context.Context, scopes []credentials.Scope) (secrets.TokenHolder, error) {
	return s.checkAccessKey(getAccessKeyID(request), scopes)
}

// checkAccessKey also fails once the token has been revoked.
func (s *server) checkAccessKey(accessKeyID string, scopes []credentials.Scope) (secrets.TokenHolder, error) {
	holder, _, found := s.Secrets.Load().FindS3Holder(accessKeyID)
	if !found {
		return holder, api.NewProblem(http.StatusForbidden, "the credentials are missing, wrong or revoked")
	} else if !holder.HasFullAccess && !slices.ContainsFunc(scopes, func(scope credentials.Scope) bool { return slices.Contains(holder.Scopes, scope) }) {
		return holder, api.NewProblem(http.StatusForbidden, "token %q has the scopes %v, but this call needs one of %v", holder.Name, holder.Scopes, scopes)
	}
	return holder, nil
}

// runCall authorizes a request and translates the error of call. call does not end with the connection,
// because ffmpeg closes that before the response.
func runCall[T any](s *server, request context.Context, scopes []credentials.Scope, call func(context.Context) (T, error)) (result T, err error) {
	holder, err := s.checkScopes(request, scopes)
	if err == nil {
		actor := video.Actor{TokenName: holder.Name}
		if connection, found := request.(interface{ RemoteIP() net.IP }); found {
			actor.Address = connection.RemoteIP().String()
		}
		result, err = call(catalog.WithActor(s.ctx, actor))
		if body := getRawBody(request); err != nil && body != nil { // Some clients read no response while they send.
			_, _ = io.CopyN(io.Discard, body, maxDiscardedBytes)
		}
	}
	return result, s.translateError(err)
}

func runVoidCall(s *server, request context.Context, scopes []credentials.Scope, call func(context.Context) error) error {
	_, err := runCall(s, request, scopes, func(ctx context.Context) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}

// getRawBody returns nil unless the request has a body that has not been buffered.
func getRawBody(request context.Context) io.Reader {
	if buffered, found := request.(interface{ RequestBodyStream() io.Reader }); !found || buffered.RequestBodyStream() == nil {
		return nil
	}
	body, _ := request.Value(string(utils.ContextKeyBodyStream)).(io.Reader)
	return body
}

// revocableBody ends a download after the revocation of its token.
type revocableBody struct {
	io.ReadCloser
	server      *server
	accessKeyID string
	checkedAt   time.Time
}

func (b *revocableBody) Read(destination []byte) (int, error) {
	if time.Since(b.checkedAt) > time.Second/4 {
		b.checkedAt = time.Now()
		if _, err := b.server.checkAccessKey(b.accessKeyID, readScopes); err != nil {
			return 0, err
		}
	}
	return b.ReadCloser.Read(destination)
}

// requestBody refuses a body that ends after the revocation of its token, and attributes failed reads to the client.
type requestBody struct {
	io.Reader
	checkToken func() error
}

func (s *server) guardBody(request context.Context, body io.Reader) io.Reader {
	return requestBody{body, func() error {
		_, err := s.checkScopes(request, writeScopes)
		return err
	}}
}

func (b requestBody) Read(destination []byte) (int, error) {
	count, err := b.Reader.Read(destination)
	if err == io.EOF {
		if err := b.checkToken(); err != nil {
			return 0, err
		}
	} else if err != nil {
		return count, describeBodyError(err)
	}
	return count, err
}
