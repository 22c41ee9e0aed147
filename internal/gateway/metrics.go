package gateway

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/gateway/takedown"
)

type metrics struct {
	purgeFailures, demandEntries prometheus.Counter
	// purgeHook is nil without --purge-url.
	purgeHook atomic.Pointer[takedown.PurgeHook]
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	created := &metrics{
		purgeFailures: factory.NewCounter(prometheus.CounterOpts{Name: "purge_failures_total", Help: "Failed calls of the purge hook."}),
		demandEntries: factory.NewCounter(prometheus.CounterOpts{Name: "demand_entries_total", Help: "Videos in the reports to the controller."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "purge_backlog_age_seconds", Help: "Time since the oldest takedown whose purge event is undelivered."}, created.getPurgeBacklogSeconds)
	return created
}

func (m *metrics) getPurgeBacklogSeconds() float64 {
	if hook := m.purgeHook.Load(); hook != nil {
		return hook.GetBacklogAge().Seconds()
	}
	return 0
}
