// Package httpio reads the requests and writes the JSON and the problems that the gateway's HTTP handlers share.
package httpio

import (
	"log/slog"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/gateway/service"
)

// HandlerFunc is a handler that returns its error instead of writing it.
type HandlerFunc func(http.ResponseWriter, *http.Request) error

// Responder turns the errors of handlers into responses.
type Responder struct {
	nodes    *membership.Table
	logger   *slog.Logger
	problems *prometheus.CounterVec
}

// NewResponder registers its metric with registerer.
func NewResponder(nodes *membership.Table, logger *slog.Logger, registerer prometheus.Registerer) *Responder {
	return &Responder{nodes, logger, promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "Error responses by HTTP status."}, []string{"status"})}
}

// Adapt calls handler once the nodes are known, and writes its error.
func (r *Responder) Adapt(handler HandlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		err := r.nodes.WaitUntilLoaded(request.Context())
		if err == nil {
			err = handler(writer, request)
		}
		if err != nil {
			r.WriteError(writer, request, err)
		}
	})
}

// WriteError answers with the problem of err.
func (r *Responder) WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	problem, header := service.ToProblem(err), writer.Header()
	if request.Context().Err() == nil {
		r.problems.WithLabelValues(strconv.Itoa(problem.Status)).Inc()
		if problem.Status == http.StatusInternalServerError {
			r.logger.Error("request failed", "method", request.Method, "operation", request.Pattern, "error", err)
		}
	}
	if problem.Status == http.StatusServiceUnavailable && header.Get("Retry-After") == "" {
		header.Set("Retry-After", "1")
	}
	if isUnrouted := request.Pattern == ""; isUnrouted && problem.Status == http.StatusServiceUnavailable && request.Header.Get(api.IdempotencyKeyHeader) != "" {
		header.Set(api.IdempotencyOutcomeHeader, api.OutcomeNotApplied)
	}
	for _, name := range []string{"Content-Length", "Content-Range", "Etag"} {
		header.Del(name)
	}
	header.Set("Cache-Control", "no-store")
	problem.Write(writer)
}
