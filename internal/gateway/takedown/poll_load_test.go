package takedown

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// outage is a gateway of 300 storage nodes whose polls of the catalog never succeed.
type outage struct {
	*Monitor
	callCount, answerDelay atomic.Int64
	removed                atomic.Pointer[video.Reference]
}

func runInOutage(t *testing.T, test func(*testing.T, *outage)) {
	synctest.Test(t, func(t *testing.T) {
		o := &outage{Monitor: NewMonitor(memoryetcd.Start(t, 2).Connect(), slices.Values([]video.Reference{}), func(video.Reference) {})}
		mux, nodes := http.NewServeMux(), createNodes(300)
		control.ListRemovals.Handle(mux, func(context.Context, *control.ListRemovalsRequest) (*control.RemovalList, error) {
			o.callCount.Add(1)
			list := &control.RemovalList{CompleteAge: time.Hour}
			if removed := o.removed.Load(); removed != nil {
				list.Removals = []control.Removal{{Reference: *removed}}
			}
			time.Sleep(time.Duration(o.answerDelay.Load()))
			return list, nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		go o.PollMarkers(ctx, &http.Client{Transport: handlerTransport{mux}}, func(context.Context) []cluster.Node { return nodes })
		test(t, o)
		cancel()
		time.Sleep(time.Minute) // The calls end.
	})
}

func TestOutagePollsOnlyTheRangesOfVideosInUse(t *testing.T) {
	runInOutage(t, func(t *testing.T, o *outage) {
		time.Sleep(time.Minute)
		require.Zero(t, o.callCount.Load())
		film := video.Reference{ID: "film", Version: video.Version{1}}
		for range 20 {
			require.NoError(t, o.CheckEvidenceAge(t.Context(), film, 1, 2500*time.Millisecond))
			time.Sleep(time.Second)
		}
		require.InDelta(t, 52*10, o.callCount.Load(), 52)

		o.removed.Store(&film)
		time.Sleep(nodePollInterval + markerTickInterval)
		require.ErrorIs(t, o.CheckMarkers(film, 1), kv.ErrNotFound)
		time.Sleep(demandLifetime)
		o.callCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, o.callCount.Load())
	})
}

func TestSlowAnswersGiveEvidenceOfTheirOwnAgeWithoutFurtherCalls(t *testing.T) {
	runInOutage(t, func(t *testing.T, o *outage) {
		const answerDelay = 3 * time.Second
		o.answerDelay.Store(int64(answerDelay))
		for range 30 {
			for index := range 100 {
				id := fmt.Sprint("film-", index)
				require.True(t, o.hasEvidence(id, MaxEvidenceAge), id)
				require.False(t, o.callCount.Load() > 0 && o.hasEvidence(id, answerDelay-time.Second), id)
			}
			time.Sleep(time.Second)
		}
		require.LessOrEqual(t, o.callCount.Load(), int64(300*10))
	})
}
