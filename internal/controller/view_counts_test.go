package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestViewCountsAreSavedBeforeTheyAreAcknowledged(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term, stop := c.startLeader()
	counts := &control.ViewCountsRequest{ViewCounts: api.ViewCounts{PeriodSeconds: 60, Views: []api.VideoViews{{ID: "pilot", Views: 100}}}}
	c.waitUntil(func(collector *assert.CollectT) {
		_, err := term.serveViewCounts(t.Context(), counts)
		require.NoError(collector, err)
	})
	stop()
	partCount := 0
	require.NoError(t, c.catalog.ScanPopularity(t.Context(), func(string, []byte) { partCount++ }))
	require.Positive(t, partCount)

	_, err := term.serveViewCounts(t.Context(), counts)
	require.Error(t, err, "the term has ended")
}

func TestDelayedAttemptLoadsNoViewCounts(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term, _ := c.startLeader()
	loadAndListParts := func(attempt *catalog.Attempt, views float64) map[string]string {
		counts := api.ViewCounts{PeriodSeconds: 60, Views: []api.VideoViews{{ID: "pilot", Views: views}}}
		c.waitUntil(func(collector *assert.CollectT) {
			_, err := term.serveViewCounts(t.Context(), &control.ViewCountsRequest{ViewCounts: counts, RequestID: attempt.GetRequestID()})
			require.NoError(collector, err)
		})
		parts := map[string]string{}
		require.NoError(t, c.catalog.ScanPopularity(t.Context(), func(name string, part []byte) { parts[name] = string(part) }))
		return parts
	}
	first := catalog.NewAttempt("first", time.Time{})
	loadAndListParts(first, 100)
	require.NoError(t, c.catalog.RecordResponse(catalog.WithAttempt(t.Context(), first), catalog.SettingsID))
	expected := loadAndListParts(catalog.NewAttempt("second", time.Time{}), 200)
	require.Equal(t, expected, loadAndListParts(first, 100))
}
