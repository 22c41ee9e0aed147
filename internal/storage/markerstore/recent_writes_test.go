package markerstore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestLastWriteCoversOnlyWhatTheNodeRemembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New(Config{GetIncarnation: func() uint64 { return 3 }})
		addWrite := func(id string, revision *int64) {
			store.writes.addRequest(&control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: id}}, Revision: revision}, 3)
		}
		requireLastWrite := func(id string, revision int64, completeAge time.Duration) {
			t.Helper()
			write, err := store.GetLastWrite(t.Context(), &control.LastWriteRequest{VideoID: id})
			require.NoError(t, err)
			require.Equal(t, &control.LastWrite{Commit: control.Commit{Incarnation: 3, Revision: revision}, CompleteAge: completeAge}, write)
		}
		time.Sleep(time.Hour)
		for _, revision := range []int64{7, 9, 8, 0} {
			addWrite("film", &revision)
		}
		addWrite("from-v0.7.0", nil)
		time.Sleep(time.Minute)
		requireLastWrite("film", 9, time.Minute+control.MinCatalogRestartTime)
		requireLastWrite("other", 0, time.Hour+time.Minute)
		requireLastWrite("from-v0.7.0", 0, time.Minute)

		for index := range 2 * videosPerGeneration {
			if addWrite(fmt.Sprint(index), new(int64(10))); index == videosPerGeneration {
				requireLastWrite("film", 9, time.Minute+control.MinCatalogRestartTime)
				time.Sleep(time.Second)
			}
		}
		requireLastWrite("film", 0, time.Second)
	})
}

func TestLastWriteHasTheAgeOfTheLastUndrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New(Config{GetIncarnation: func() uint64 { return 3 }})
		for index, step := range []struct {
			isDrained, wasDrained bool
			undrainAge            time.Duration
		}{{}, {true, true, 0}, {false, true, time.Minute}, {false, true, 2 * time.Minute}, {true, true, 0}, {false, true, time.Minute}} {
			store.SetDrained(step.isDrained)
			time.Sleep(time.Minute)
			write, err := store.GetLastWrite(t.Context(), &control.LastWriteRequest{VideoID: "film"})
			require.NoError(t, err)
			require.Equal(t, []any{step.wasDrained, step.undrainAge}, []any{write.WasDrained, write.UndrainAge}, "step %d", index)
		}
	})
}
