package fetch_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
)

func TestEveryPolicySurvivesFourBadCopies(t *testing.T) {
	for index, name := range []string{"static", "uniform", "read-all", "least-loaded", "model", "full"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fetch.Config{Policy: parsePolicy(t, name), Plaintext: index%2 == 0}, 16384, 1, 9, 2_500_001)
			for objectIndex := range f.objects {
				require.NoError(t, f.readObject(t, objectIndex))
			}
			f.nodes[0].corrupt.Store(true)
			f.nodes[9].corrupt.Store(true)
			f.nodes[3].missing.Store(true)
			f.nodes[5].proxy.Kill()
			for objectIndex := range f.objects {
				require.NoError(t, f.readObject(t, objectIndex))
			}
			require.Eventually(t, func() bool {
				return assert.NoError(t, f.readObject(t, 0)) && len(listNodes(&f.badNodes)) > 0 && len(listNodes(&f.missingNodes)) > 0
			}, testTimeout, time.Millisecond)
			require.Subset(t, []video.NodeID{1, 10}, listNodes(&f.badNodes))
			require.Equal(t, []video.NodeID{4}, listNodes(&f.missingNodes))
		})
	}
}

func TestFiveLostCopiesFailUntilOneReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	for _, node := range f.nodes[2:7] {
		node.proxy.Kill()
	}
	err := f.readObject(t, 0)
	require.ErrorIs(t, err, fetch.ErrUnavailable)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "at most 7 of the required 8")
	require.ErrorContains(t, err, "fragment 2 on node 3")
	f.nodes[4].proxy.Resume()
	require.NoError(t, f.readObject(t, 0), "the first read after the return")
}

func TestSuspectedAndReportedCopiesAreStillTried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	f.nodes[0].missing.Store(true)
	require.NoError(t, f.readObject(t, 0))
	f.nodes[0].missing.Store(false)
	for _, node := range f.nodes[1:6] {
		node.proxy.PauseAfter(0)
	}
	result := make(chan error)
	go func() { result <- f.readObject(t, 0) }()
	require.Eventually(t, func() bool { return f.reader.GetServerState(2).Suspected }, testTimeout, time.Millisecond)
	f.nodes[1].proxy.Resume()
	require.NoError(t, <-result)
}

// delayedSource returns its placement from the third poll on.
type delayedSource struct {
	old, moved *video.Placement
	pollCount  int
}

func (s *delayedSource) PollPlacement() *video.Placement {
	if s.pollCount++; s.pollCount < 3 {
		return s.old
	}
	return s.moved
}

func TestWaitingReadContinuesWithANewerPlacement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	for _, node := range f.nodes[:5] {
		node.proxy.PauseAfter(0)
	}
	moved, priority := *f.placement, getUrgentPriority()
	moved.Generation, moved.Homes[2].Node = 1, 13
	priority.Source = &delayedSource{old: f.placement, moved: &moved}
	object, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, 0, priority)
	require.NoError(t, err)
	require.Equal(t, f.objects[0], object.Bytes())
}

func TestFivePausedNodesFailBeforeTheContextEnds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	for _, node := range f.nodes[:5] {
		node.proxy.PauseAfter(0)
	}
	err := f.readObject(t, 0)
	require.ErrorIs(t, err, fetch.ErrUnavailable)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
}

func TestReadOutlastsConnectionsThatFailAtDifferentTimes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	for _, node := range f.nodes[:5] {
		node.proxy.SilenceConnections()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := f.reader.ReadObject(ctx, f.placement, f.layout, 0, getUrgentPriority())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	for _, node := range f.nodes[5:] {
		node.proxy.SilenceConnections()
	}
	require.NoError(t, f.readObject(t, 0))
}

// getDistantDeadline returns a deadline whose read replaces no request before selection.FailureTimeout.
func getDistantDeadline() time.Time { return time.Now().Add(time.Hour) }

func TestNodePausedInsideAFragmentIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full,no-hedging"), Plaintext: true}, 1_000_000)
	f.nodes[2].corrupt.Store(true) // Its late bytes would show in the object.
	f.nodes[2].proxy.PauseAfter(40)
	// With this deadline the node has 1 s to start its response. An urgent read would allow 100 ms.
	object, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, 0, fetch.Priority{Deadline: time.Now().Add(32 * time.Second)})
	require.NoError(t, err)
	// An increase of LocalDelay ends the suspicion unless the silence exceeds the maximum pause timeout.
	time.Sleep((&selection.Server{LocalDelay: selection.MaxLocalDelay}).GetPauseTimeout())
	second, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, 0, fetch.Priority{Deadline: getDistantDeadline()})
	require.NoError(t, err)
	require.Equal(t, f.objects[0], second.Bytes())
	second.Release()
	require.Eventually(t, func() bool { return f.reader.GetServerState(3).Suspected }, testTimeout, time.Millisecond)
	require.EqualValues(t, 1, f.nodes[2].readCount.Load(), "reads of the suspected node")

	clear(object.Bytes())
	f.nodes[2].proxy.Resume()
	f.waitUntilHealthy(t)
	require.Equal(t, erasure.ChecksumObject(make([]byte, 1_000_000)), erasure.ChecksumObject(object.Bytes()))
}

func TestHiccupIsHedgedAndCancelled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	f.nodes[2].hiccup.Store(true)
	require.NoError(t, f.readObject(t, 0))
	require.Positive(t, f.getCounter(t, "hedges"))
	require.Eventually(t, func() bool {
		for range f.nodes[2].held.Range {
			return false
		}
		return true
	}, testTimeout, time.Millisecond)
}

func TestDownloadReadsAroundAHungDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 16384)
	for _, node := range f.nodes[:4] {
		node.hiccup.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	object, err := f.reader.ReadObject(ctx, f.placement, f.layout, 0, fetch.Priority{Background: true, Download: true})
	require.NoError(t, err)
	require.Equal(t, f.objects[0], object.Bytes())
}

func TestExtraCopiesServeOnlyTheirRange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 1000, 1000, 1000)
	for _, node := range f.nodes[:5] {
		node.missing.Store(true)
	}
	// Of 1,000 extra copies on unregistered nodes and one on a real node, reads must find that one.
	for id := range video.NodeID(1000) {
		f.placement.Extras = append(f.placement.Extras, video.Copy{Node: 100 + id, Fragment: 2, ID: 1, Range: video.ObjectRange{First: 1, Count: 1}})
	}
	f.placement.Extras[500].Node = 13
	require.NoError(t, f.readObject(t, 1))
	require.ErrorIs(t, f.readObject(t, 0), fetch.ErrUnavailable)
	require.ErrorIs(t, f.readObject(t, 2), fetch.ErrUnavailable)
	require.EqualValues(t, 1, f.nodes[12].readCount.Load())
}

func TestManifestIsVerifiedAgainstTheRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 1000, 1000, 77)
	for _, node := range f.nodes[1:] {
		node.corrupt.Store(true)
	}
	layout, err := f.reader.ReadManifest(t.Context(), f.placement, getUrgentPriority())
	require.NoError(t, err)
	require.Equal(t, f.layout.Manifest.Objects, layout.Manifest.Objects)
	require.Equal(t, []int64{0, 137, 274, 296}, layout.Offsets)
	f.nodes[0].corrupt.Store(true)
	_, err = f.reader.ReadManifest(t.Context(), f.placement, getUrgentPriority())
	require.ErrorIs(t, err, fetch.ErrUnavailable)
}

func TestBlockIsCopiedOrRebuilt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full"), Lazy: true}, 5000)
	checkBlock := func(fragment uint8, deadline time.Time) {
		block, err := f.reader.ReadBlock(t.Context(), f.placement, f.layout, 0, fragment, fetch.Priority{Background: true, Deadline: deadline})
		require.NoError(t, err)
		require.Equal(t, f.files[fragment], block.Bytes())
	}
	checkBlock(10, getDistantDeadline())
	require.EqualValues(t, 1, f.getCounter(t, "dials"))
	f.nodes[10].corrupt.Store(true)
	checkBlock(10, getDistantDeadline())
	f.nodes[3].proxy.PauseAfter(0)
	checkBlock(3, time.Time{})
	require.Equal(t, []video.NodeID{11}, listNodes(&f.badNodes))
}

func TestInconsistentFragmentsAreNotReturned(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fetch.Config{Policy: parsePolicy(t, "full")}, 5000)
	f.layout.Manifest.Objects[0].Checksum++
	require.ErrorIs(t, f.readObject(t, 0), erasure.ErrCorrupt)
	_, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, 1, getUrgentPriority())
	require.ErrorContains(t, err, "has 1 objects")
}

// Four nodes change faults all the time while readers cancel at random moments.
func TestConcurrentReadsUnderChangingFaults(t *testing.T) {
	for _, name := range []string{"full", "read-all"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fetch.Config{Policy: parsePolicy(t, name), Plaintext: name == "full"}, 16384, 300_000, 2_200_000)
			f.placement.Extras = []video.Copy{{Node: 13, Fragment: 0, ID: 1}, {Node: 14, Fragment: 1, ID: 1}}
			var readers sync.WaitGroup
			for seed := range uint64(6) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, 1))
					for range 40 {
						assert.NoError(t, f.readObject(t, random.IntN(len(f.objects))))
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(2000))*time.Microsecond)
						object, _ := f.reader.ReadObject(ctx, f.placement, f.layout, 2, getUrgentPriority())
						object.Release()
						cancel()
					}
				})
			}
			finished := make(chan struct{})
			go func() { readers.Wait(); close(finished) }()
			for random := rand.New(rand.NewPCG(0, 2)); ; {
				select {
				case <-finished:
					return
				case <-time.After(3 * time.Millisecond):
				}
				node := f.nodes[[]int{0, 1, 5, 9}[random.IntN(4)]]
				node.corrupt.Store(random.IntN(20) == 0)
				[]func(){node.proxy.Kill, node.proxy.Resume, node.proxy.Resume, func() { node.proxy.PauseAfter(random.Int64N(100_000)) }}[random.IntN(4)]()
			}
		})
	}
}

// BenchmarkReadObject includes the servers' side, without disks.
func BenchmarkReadObject(b *testing.B) {
	for _, size := range []int{16384, 2_500_000} {
		for _, plaintext := range []bool{true, false} {
			b.Run(fmt.Sprintf("size=%d/plaintext=%t", size, plaintext), func(b *testing.B) {
				f := newFixture(b, fetch.Config{Policy: parsePolicy(b, "full"), Plaintext: plaintext}, size)
				b.SetBytes(int64(size))
				b.SetParallelism(16)
				b.ReportAllocs()
				b.ResetTimer()
				b.RunParallel(func(iterations *testing.PB) {
					for iterations.Next() {
						object, err := f.reader.ReadObject(b.Context(), f.placement, f.layout, 0, getUrgentPriority())
						if err != nil {
							b.Error(err)
						}
						object.Release()
					}
				})
			})
		}
	}
}
