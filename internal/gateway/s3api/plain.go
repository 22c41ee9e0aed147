package s3api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	maxKeyBytes = 1024
	// ffmpegAgentPrefix also identifies ffmpeg behind a proxy, which keeps the connection open.
	ffmpegAgentPrefix  = "Lavf/"
	clientPollInterval = 100 * time.Millisecond
)

// findToken returns the API token of a request that has one as a bearer token, or as the password of its URL.
func findToken(authorization string) (token string, found bool) {
	if scheme, token, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token), true
	}
	_, token, found = (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth()
	return token, found
}

// servePlainRequest serves the PUTs and DELETEs of encoders, which cannot sign a request, and passes all others on.
func (s *server) servePlainRequest(request fiber.Ctx) error {
	token, isPlain := findToken(request.Get("Authorization"))
	isAnonymousWrite := request.Method() == http.MethodPut && request.Get("Authorization") == "" && len(request.Request().URI().QueryString()) == 0
	if !isPlain && !isAnonymousWrite {
		own := findConnection(request.RequestCtx().Conn())
		own.setPipelinePath("")
		own.register()
		return request.Next()
	}
	accessKeyID, _ := api.DeriveS3Keys(credentials.DigestToken(token))
	utils.ContextKeyAccount.Set(request, auth.Account{Access: accessKeyID})
	if err := s.runPlainRequest(request); err != nil { // An encoder may ignore the response.
		s.Logger.Warn("S3 write of an encoder failed", "path", strings.Clone(request.Path()), "error", s.writeError(request, err))
	}
	return nil
}

func (s *server) runPlainRequest(request fiber.Ctx) (err error) {
	own := findConnection(request.RequestCtx().Conn())
	defer own.register()
	path, err := url.PathUnescape(strings.TrimPrefix(strings.Clone(request.Path()), "/"))
	bucket, key, _ := strings.Cut(path, "/")
	method, scopes := request.Method(), writeScopes
	switch {
	case err != nil || key == "" || len(key) > maxKeyBytes || len(request.Request().URI().QueryString()) > 0:
		return api.NewProblem(http.StatusBadRequest, "the URL is %.200q, expected /BUCKET/KEY with at most %d bytes of key and no query", request.OriginalURL(), maxKeyBytes)
	case method == http.MethodDelete:
		scopes = removeScopes
	case method != http.MethodPut && method != http.MethodPost:
		return api.NewProblem(http.StatusBadRequest, "%s needs an AWS signature: a token allows only PUT, POST and DELETE", method)
	}
	if _, err := s.checkScopes(request.RequestCtx(), scopes); err != nil { // Such a client must not block a commit.
		own.register()
		return runVoidWrite(s, request.RequestCtx(), scopes, nil, func(context.Context, options) error { return err })
	}
	isFromFFmpeg := strings.HasPrefix(request.Get("User-Agent"), ffmpegAgentPrefix)
	if isFromFFmpeg && !request.Request().ConnectionClose() && !staging.IsCommitName(key) {
		own.setPipelinePath(path)
	} else {
		own.setPipelinePath("")
	}
	waitUnlessNil(own.previous)
	markBegun := func() {}
	if isFromFFmpeg && !staging.IsCommitName(key) {
		markBegun = own.waitForEarlierPipelines(path, s.Store.MaySharePrefix)
	}
	write := s.Store.BeginPlainWrite(bucket, key, method == http.MethodDelete, isFromFFmpeg)
	markBegun()
	own.register()
	if isFromFFmpeg {
		write.SetConnection(&own.origin, own.beginRequest())
	}
	stopWatching := watchClient(own, write, isFromFFmpeg)
	defer func() {
		stopWatching(err != nil)
		write.End(err)
	}()
	if method == http.MethodDelete {
		failures, err := s.deleteKeys(request.RequestCtx(), nil, bucket, key)
		request.Status(http.StatusNoContent)
		return cmp.Or(err, failures[key])
	}
	return runVoidWrite(s, request.RequestCtx(), writeScopes, bodyOptions, func(ctx context.Context, values options) error {
		body, err := s.openBody(ctx, request.RequestCtx(), values, openRawBody(request.RequestCtx()))
		if err != nil {
			return err
		}
		object, err := write.PutObject(ctx, values.listStoredHeaders(), body)
		if err == nil {
			request.Set("ETag", object.ETag)
		}
		return err
	})
}

// watchClient marks write as unattended if its client is ffmpeg, or once that has closed the connection.
// After a failure, stop gives a client that does not wait the time to close it.
func watchClient(own *connection, write *staging.PlainWrite, isFromFFmpeg bool) (stop func(hasFailed bool)) {
	if isFromFFmpeg {
		write.MarkUnattended()
		return func(bool) {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		for wait.Sleep(ctx, clientPollInterval) {
			if own.hasEvent(unix.POLLRDHUP) {
				write.MarkUnattended()
				return
			}
		}
	}()
	return func(hasFailed bool) {
		if hasFailed && !own.hasEvent(unix.POLLRDHUP) {
			time.Sleep(clientPollInterval)
		}
		cancel()
		if <-isDone; hasFailed && own.hasEvent(unix.POLLRDHUP) {
			write.MarkUnattended()
		}
	}
}
