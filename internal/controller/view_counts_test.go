package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestViewCountsAreSavedBeforeTheyAreAcknowledged(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term, stop := c.startLeader()
	counts := &api.ViewCounts{PeriodSeconds: 60, Views: []api.VideoViews{{ID: "pilot", Views: 100}}}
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
