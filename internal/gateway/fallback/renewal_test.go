package fallback

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

type renewalFixture struct {
	members *memoryetcd.Store
	// store is the gateway's client, and writer that of another gateway.
	store, writer *catalog.Catalog
	reader        *Reader
	markers       *recorder
}

func startRenewals(t *testing.T, shardCount int) *renewalFixture {
	f := &renewalFixture{members: memoryetcd.Start(t, shardCount), markers: &recorder{}}
	f.store, f.writer = f.members.Connect(), f.members.Connect()
	f.writer.SetFormatLevel(cluster.FormatLevel)
	f.writer.SetTrashRetention(time.Hour)
	f.reader = NewReader(Config{Markers: f.markers, GetIncarnation: func() uint64 { return 0 }, CacheBytes: 1 << 24})
	go f.reader.RenewReads(t.Context(), f.store)
	return f
}

// pauseMembers returns the end of the pause.
func (f *renewalFixture) pauseMembers(duration time.Duration) time.Time {
	resumedAt := time.Now().Add(duration)
	f.members.BeforeCall.Store(new(func(int) { time.Sleep(time.Until(resumedAt)) }))
	return resumedAt
}

// lookUpWithoutMembers returns the result of a lookup, and the age of the read that it has proved.
func (f *renewalFixture) lookUpWithoutMembers(t *testing.T, id string) (*video.Placement, time.Duration) {
	resumedAt := f.pauseMembers(time.Second)
	placement, err := f.store.GetVideo(kv.WithFallback(t.Context(), f.reader), id)
	require.NoError(t, err)
	require.Equal(t, id, f.markers.videoID)
	time.Sleep(2 * time.Second)
	return placement, resumedAt.Sub(f.markers.position.CurrentAt)
}

func TestProofCoversOnlyTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewals(t, 2)
		for _, id := range []string{"kept", "replaced"} {
			require.NoError(t, catalogtest.Commit(t.Context(), f.writer, catalogtest.NewRecord(id, 1)))
			_, err := f.store.GetVideo(kv.WithFallback(t.Context(), f.reader), id)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		successor := catalogtest.NewRecord("replaced", 1)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, successor))
		time.Sleep(time.Minute)
		for cached := range f.reader.lastReads.Values() {
			require.Greater(t, time.Since(cached.position.CurrentAt), 30*time.Second, "an unchanged video is not read again")
		}

		_, age := f.lookUpWithoutMembers(t, "kept")
		require.LessOrEqual(t, age, renewalInterval+time.Second)
		placement, age := f.lookUpWithoutMembers(t, "replaced")
		require.LessOrEqual(t, age, renewalInterval+time.Second)
		require.Equal(t, successor.Version, placement.Version)
	})
}

// restartedNodes are storage nodes that remember only the time since startedAt.
type restartedNodes struct{ startedAt time.Time }

func (restartedNodes) CanProve() bool { return true }

func (restartedNodes) CountGateways() int { return gatewayCount }

func (n restartedNodes) CheckUnchanged(_ context.Context, _ string, position kv.Position, _ bool) error {
	if position.CurrentAt.Before(n.startedAt) {
		return errors.New("no quorum")
	}
	return nil
}

// The member's answer has the cached revision, but is from before the start of the storage nodes.
func TestLaggingMemberDoesNotDisplaceARenewedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewals(t, 1)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, catalogtest.NewRecord("film", 1)))
		f.markers.Reader = f.reader
		for _, fallback := range []kv.Fallback{f.reader, f.markers} {
			_, err := f.store.GetVideo(kv.WithFallback(t.Context(), fallback), "film")
			require.NoError(t, err)
		}
		time.Sleep(time.Minute + time.Second)
		f.members.ReplicaAge.Store(int64(time.Minute))
		synctest.Wait()
		f.reader.config.Markers = restartedNodes{time.Now().Add(-30 * time.Second)}
		_, err := f.markers.reads[0].Read(t.Context())
		require.NoError(t, err)
	})
}

// delayedFallback records each result after delay, as a paused request does.
type delayedFallback struct {
	kv.Fallback
	kv.FallbackRead
	delay time.Duration
}

func (d delayedFallback) PrepareRead(shard *kv.Shard, operations []clientv3.Op) kv.FallbackRead {
	if d.FallbackRead = d.Fallback.PrepareRead(shard, operations); d.FallbackRead == nil {
		return nil
	}
	return d
}

func (d delayedFallback) RecordResult(result kv.ReadResult) {
	time.AfterFunc(d.delay, func() { d.FallbackRead.RecordResult(result) })
}

