package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// expectFailure marks a test of an open bug, and fails once the bug no longer shows.
func (f *fixture) expectFailure(bugName, expected, actual string) {
	require.NotEqual(f, expected, actual, "%s seems to be fixed: require equality, and update journal/bugs and the README", bugName)
	f.Logf("expected failure, %s: got %q, expected %q", bugName, actual, expected)
}

func TestServedWriteSurvivesTheLossOfTheCatalog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, nodeCount)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		served := f.describeVideo("pilot")
		f.recoverWithoutNodes(0, 0)
		f.expectFailure("served_write_is_undone", served, f.describeVideo("pilot"))
	})
}

func TestDeleteBetweenTwoLossesSurvivesAStepOfTheClustersTime(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
		f.uploadVideo("pilot", 1, time.Hour)
		f.replaceCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrNotFound)
		f.recoverWithoutNodes(0, 0)
		f.expectFailure("rebuild_order_uses_clock", "absent", f.describeVideo("pilot"))
	})
}
