package restapi

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/gateway/tus"
)

// auditedWriter logs one line for a write, before the client can learn its outcome.
type auditedWriter struct {
	http.ResponseWriter
	logger    *slog.Logger
	tokenName string
	videoID   string
	request   *http.Request
	isLogged  bool
}

// findVideoID needs no routing, which a refused request does not reach.
func (s *Server) findVideoID(request *http.Request) (id string) {
	if rest, found := strings.CutPrefix(request.URL.Path, "/v1/videos/"); found {
		id, _, _ = strings.Cut(rest, "/")
	} else if rest, found := strings.CutPrefix(request.URL.Path, "/v1/trash/"); found {
		id, _, _ = strings.Cut(rest, "/")
	} else if rest, found := strings.CutPrefix(request.URL.Path, "/v1/mirror/videos/"); found {
		id = rest
	} else if strings.HasPrefix(request.URL.Path, tus.BasePath) {
		id = tus.FindVideoID(s.getResumableDirectory(), request)
	}
	return id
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
		"video", w.videoID, "query", request.URL.RawQuery,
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
