package recovery

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

const videoCount = 12

func getVideoID(index int) string { return fmt.Sprint("video-", index) }

// applyRandomWrite uploads with a skewed creation time, rolls back, purges, deletes or sets the public files.
func applyRandomWrite(t *testing.T, store *catalog.Catalog, random *rand.Rand) {
	ctx, id := t.Context(), getVideoID(random.IntN(videoCount))
	current, retained, err := store.ListVersions(ctx, id)
	require.NoError(t, err)
	switch draw := random.IntN(12); {
	case draw == 0 && current != nil:
		err = store.DeleteVideo(ctx, id)
	case draw <= 2 && len(retained) > 0:
		err = store.PurgeVersion(ctx, retained[random.IntN(len(retained))].Reference())
	case draw <= 5 && len(retained) > 0:
		_, _, err = store.RollBack(ctx, retained[random.IntN(len(retained))].Reference(), video.Precondition{}, time.Hour)
	case draw <= 7 && current != nil:
		err = store.SetPublicPatterns(ctx, id, video.Precondition{}, []string{"poster.jpg", "*.vtt"}[:random.IntN(3)])
	default:
		record := catalogtest.NewRecord(id, 1)
		record.CreatedAt = record.CreatedAt.Add(-time.Duration(random.IntN(60)) * time.Minute)
		err = catalogtest.Commit(ctx, store, record)
	}
	require.NoError(t, err)
}

// listVersions maps every version to whether it is current, and its public files.
func listVersions(t *testing.T, store *catalog.Catalog) map[video.Reference]string {
	states := map[video.Reference]string{}
	for shardIndex := range store.ShardCount() {
		require.NoError(t, store.ScanPlacements(t.Context(), shardIndex, func(placement *video.Placement) error {
			patterns, err := store.GetPublicPatterns(t.Context(), placement.Reference())
			states[placement.Reference()] = fmt.Sprint(placement.ExpiresAt.IsZero(), patterns)
			return err
		}))
	}
	return states
}

// applyMarkers runs a pass in which the first nodeCount homes answer and still store every copy.
func applyMarkers(t *testing.T, store *catalog.Catalog, markers []video.Marker, nodeCount uint8) {
	evidence := evidenceSet{}
	for _, marker := range markers {
		for fragment := range nodeCount {
			marker.Key.Fragment = fragment
			evidence.addMarker(video.NodeID(fragment+1), &marker, true)
		}
	}
	require.NoError(t, newRebuildPass(store, nodeSet{}).applyEvidence(t.Context(), evidence))
}

func TestRebuildReproducesRandomHistories(t *testing.T) {
	for seed := range uint64(3) {
		ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
		original, restored := catalogtest.Open(t, catalogtest.StartCredentials(t, 1)), catalogtest.Open(t, catalogtest.StartCredentials(t, 2))
		written := make(chan video.Marker, 1000)
		original.SetMarkerWriter(func(_ context.Context, record *video.Record, marker video.Marker) {
			marker.Key.Version = record.Version
			written <- marker
		})
		var backup bytes.Buffer
		for index := range uint64(120) {
			if index == 40*seed {
				_, err := original.WriteBackup(ctx, "cluster", &backup)
				require.NoError(t, err)
			}
			applyRandomWrite(t, original, random)
		}
		close(written)
		var markers []video.Marker
		for marker := range written {
			markers = append(markers, marker)
		}
		_, err := restored.RestoreBackup(ctx, "cluster", &backup)
		require.NoError(t, err)

		backedUp := listVersions(t, restored)
		applyMarkers(t, restored, markers, video.DataFragments-1)
		for reference := range listVersions(t, restored) {
			require.Contains(t, backedUp, reference, "7 fragments must create no record")
		}
		// Nodes return in any order, so early passes see arbitrary subsets of the markers.
		random.Shuffle(len(markers), func(i, j int) { markers[i], markers[j] = markers[j], markers[i] })
		for _, count := range []int{len(markers) / 3, len(markers) / 2, len(markers)} {
			applyMarkers(t, restored, markers[:count], video.DataFragments)
		}
		require.Equal(t, listVersions(t, original), listVersions(t, restored), "seed %d", seed)
	}
}

func TestCommitOrderIncreasesUnderASlowClock(t *testing.T) {
	now := time.Now()
	replaced, successor := &video.Record{CreatedAt: now, Generation: 5}, &video.Record{CreatedAt: now.Add(-time.Hour), Generation: 1}
	successor.OrderAfter(replaced, successor.CreatedAt)
	order := successor.GetCommitOrder()
	require.Greater(t, order, replaced.GetCommitOrder())
	successor.OrderAfter(replaced, now.Add(time.Hour))
	require.Equal(t, order, successor.GetCommitOrder(), "a retried commit must keep its order")
}

func TestChosenHomesAreOnDistinctNodes(t *testing.T) {
	recorded := catalogtest.NewRecord("pilot", 1).Homes
	moved, extra := video.Copy{Node: 2, Fragment: 0, ID: 7}, video.Copy{Node: 3, Fragment: 1, ID: 9}
	expected := recorded
	expected[0], expected[1] = moved, video.Copy{Fragment: 1}
	require.Equal(t, expected, chooseHomes(recorded[:], append([]video.Copy{extra, moved}, recorded[2:10]...)))
}
