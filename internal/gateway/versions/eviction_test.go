package versions

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

const (
	// A version of testTable takes a little more than versionBytes.
	versionBytes     = 1_000_000
	manifestReadTime = 10 * time.Millisecond
)

// testTable has memory for about 16 versions, and can borrow that of 32.
type testTable struct {
	*Table
	members   *memoryetcd.Store
	cache     *segmentcache.Cache
	readCount atomic.Int64
}

func startTestTable(t *testing.T) *testTable {
	members := memoryetcd.Start(t, 1)
	table := &testTable{Table: NewTable(members.Connect(), nil, 16*versionBytes, nil), members: members, cache: segmentcache.New(64*versionBytes, 0)}
	stored := &manifest.Manifest{Renditions: []manifest.Rendition{{Prefix: make([]byte, versionBytes)}}}
	table.Lender = table.cache
	table.readManifest = func(ctx context.Context, _ *video.Placement, _ fetch.Priority) (*fetch.Layout, error) {
		table.readCount.Add(1)
		select {
		case <-time.After(manifestReadTime):
			return fetch.NewLayout(new(*stored), nil), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	go table.RunEviction(t.Context())
	return table
}

func newPlacement(index int) *video.Placement {
	placement := &video.Placement{Record: *catalogtest.NewRecord("film", 1)}
	placement.Version = video.Version{byte(index)}
	return placement
}

// playVersions requests the versions from first to end once, as their streams do.
func (table *testTable) playVersions(t *testing.T, first, end int) {
	for index := first; index < end; index++ {
		version, err := table.OpenPlacement(t.Context(), newPlacement(index), time.Now())
		require.NoError(t, err)
		version.usedAt.Store(time.Now().Unix())
	}
}

func TestRunningStreamsBorrowMemoryInsteadOfRereadingManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		for range 20 {
			table.playVersions(t, 0, 40)
			time.Sleep(video.SegmentDuration)
		}
		require.EqualValues(t, 40, table.readCount.Load())
		require.InDelta(t, 40*versionBytes, table.cache.GetCapacity(), versionBytes)
		require.False(t, table.IsFull())

		table.playVersions(t, 40, 43)
		require.True(t, table.IsFull(), "starts are refused before a running stream loses its version")
		table.playVersions(t, 0, 43)
		require.EqualValues(t, 43, table.readCount.Load())

		table.playVersions(t, 43, 100)
		require.LessOrEqual(t, table.versions.EstimatedSize(), 50)

		time.Sleep(maxIdleTime + 2*evictionInterval)
		require.False(t, table.IsFull())
		require.EqualValues(t, 64*versionBytes, table.cache.GetCapacity())
		require.Less(t, table.versions.EstimatedSize(), 16)
	})
}

func TestFullTableKeepsRecentVersionsInsteadOfFrequentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		for index := range 40 {
			for range 40 - index {
				table.playVersions(t, index, index+1)
			}
			time.Sleep(maxIdleTime)
		}
		require.LessOrEqual(t, table.versions.EstimatedSize(), 16)
		for index := 27; index < 40; index++ {
			require.True(t, table.IsOpen(newPlacement(index).Version), "version %d", index)
		}
	})
}

func TestMemoryFollowsTheAudienceInsteadOfTheUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		table.playVersions(t, 0, 1)
		held := table.FindOpen(newPlacement(0).Version)
		held.Hold()
		for index := 1; index < 12; index++ { // Each video has one viewer, and the table has memory for all.
			table.playVersions(t, index, index+1)
			time.Sleep(4 * time.Minute)
			require.LessOrEqual(t, table.versions.EstimatedSize(), 3)
		}
		require.True(t, table.IsOpen(newPlacement(0).Version), "a slow response still holds it")
		held.EndHold()
		time.Sleep(maxCachedTime)
		require.Zero(t, table.versions.EstimatedSize())
	})
}

func TestDownloadsShareOneManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		firstContext, cancel := context.WithTimeout(t.Context(), manifestReadTime/2)
		defer cancel()
		var group sync.WaitGroup
		group.Go(func() {
			_, err := table.OpenForDownload(firstContext, newPlacement(0))
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		})
		synctest.Wait()
		opened := make([]*Version, 100)
		for index := range opened {
			group.Go(func() {
				placement := newPlacement(0)
				version, err := table.OpenForDownload(t.Context(), placement)
				if opened[index] = version; assert.NoError(t, err) {
					assert.Same(t, placement, version.GetPlacement())
				}
			})
		}
		group.Wait()
		require.EqualValues(t, 2, table.readCount.Load(), "one read follows the abandoned one")
		require.Same(t, opened[0].Layout.Manifest, opened[99].Layout.Manifest)
		require.False(t, table.IsOpen(newPlacement(0).Version), "no stream uses a download's placement")

		holdCount := opened[0].NewDownloadSource().HoldCount
		holdCount.Add(1)
		time.Sleep(time.Hour)
		later, err := table.OpenForDownload(t.Context(), newPlacement(0))
		require.NoError(t, err)
		require.Same(t, opened[0].Layout.Manifest, later.Layout.Manifest, "a slow download still holds it")
		holdCount.Add(-1)
		time.Sleep(maxIdleTime + 2*evictionInterval)
		require.Zero(t, table.downloads.EstimatedSize())
	})
}

func TestDownloadsEvictNoVersionOfStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := startTestTable(t)
		table.playVersions(t, 0, 10)
		time.Sleep(maxCachedTime / 2)
		for index := 10; index < 200; index++ {
			_, err := table.OpenForDownload(t.Context(), newPlacement(index))
			require.NoError(t, err)
		}
		require.Equal(t, 10, table.versions.EstimatedSize())
		require.LessOrEqual(t, table.downloads.EstimatedSize(), 6)
		require.False(t, table.IsFull())
	})
}
