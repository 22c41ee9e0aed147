package checkpoint

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestStoresShareTheReceiptsOfTheirCluster(t *testing.T) {
	directory := t.TempDir()
	var group errgroup.Group
	for index := range 4 {
		group.Go(func() error { return Open(directory, "first").Put("film", Receipt{SourceURL: strconv.Itoa(index % 3)}) })
	}
	require.NoError(t, group.Wait())
	require.NoError(t, Open(directory, "second").Put("film", Receipt{SourceURL: "0"}))
	for clusterID, expectedCount := range map[string]int{"first": 3, "second": 1, "third": 0, "": 4} {
		list, err := Open(directory, clusterID).List("film")
		require.NoError(t, err)
		require.Len(t, list, expectedCount, "cluster %q", clusterID)
	}
}

func TestEarlierReceiptsAreFoundByTheirSource(t *testing.T) {
	store := Open(t.TempDir(), "cluster")
	require.NoError(t, store.Put("pilot", Receipt{SourceURL: "s3://media/8f3a.mp4"}))
	require.NoError(t, store.IndexEarlierReceipts())
	ids, err := store.ListOwners("s3://media/8f3a.mp4")
	require.NoError(t, err)
	require.Equal(t, []string{"pilot"}, ids)
}
