package gc_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestFormerHomeIsDeletedOnlyOnceFiveHomesHaveTheRecord(t *testing.T) {
	var record *video.Record
	runWithFixture(t, func(f *fixture) {
		record = f.uploadVideo("pilot")
		leadership, err := f.catalog.Campaign(f.Context(), cluster.Node{Name: "controller"})
		require.NoError(f, err)
		successor := video.Copy{Node: record.Homes[0].Node, ID: video.NewCopyID()}
		for _, kind := range []catalog.EditKind{catalog.BeginCopy, catalog.CommitHome} {
			_, results, err := leadership.EditPlacement(f.Context(), record.Reference(), []catalog.Edit{{Kind: kind, Copy: successor, Home: record.Homes[0]}}, 0)
			require.NoError(f, errors.Join(append(results, err)...))
		}
		require.NoError(f, leadership.Resign(f.Context()))
		f.refusingNodeCount.Store(video.DataFragments)
	}, func(f *fixture) {
		require.False(f, f.isDeletedAfter(10*collectionTime, record))
		f.refusingNodeCount.Store(video.DataFragments - 1)
		require.True(f, f.isDeletedAfter(collectionTime, record))
	})
}
