package storage

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestPagesOfAnInventoryShareOneListing(t *testing.T) {
	t.Parallel()
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	var expected []video.CopyKey
	for range 8 {
		clip := newVideo(t, 1, 1000)
		require.NoError(t, clip.uploadFragment(t.Context(), target, 0))
		expected = append(expected, clip.getKey(0))
	}
	var listingCount atomic.Int32
	target.fileSystem.SetHook(func(call, _ string) error {
		if call == "ListDirectory" {
			listingCount.Add(1)
		}
		return nil
	})
	var buckets control.BucketSet
	for _, key := range expected {
		buckets.Add(control.GetInventoryBucket(key.Version))
	}
	pageCount := 0
	inventory, err := control.ReadInventory(buckets, func(request *control.InventoryRequest) (*control.Inventory, error) {
		pageCount, request.MaxKeyCount = pageCount+1, 1
		return call(t.Context(), target, control.GetInventory, *request)
	})
	require.NoError(t, err)
	require.ElementsMatch(t, expected, inventory.Keys)
	require.Greater(t, pageCount, 1)
	require.EqualValues(t, 1, listingCount.Load())
}
