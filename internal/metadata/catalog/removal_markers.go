package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// RemovalMarkers proves to a rebuild that versions of one video are gone.
type RemovalMarkers struct {
	// Removed has one marker for each version.
	Removed []video.Marker
	// Successor has the markers of the current version, or else of the video's deletion. The gateway
	// that committed either may have failed before it wrote them.
	Successor []video.Marker
}

// ListRemovalMarkers returns, by video ID, the markers of those of a shard's references that have no record.
func (c *Catalog) ListRemovalMarkers(ctx context.Context, shardIndex int, references []video.Reference) (map[string]*RemovalMarkers, error) {
	shard, byID := c.shards[shardIndex], map[string]*RemovalMarkers{}
	var successors []*video.Record
	err := readForEach(ctx, shard, references, func(reference video.Reference) []string {
		return []string{schema.CurrentPrefix + reference.ID, schema.DeletionPrefix + reference.ID, schema.FormatVersionKey(schema.ReplacedPrefix, reference), schema.FormatVersionKey(schema.DeletionPrefix, reference)}
	}, func(reference video.Reference, results [][]*mvccpb.KeyValue) error {
		state, err := decodeState(reference.ID, results[0], results[1])
		if err != nil || len(results[2]) > 0 || state.records[reference.Version] != nil {
			return err
		}
		markers := byID[reference.ID]
		if markers == nil {
			markers = &RemovalMarkers{}
			if byID[reference.ID] = markers; state.Current != nil {
				markers.Successor, successors = []video.Marker{NewRecordMarker(state.Current)}, append(successors, state.Current)
			} else if order := state.GetLastOrder(); order > 0 {
				markers.Successor = []video.Marker{videostate.NewDeletionMarker(reference.ID, order, state.TrashOrder > 0)}
			}
		}
		removal := schema.Deletions{ErasureOrder: video.UncommittedRemovalOrder}
		_, err = schema.DecodeOptionalValue(results[3], &removal)
		markers.Removed = append(markers.Removed, videostate.NewRemovalMarker(reference, removal.GetLastOrder()))
		return err
	})
	if err != nil {
		return nil, err
	}
	return byID, readForEach(ctx, shard, successors, func(record *video.Record) []string { return listPatternKeys(record.Reference()) },
		func(record *video.Record, results [][]*mvccpb.KeyValue) error {
			stored, err := decodePatterns(results)
			byID[record.ID].Successor = append(byID[record.ID].Successor, repeatPatternMarkers(record.Reference(), stored.patterns, stored.order.Order)...)
			return err
		})
}