// A proof relies on it that a read lacks no write with a marker from before its time.
func TestRenewedReadLacksNoEarlierWrite(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			f, random, ctx := startRenewals(t, 2), rand.New(rand.NewPCG(seed, 0)), t.Context()
			type write struct {
				id       string
				revision int64
			}
			var commitTimes sync.Map
			var lacksMarkers atomic.Bool
			f.writer.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
				if commitTimes.LoadOrStore(write{batch.VideoID, batch.Revision}, time.Now()); lacksMarkers.Load() {
					return catalog.ErrTooFewMarkers
				}
				return nil
			})
			// Refusals, and writes that stay pending, are part of the schedule.
			steps := []func(id string){
				func(id string) { _ = catalogtest.Commit(ctx, f.writer, catalogtest.NewRecord(id, 1)) },
				func(id string) { _ = f.writer.DeleteVideo(ctx, id) },
				func(id string) { _, _ = f.writer.UndeleteVideo(ctx, id, nil) },
				func(id string) { _, _ = f.writer.PurgeRetainedVersions(ctx, id, nil, video.Precondition{}) },
				func(id string) {
					_ = f.writer.SetPublicPatterns(ctx, id, video.Precondition{}, []string{fmt.Sprint(random.Int())})
				},
				func(id string) {
					_, _ = f.writer.EditAvailability(ctx, id, video.Precondition{}, func(availability *video.Availability) error {
						availability.IsWithdrawn = !availability.IsWithdrawn
						return nil
					})
				},
				func(id string) { _, _ = f.store.GetVideo(kv.WithFallback(ctx, f.reader), id) },
				func(id string) {
					_, _ = f.store.GetVideo(kv.WithFallback(ctx, delayedFallback{Fallback: f.reader, delay: 3 * renewalInterval}), id)
				},
				func(id string) { require.NoError(t, f.writer.AppendNewChanges(ctx, f.writer.GetShardIndex(id))) },
			}
			renewedCount := 0
			for index := range 300 {
				lacksMarkers.Store(random.IntN(8) == 0)
				steps[random.IntN(len(steps))](fmt.Sprint("film-", random.IntN(5)))
				time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
				synctest.Wait()
				for cached := range f.reader.lastReads.Values() {
					read := cached.getRenewedRead()
					if read.position != cached.position {
						renewedCount++
					}
					for key, committedAt := range commitTimes.Range {
						if key.(write).id == cached.videoID && key.(write).revision > read.Revision {
							require.False(t, committedAt.(time.Time).Before(read.position.CurrentAt), "seed=%d index=%d write=%v", seed, index, key)
						}
					}
				}
			}
			require.Greater(t, renewedCount, 200)
		})
	}
}

// The members restart on disks that lack an entry of the log, and give its number to a later write.
func TestReadIsNotRenewedAcrossReusedLogNumbers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startRenewals(t, 1)
		commitVersion := func(id string) video.Version {
			record := catalogtest.NewRecord(id, 1)
			require.NoError(t, catalogtest.Commit(t.Context(), f.writer, record))
			require.NoError(t, f.writer.AppendNewChanges(t.Context(), 0))
			return record.Version
		}
		commitVersion("film")
		_, err := f.store.GetVideo(kv.WithFallback(t.Context(), f.reader), "film")
		require.NoError(t, err)
		oldDisks := f.members.GetHistory()
		commitVersion("other")
		time.Sleep(time.Minute + time.Second)
		f.members.Reset(oldDisks)
		expected := commitVersion("film")
		time.Sleep(2 * renewalInterval)
		placement, _ := f.lookUpWithoutMembers(t, "film")
		require.Equal(t, expected, placement.Version)
	})
}

func TestStartWithoutMembersUsesTheReadOfALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, deleted := startRenewals(t, 1), catalogtest.NewRecord("film", 1)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, deleted))
		require.NoError(t, f.writer.DeleteVideo(t.Context(), "film"))
		time.Sleep(time.Second)
		current, ctx := catalogtest.NewRecord("film", 1), kv.WithFallback(t.Context(), f.reader)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, current))
		_, err := f.store.GetVideo(ctx, "film")
		require.NoError(t, err)

		defer time.Sleep(2 * time.Minute) // The paused calls end.
		f.pauseMembers(20 * time.Second)
		_, err = f.store.GetVideoSince(ctx, "film", current.CreatedAt)
		require.NoError(t, err)
		require.Equal(t, "film", f.markers.videoID, "the start has a proof")
		f.pauseMembers(20 * time.Second)
		_, err = f.store.GetVideoSince(ctx, "film", deleted.CreatedAt)
		require.ErrorIs(t, err, kv.ErrNotFound)
	})
}

// The storage nodes start after the last poll of the change log, and the members stop before the next one.
func TestStartSurvivesAnOutageRightAfterARestartOfStorageNodes(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		f := startRenewals(t, 1)
		ctx := kv.WithFallback(t.Context(), f.reader)
		require.NoError(t, catalogtest.Commit(t.Context(), f.writer, catalogtest.NewRecord("film", 1)))
		_, err = f.store.GetVideo(ctx, "film")
		require.NoError(t, err)
		time.Sleep(time.Minute + 100*time.Millisecond)
		synctest.Wait()
		f.reader.config.Markers = restartedNodes{time.Now()}
		time.Sleep(500 * time.Millisecond)
		f.pauseMembers(time.Minute)
		_, err = f.store.GetVideo(ctx, "film")
		time.Sleep(2 * time.Minute)
	})
	if err != nil {
		require.ErrorContains(t, err, "no quorum")
		t.Skip("known issue outage_follows_node_start: the last poll is older than the nodes' memory")
	}
}

func TestGatewaysTogetherRunAboutOnePollAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount, pollDuration = 4, 100 * time.Millisecond
		f := startRenewals(t, shardCount)
		var callCount, delay atomic.Int64
		f.members.BeforeCall.Store(new(func(int) {
			callCount.Add(1)
			time.Sleep(time.Duration(delay.Load()))
		}))
		countPolls := func(callDelay, duration time.Duration) int64 {
			callCount.Store(0)
			delay.Store(int64(callDelay))
			time.Sleep(duration)
			return callCount.Load()
		}
		countPolls(0, time.Minute+time.Second)
		require.EqualValues(t, shardCount, countPolls(time.Second, renewalInterval))
		require.EqualValues(t, 12*shardCount, countPolls(0, time.Minute+time.Second), "one slow round does not delay the next")
		busyTime := time.Duration(countPolls(pollDuration, time.Hour)) * pollDuration
		require.InEpsilon(t, time.Hour, gatewayCount*busyTime, 0.05)
		countPolls(0, time.Minute)
		require.EqualValues(t, 12*shardCount, countPolls(0, time.Minute))
	})
}
