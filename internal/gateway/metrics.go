package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	purgeFailures, demandEntries prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		purgeFailures: factory.NewCounter(prometheus.CounterOpts{Name: "purge_failures_total", Help: "Failed calls of the purge hook."}),
		demandEntries: factory.NewCounter(prometheus.CounterOpts{Name: "demand_entries_total", Help: "Videos in the reports to the controller."}),
	}
}
