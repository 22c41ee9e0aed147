package catalog

import (
	"context"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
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
		return []string{currentPrefix + reference.ID, deletionPrefix + reference.ID, formatVersionKey(replacedPrefix, reference), formatVersionKey(deletionPrefix, reference)}
	}, func(reference video.Reference, results [][]*mvccpb.KeyValue) error {
		current, err := decodeCurrent(results[0], results[1])
		if err != nil || len(results[2]) > 0 || current.record != nil && current.record.Version == reference.Version {
			return err
		}
		markers := byID[reference.ID]
		if markers == nil {
			markers = &RemovalMarkers{}
			if byID[reference.ID] = markers; current.record != nil {
				markers.Successor, successors = []video.Marker{NewRecordMarker(current.record)}, append(successors, current.record)
			} else if !current.deletedAt.IsZero() {
				markers.Successor = []video.Marker{newDeletionMarker(reference.ID, encodeTime(current.deletedAt))}
			}
		}
		removedAt := time.Unix(0, math.MaxInt64) // for a version that never had a record
		_, err = decodeOptionalValue(results[3], &removedAt)
		markers.Removed = append(markers.Removed, newRemovalMarker(reference, encodeTime(removedAt)))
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

// writePurgeMarkers writes the markers of removed versions of id. A version's notice may be nil.
func (c *Catalog) writePurgeMarkers(ctx context.Context, id string, notices map[video.Version]*video.MarkerNotice) error {
	if c.markerWriter == nil {
		return nil
	}
	var references []video.Reference
	for version := range notices {
		references = append(references, video.Reference{ID: id, Version: version})
	}
	byID, err := c.ListRemovalMarkers(ctx, c.GetShardIndex(id), references)
	markers := byID[id]
	if err != nil || markers == nil {
		return err
	}
	for index := range markers.Removed {
		markers.Removed[index].Notice = notices[markers.Removed[index].Key.Version]
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: id, Markers: slices.Concat(markers.Successor, markers.Removed)})
}
