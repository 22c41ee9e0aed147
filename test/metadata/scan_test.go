package metadata_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// TestScanAndListingMatchModel checks the members' own implementations of both, through creations,
// overwrites, deletions and compactions.
func TestScanAndListingMatchModel(t *testing.T) {
	t.Parallel()
	g, ctx, random := startMemberGroup(t, 1, 1), t.Context(), rand.New(rand.NewPCG(1, 0))
	current, replaced := map[string]video.Version{}, map[string][]video.Version{}
	require.NoError(t, backup.LoadRecords(ctx, g.client, func(yield func(*video.Record) bool) {
		for index := range 2000 { // several chunks
			record := catalogtest.NewRecord(fmt.Sprint("clip-", index), video.NodeID(1+random.IntN(60)))
			if current[record.ID] = record.Version; !yield(record) {
				return
			}
		}
	}))
	for round := range 12 {
		for range 25 {
			id := fmt.Sprint("clip-", random.IntN(12)*200)
			version, exists := current[id]
			if exists && random.IntN(3) == 0 {
				require.NoError(t, g.client.DeleteVideo(ctx, id))
				delete(current, id)
				delete(replaced, id)
				continue
			}
			record := catalogtest.NewRecord(id, video.NodeID(1+random.IntN(60)))
			require.NoError(t, catalogtest.Commit(ctx, g.client, record))
			if current[id] = record.Version; exists {
				replaced[id] = append(replaced[id], version)
			}
		}
		if round%3 == 2 {
			g.compactShard(0)
		}
		expected, scanned := map[video.Reference]int{}, map[video.Reference]int{}
		for id, version := range current {
			for _, version := range append(replaced[id], version) {
				expected[video.Reference{ID: id, Version: version}] = 1
			}
		}
		nodes := []video.NodeID{video.NodeID(1 + random.IntN(70)), 30, 35}
		expectedOnNodes, scannedOnNodes := map[video.Record]int{}, map[video.Record]int{}
		require.NoError(t, g.client.ScanPlacements(ctx, 0, func(placement *video.Placement) error {
			scanned[placement.Reference()]++
			if slices.ContainsFunc(placement.Homes[:], func(home video.Copy) bool { return slices.Contains(nodes, home.Node) }) {
				expectedOnNodes[placement.Record]++
			}
			return nil
		}))
		require.NoError(t, g.client.ScanNodePlacements(ctx, 0, nodes, func(placement *video.Placement) error {
			scannedOnNodes[placement.Record]++
			return nil
		}))
		require.True(t, maps.Equal(expectedOnNodes, scannedOnNodes), "round %d: %d versions on %v, expected %d", round, len(scannedOnNodes), nodes, len(expectedOnNodes))
		require.True(t, maps.Equal(expected, scanned), "round %d: %d versions, expected %d", round, len(scanned), len(expected))

		ids, first := slices.Sorted(maps.Keys(current)), random.IntN(len(current))
		page, err := g.client.ListVideos(ctx, ids[first], "", 700)
		require.NoError(t, err)
		require.Len(t, page, min(700, len(ids)-first-1))
		for index, placement := range page {
			require.Equal(t, video.Reference{ID: ids[first+1+index], Version: current[ids[first+1+index]]}, placement.Reference())
		}
	}
}

// Each scan has a snapshot, so it sees one version as current however often that is replaced.
func TestScanDuringOverwritesAndCompactions(t *testing.T) {
	t.Parallel()
	g := newMemberGroup(t, 1, 1)
	g.flags = []string{"--compaction-interval", "2s"}
	g.startAndWait(0)
	const videoCount = 5000
	require.NoError(t, backup.LoadRecords(t.Context(), g.client, func(yield func(*video.Record) bool) {
		for index := 0; index < videoCount && yield(catalogtest.NewRecord(fmt.Sprint("clip-", index), 1)); index++ {
		}
	}))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for end, index := time.Now().Add(5*time.Second), 0; time.Now().Before(end); index++ {
			assert.NoError(t, catalogtest.Commit(t.Context(), g.client, catalogtest.NewRecord(fmt.Sprint("clip-", index*997%videoCount), 1)))
		}
	}()
	for isDone := false; !isDone; {
		select {
		case <-done:
			isDone = true
		case <-time.After(pollInterval):
		}
		currentCount, ids := 0, map[string]bool{}
		assert.NoError(t, g.client.ScanPlacements(t.Context(), 0, func(placement *video.Placement) error {
			if placement.ExpiresAt.IsZero() {
				currentCount, ids[placement.ID] = currentCount+1, true
			}
			return nil
		}))
		assert.Equal(t, [2]int{videoCount, videoCount}, [2]int{currentCount, len(ids)})
	}
}
