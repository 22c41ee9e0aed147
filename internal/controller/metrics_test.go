package controller

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestMetricReportsAClosedCatalog(t *testing.T) {
	t.Parallel()
	store, registry := memoryetcd.Start(t, 2), prometheus.NewRegistry()
	process := &Process{catalog: store.Connect(), metrics: newMetrics(registry, func() *leader { return nil })}
	readGauge := func() (values []float64) {
		process.updateCatalogMetric(t.Context())
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "vodstore_controller_catalog_closed" {
				values = append(values, family.GetMetric()[0].GetGauge().GetValue())
			}
		}
		return values
	}
	require.Equal(t, []float64{0}, readGauge())
	store.CloseShards()
	require.Equal(t, []float64{1}, readGauge())
	require.NoError(t, process.catalog.BeginIncarnation(t.Context()))
	require.Equal(t, []float64{1}, readGauge())
	catalogtest.CompleteRebuild(t, process.catalog)
	require.Equal(t, []float64{0}, readGauge())
}

func TestMetricReportsAnEmptyCatalog(t *testing.T) {
	t.Parallel()
	store, err := catalog.Open(catalogtest.StartCredentials(t, 1))
	require.NoError(t, err)
	defer store.Close()
	process := &Process{catalog: store, metrics: newMetrics(prometheus.NewRegistry(), func() *leader { return nil })}
	process.updateCatalogMetric(t.Context())
	registry := prometheus.NewRegistry()
	registry.MustRegister(process.metrics.catalogClosed)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.NotZero(t, families[0].GetMetric()[0].GetGauge().GetValue())
}
