package s3api

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
)

// deletedKeysKey names the request's value with the keys of a DeleteObjects.
type deletedKeysKey struct{}

// auditWrite logs the line of /v1/ for each write with a valid token, before the response is sent.
func (s *server) auditWrite(request fiber.Ctx) error {
	before := s.Secrets.Load() // The token may be revoked during the request.
	err := request.Next()
	_, isPlain := findToken(request.Get("Authorization"))
	if method := request.Method(); method == http.MethodGet || method == http.MethodHead || !isPlain && !utils.ContextKeySignature.IsSet(request) {
		return err
	}
	holder, _, found := s.Secrets.Load().FindS3Holder(getAccessKeyID(request.RequestCtx()))
	if !found {
		holder, _, found = before.FindS3Holder(getAccessKeyID(request.RequestCtx()))
	}
	if !found {
		return err
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("status", request.Response().StatusCode())
	for field := range slices.Chunk([]string{
		"token", holder.Name, "method", request.Method(), "path", request.Path(), "protocol", "s3",
		"remote_address", request.RequestCtx().RemoteAddr().String(), "forwarded_for", request.Get("X-Forwarded-For"),
	}, 2) {
		if field[1] != "" {
			record.Add(field[0], fmt.Sprintf("%.256s", field[1]))
		}
	}
	if keys, isBatch := request.RequestCtx().UserValue(deletedKeysKey{}).([]string); isBatch {
		record.Add("keys", keys)
	}
	_ = s.Logger.Handler().Handle(s.ctx, record) // This bypasses --log-level. A failure to log cannot be logged.
	return err
}
