package s3api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/pause"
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

// runCall is runWrite for a read, or for a write without options of its own.
func runCall[T any](s *server, request context.Context, scopes []credentials.Scope, call func(context.Context) (T, error)) (T, error) {
	return runWrite(s, request, scopes, nil, func(ctx context.Context, _ options) (T, error) { return call(ctx) })
}

// runWrite authorizes a request, refuses the options that call does not apply, and translates the error of call.
// call ends with its token's revocation, but not with the connection, because ffmpeg closes that before the response.
func runWrite[T any](s *server, request context.Context, scopes []credentials.Scope, applied optionNames, call func(context.Context, options) (T, error)) (result T, err error) {
	accessKeyID, connection := getAccessKeyID(request), getRequest(request).Conn()
	holder, err := s.checkAccessKey(accessKeyID, scopes)
	if err != nil {
		return result, s.translateError(err)
	}
	actor := video.Actor{TokenName: holder.Name, Address: getRequest(request).RemoteIP().String()}
	ctx := pause.WithSocket(catalog.WithActor(s.ctx, actor), findConnection(connection).Conn.(syscall.Conn))
	ctx, stopWatching := s.Secrets.WatchAccess(ctx, func() error {
		_, err := s.checkAccessKey(accessKeyID, scopes)
		return err
	}, func() { _ = connection.SetReadDeadline(time.Now()) }) // It fails only for a closed connection.
	defer stopWatching()
	var values options
	if !getRequest(request).IsGet() && !getRequest(request).IsHead() {
		values = readOptions(request)
		err = values.check(applied)
	}
	if err == nil {
		result, err = call(ctx, values)
	}
	if err != nil && ctx.Err() == nil && getRequest(request).Request.Header.ContentLength() <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, openRawBody(request), maxDiscardedBytes) // Some clients read no response while they send.
	} else if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return result, s.translateError(err)
}

func runVoidWrite(s *server, request context.Context, scopes []credentials.Scope, applied optionNames, call func(context.Context, options) error) error {
	_, err := runWrite(s, request, scopes, applied, func(ctx context.Context, values options) (struct{}, error) { return struct{}{}, call(ctx, values) })
	return err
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
