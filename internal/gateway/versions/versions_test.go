package versions

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// stepWallClockBack returns what time.Now would after a step of the system's clock, which keeps the monotonic reading.
func stepWallClockBack(t *testing.T, now time.Time, seconds uint64) time.Time {
	const secondsShift = 30 // in the first field of time.Time
	stepped := now
	*(*uint64)(unsafe.Pointer(&stepped)) -= seconds << secondsShift
	require.EqualValues(t, seconds, now.Unix()-stepped.Unix())
	require.Zero(t, now.Sub(stepped))
	return stepped
}

func TestPlacementIsRefreshedAfterTheClockStepsBack(t *testing.T) {
	table := NewTable(catalogtest.Start(t, 1), nil, 1, nil)
	record := catalogtest.NewRecord("pilot", 1) // The catalog lacks it, so a refresh closes it.
	version := &Version{table: table}
	version.placement.Store(&video.Placement{Record: *record})
	for _, now := range []time.Time{time.Now(), stepWallClockBack(t, time.Now().Add(refreshInterval), 3600)} {
		table.versions.Set(record.Version, version)
		_, _ = table.OpenReference(t.Context(), record.Reference(), now) // Without a poll, it cannot rule out a takedown.
		require.Eventually(t, func() bool { return !table.IsOpen(record.Version) }, 20*time.Second, time.Millisecond)
	}
}
