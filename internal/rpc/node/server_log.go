package node

import (
	"context"
	"log/slog"
	"strings"
)

// serverLogWriter receives the messages of an http.Server, among them handler panics.
type serverLogWriter struct{ logger *slog.Logger }

func (w serverLogWriter) Write(message []byte) (int, error) {
	text, level := strings.TrimSpace(string(message)), slog.LevelError
	if strings.HasPrefix(text, "http: TLS handshake error") {
		// A load balancer's TCP health check closes its connection before the handshake.
		if level = slog.LevelWarn; strings.HasSuffix(text, ": EOF") || strings.HasSuffix(text, "connection reset by peer") {
			level = slog.LevelDebug
		}
	}
	w.logger.Log(context.Background(), level, "HTTP server error", "error", text)
	return len(message), nil
}
