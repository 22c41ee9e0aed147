package gateway

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	tusd "github.com/tus/tusd/v2/pkg/handler"
)

// auditedWriter logs one line for a write, before the client can learn its outcome.
type auditedWriter struct {
	http.ResponseWriter
	logger    *slog.Logger
	tokenName string
	request   *http.Request
	isLogged  bool
}

func (w *auditedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *auditedWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.logOnce(status)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *auditedWriter) logOnce(status int) {
	if w.isLogged {
		return
	}
	w.isLogged = true
	request, record := w.request, slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("status", status)
	for field := range slices.Chunk([]string{
		"token", w.tokenName, "method", request.Method, "method_override", request.Header.Get("X-Http-Method-Override"), "path", request.URL.Path,
		"video", cmp.Or(request.PathValue("id"), tusd.ParseMetadataHeader(request.Header.Get("Upload-Metadata"))["id"]),
		"version", strings.Trim(w.Header().Get("Etag"), `"`), "location", w.Header().Get("Location"),
		"remote_address", request.RemoteAddr, "forwarded_for", request.Header.Get("X-Forwarded-For"),
	}, 2) {
		if field[1] != "" {
			record.Add(field[0], fmt.Sprintf("%.256s", field[1]))
		}
	}
	// Calling the handler bypasses --log-level. A failure to log cannot be logged.
	_ = w.logger.Handler().Handle(request.Context(), record)
}
