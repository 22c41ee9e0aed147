package gateway

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/rpc/control"
)

type metrics struct {
	uploads, uploadedBytes, purgeFailures, demandEntries prometheus.Counter
	problems                                             *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		uploads:       factory.NewCounter(prometheus.CounterOpts{Name: "uploads_total", Help: "Uploads acknowledged."}),
		uploadedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "uploaded_bytes_total", Help: "Source bytes of the acknowledged uploads."}),
		purgeFailures: factory.NewCounter(prometheus.CounterOpts{Name: "purge_failures_total", Help: "Failed calls of the purge hook."}),
		demandEntries: factory.NewCounter(prometheus.CounterOpts{Name: "demand_entries_total", Help: "Videos in the reports to the controller."}),
		problems:      factory.NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "Error responses by HTTP status."}, []string{"status"}),
	}
}

func newUploadRefusalCounter(registerer prometheus.Registerer) *prometheus.CounterVec {
	counts := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "upload_refusals_total", Help: "Uploads that got 503, by reason."}, []string{"reason"})
	for reason := range control.UploadRefusalCauses {
		counts.WithLabelValues(string(reason)) // An increase needs the zero.
	}
	return counts
}

func (m *metrics) recordProblem(status int) { m.problems.WithLabelValues(strconv.Itoa(status)).Inc() }
