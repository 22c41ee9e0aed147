package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/sovira/vodstore/api"
)

const (
	signingTimeLayout = "20060102T150405Z"
	maxSigningSkew    = 15 * time.Minute
	maxURLLifetime    = 7 * 24 * time.Hour
	// maxWallClockError is the resolution of a signature's time.
	maxWallClockError = time.Second
)

var presignParameters = []string{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature"}

// applyClusterTime verifies a signature in versitygw's place while the wall clock, which that reads, is wrong.
func (s *server) applyClusterTime(request fiber.Ctx) error {
	isPresigned := utils.IsPresignedURLAuth(request)
	if !isPresigned && request.Get("Authorization") == "" {
		return request.Next()
	}
	now, err := s.ReadClock(s.ctx)
	if err == nil && time.Now().Round(0).Sub(now).Abs() > maxWallClockError {
		err = s.verifySignature(request, isPresigned, now)
	}
	if err != nil {
		s.writeError(request, err)
		return nil
	}
	return request.Next()
}

func (s *server) verifySignature(request fiber.Ctx, isPresigned bool, now time.Time) error {
	parse := parseHeaderSignature
	if isPresigned {
		parse = parseQuerySignature
	}
	data, signature, err := parse(request, now)
	if err != nil {
		return err
	}
	key, account, err := auth.ResolveDerivedKey(&accounts{secrets: s.Secrets}, auth.Account{Access: "/"}, data.Access, "", data.Date[:8], data.Region, "s3") // No access key has a slash.
	if err != nil {
		return s3err.GetInvalidAccessKeyIdErr(data.Access)
	}
	if isPresigned {
		err = utils.CheckPresignedSignature(request, data, key)
		for _, name := range presignParameters {
			request.Request().URI().QueryArgs().Del(name)
		}
	} else {
		err = verifyHeaderSignature(request, data, key, signature.SigningTime)
	}
	if err == nil {
		utils.ContextKeyAccount.Set(request, account)
		utils.ContextKeySignature.Set(request, signature)
		utils.ContextKeyAuthenticated.Set(request, true)
	}
	return err
}

func parseHeaderSignature(request fiber.Ctx, now time.Time) (data utils.AuthData, _ auth.Signature, _ error) {
	date := cmp.Or(request.Get("X-Amz-Date"), request.Get("Date"))
	signedAt, err := time.Parse(signingTimeLayout, date)
	if err != nil {
		err = s3err.GetAPIError(s3err.ErrMissingDateHeader)
	} else if now.Sub(signedAt).Abs() > maxSigningSkew {
		err = s3err.GetRequestTimeTooSkewedErr(date, now.UTC().Format(time.RFC3339), int(maxSigningSkew.Milliseconds()))
	} else if data, err = utils.ParseAuthorization(request.Get("Authorization")); err == nil && data.Date != date[:8] {
		err = s3err.MalformedAuth.DateMismatch()
	}
	return data, auth.Signature{AuthType: auth.AuthTypeHeader, SigningTime: signedAt}, err
}

func parseQuerySignature(request fiber.Ctx, now time.Time) (data utils.AuthData, _ auth.Signature, _ error) {
	date, credential := request.Query("X-Amz-Date"), strings.Split(request.Query("X-Amz-Credential"), "/")
	signedAt, dateErr := time.Parse(signingTimeLayout, date)
	seconds, lifetimeErr := strconv.ParseUint(request.Query("X-Amz-Expires"), 10, 32)
	signature, lifetime := auth.Signature{AuthType: auth.AuthTypeQueryString, SigningTime: signedAt}, time.Duration(seconds)*time.Second
	if dateErr != nil || lifetimeErr != nil || lifetime > maxURLLifetime || len(credential) != 5 || !slices.Equal(credential[3:], []string{"s3", "aws4_request"}) || credential[1] != date[:8] {
		return data, signature, api.NewProblem(http.StatusBadRequest, "X-Amz-Date, X-Amz-Expires or X-Amz-Credential is invalid")
	} else if now.After(signedAt.Add(lifetime)) || signedAt.Sub(now) > maxSigningSkew {
		return data, signature, api.NewProblem(http.StatusForbidden, "the URL is valid for %s from %s, and the time is %s", lifetime, signedAt.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return utils.AuthData{
		Algorithm: request.Query("X-Amz-Algorithm"), Access: credential[0], Region: credential[2], Service: credential[3],
		SignedHeaders: request.Query("X-Amz-SignedHeaders"), Signature: request.Query("X-Amz-Signature"), Date: date,
	}, signature, nil
}

// verifyHeaderSignature also makes the body check its hash or its chunks.
func verifyHeaderSignature(request fiber.Ctx, data utils.AuthData, key []byte, signedAt time.Time) error {
	payloadHash := request.Get(payloadHashOption)
	if !utils.IsValidSha256PayloadHeader(payloadHash) {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgSHA256Payload, payloadHash)
	}
	canonical, err := utils.CheckValidSignature(request, data, key, payloadHash, signedAt, int64(max(request.Request().Header.ContentLength(), 0)))
	if err != nil {
		return err
	}
	body := utils.ContextKeyBodyReader.Get(request).(io.Reader)
	if utils.IsStreamingPayload(payloadHash) {
		body, err = utils.NewChunkReader(request, body, data, canonical, key, signedAt)
	} else if !utils.IsSpecialPayload(payloadHash) {
		body, err = utils.NewHashReader(body, payloadHash, utils.HashTypeSha256Hex)
	}
	utils.ContextKeyBodyReader.Set(request, body)
	return err
}

// checkFormExpiry checks a form's policy by the cluster's time, and then defers the expiry that versitygw checks by the wall clock.
// It must follow the check of the policy's signature.
func (s *server) checkFormExpiry(request context.Context) error {
	fields := getFormFields(request)
	if fields == nil {
		return nil
	}
	now, err := s.ReadClock(s.ctx)
	if err != nil {
		return err
	}
	var policy map[string]json.RawMessage
	var expiration time.Time
	encoded, err := base64.StdEncoding.DecodeString(fields["policy"])
	if cmp.Or(err, json.Unmarshal(encoded, &policy)) != nil || json.Unmarshal(policy["expiration"], &expiration) != nil {
		return s3err.InvalidPolicyDocument.InvalidJSON()
	} else if now.After(expiration) {
		return s3err.InvalidPolicyDocument.PolicyExpired()
	}
	policy["expiration"] = json.RawMessage(`"9999-01-01T00:00:00Z"`)
	encoded, err = json.Marshal(policy)
	fields["policy"] = base64.StdEncoding.EncodeToString(encoded)
	return err
}
