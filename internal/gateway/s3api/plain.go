package s3api

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const maxKeyBytes = 1024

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
		findConnection(request.RequestCtx().Conn()).register()
		return request.Next()
	}
	accessKeyID, _ := api.DeriveS3Keys(credentials.DigestToken(token))
	utils.ContextKeyAccount.Set(request, auth.Account{Access: accessKeyID})
	if err := s.runPlainRequest(request); err != nil { // An encoder may ignore the response.
		s.Logger.Warn("S3 write of an encoder failed", "path", strings.Clone(request.Path()), "error", s.writeError(request, err))
	}
	return nil
}

func (s *server) runPlainRequest(request fiber.Ctx) error {
	own := findConnection(request.RequestCtx().Conn())
	defer own.register()
	path, err := url.PathUnescape(strings.Clone(request.Path()))
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	switch method := request.Method(); {
	case err != nil || key == "" || len(key) > maxKeyBytes || len(request.Request().URI().QueryString()) > 0:
		return api.NewProblem(http.StatusBadRequest, "the URL is %.200q, expected /BUCKET/KEY with at most %d bytes of key and no query", request.OriginalURL(), maxKeyBytes)
	case method == http.MethodDelete:
		failures, err := s.deleteKeys(request.RequestCtx(), nil, bucket, key)
		request.Status(http.StatusNoContent)
		return cmp.Or(err, failures[key])
	case method != http.MethodPut && method != http.MethodPost:
		return api.NewProblem(http.StatusBadRequest, "%s needs an AWS signature: a token allows only PUT, POST and DELETE", method)
	}
	return runVoidWrite(s, request.RequestCtx(), writeScopes, bodyOptions, func(ctx context.Context, values options) error {
		body, err := s.openBody(ctx, request.RequestCtx(), values, openRawBody(request.RequestCtx()))
		if err != nil {
			return err
		}
		waitUnlessNil(own.previous)
		finishPut := s.Store.BeginPut(bucket, key)
		own.register()
		object, err := finishPut(ctx, values.listStoredHeaders(), body)
		if err == nil {
			request.Set("ETag", object.ETag)
		}
		return err
	})
}
