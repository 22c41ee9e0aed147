package takedown

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// outage is a gateway of 300 storage nodes whose polls of the catalog never succeed.
type outage struct {
	*Monitor
	markerquorum.Nodes
	callCount, answerDelay atomic.Int64
	removed                atomic.Pointer[[]control.Removal]
}

func (o *outage) ListRemovals(context.Context, *cluster.Node, *control.ListRemovalsRequest) (*control.RemovalList, error) {
	o.callCount.Add(1)
	list := &control.RemovalList{CompleteAge: time.Hour}
	if removed := o.removed.Load(); removed != nil {
		list.Removals = *removed
	}
	time.Sleep(time.Duration(o.answerDelay.Load()))
	return list, nil
}

func createNodes(count video.NodeID) (nodes []cluster.Node) {
	for id := range count {
		nodes = append(nodes, cluster.Node{ID: id + 1, Role: cluster.RoleStorage, Mode: cluster.ModeActive})
	}
	return nodes
}

func runInOutage(t *testing.T, test func(*testing.T, *outage)) {
	synctest.Test(t, func(t *testing.T) {
		o := &outage{Monitor: NewMonitor(memoryetcd.Start(t, 2).Connect(), slices.Values([]video.Reference{}), func(video.Reference) {})}
		nodes := createNodes(300)
		ctx, cancel := context.WithCancel(t.Context())
		go o.PollMarkers(ctx, o, func(context.Context) []cluster.Node { return nodes })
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
			require.NoError(t, o.CheckLookup(t.Context(), film, 1, 2500*time.Millisecond))
			time.Sleep(time.Second)
		}
		require.InDelta(t, 52*10, o.callCount.Load(), 52)

		o.removed.Store(&[]control.Removal{{Reference: film}})
		time.Sleep(2100 * time.Millisecond)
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

func TestIncompleteCatalogIsNoEvidence(t *testing.T) {
	store, ctx := catalogtest.Start(t, 1), t.Context()
	purged, kept := video.Reference{ID: "film", Version: video.NewVersion()}, video.Reference{ID: "film", Version: video.NewVersion()}
	monitor := NewMonitor(store, slices.Values([]video.Reference{purged, kept}), func(video.Reference) {})
	monitor.shards[0].completeAt.Store(new(time.Now().Add(-time.Minute)))
	require.NoError(t, store.BeginIncarnation(ctx))
	monitor.pollShard(ctx, 0, catalog.RemovalCursor{})
	require.ErrorIs(t, monitor.CheckEvidence(ctx, kept, 8), kv.ErrUnavailable)

	nodes := &outage{}
	nodes.removed.Store(&[]control.Removal{{Reference: purged}, {Reference: video.Reference{ID: "film"}, DeletionOrder: 7}})
	go monitor.PollMarkers(ctx, nodes, func(context.Context) []cluster.Node { return createNodes(20) })
	require.Eventually(t, func() bool { return monitor.hasEvidence("film", MaxEvidenceAge) }, time.Minute, 10*time.Millisecond)
	require.NoError(t, monitor.CheckEvidence(ctx, kept, 8))
	require.ErrorContains(t, monitor.CheckEvidence(ctx, kept, 7), "reports the removal")
	require.ErrorContains(t, monitor.CheckEvidence(ctx, purged, 8), "reports the removal")
	require.ErrorIs(t, monitor.CheckEvidence(ctx, purged, 8), kv.ErrNotFound)
}

func TestMarkerOfARestrictionOutdatesOnlyEarlierLookups(t *testing.T) {
	runInOutage(t, func(t *testing.T, o *outage) {
		film := video.Reference{ID: "film", Version: video.Version{1}}
		o.removed.Store(&[]control.Removal{{Reference: video.Reference{ID: "film"}, RestrictionOrder: 7}})
		time.Sleep(time.Minute)
		require.ErrorIs(t, o.CheckEvidence(t.Context(), film, 6), ErrOutdated)
		require.NoError(t, o.CheckEvidence(t.Context(), film, 7))
	})
}
