package catalog

import (
	"context"
	"errors"
	"strings"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// maxShortPatternBytes bounds the patterns that need no second marker without them.
const maxShortPatternBytes = 4 << 10

// patternOrder is the rest of the marker of a version's last change of patterns.
type patternOrder struct {
	Order  int64
	Notice *video.MarkerNotice `cbor:",omitempty"`
}

// storedPatterns is the patterns of a version at one revision.
type storedPatterns struct {
	patterns []string
	order    patternOrder
	revision int64
	// denyList is that of the video, at the same revision. It is the zero value if denyListRevision is 0.
	denyList         video.DenyList
	denyListRevision int64
}

// AreUnchanged returns the conditions that neither the patterns of reference nor the deny list have changed.
func (s *storedPatterns) areUnchanged(reference video.Reference) []clientv3.Cmp {
	return []clientv3.Cmp{kv.HasRevision(schema.FormatVersionKey(schema.PublicPrefix, reference), s.revision), kv.HasRevision(formatDenyListKey(reference.ID), s.denyListRevision)}
}

func (s *storedPatterns) getRevision() int64 {
	if s.revision == 0 {
		return 0
	}
	return s.order.Order - 1 // The order of an upload is 1. v0.5.0 stored none, so its patterns may have been edited.
}

func putPublicPatterns(reference video.Reference, patterns []string, order patternOrder) []clientv3.Op {
	key := schema.FormatVersionKey(schema.PublicPrefix, reference)
	return []clientv3.Op{clientv3.OpPut(key, schema.EncodeValue(patterns)), clientv3.OpPut(key+schema.PatternOrderSuffix, schema.EncodeValue(order))}
}

// putInitialPatterns returns the operations that store the patterns of a new version, if it has any.
func putInitialPatterns(record *video.Record, patterns []string) []clientv3.Op {
	if len(patterns) == 0 {
		return nil
	}
	return putPublicPatterns(record.Reference(), patterns, patternOrder{Order: 1})
}

// ChecksumPatterns returns the value of video.PatternChange.Checksum.
func ChecksumPatterns(patterns []string) uint64 {
	return xxh3.HashString(strings.Join(patterns, "\x00"))
}

// newPatternMarkers adds a marker without the patterns if they are long, which fits any transaction.
func newPatternMarkers(reference video.Reference, patterns []string, order patternOrder) []video.Marker {
	short := videostate.NewMarker(reference)
	short.PatternChange, short.Notice = &video.PatternChange{Order: order.Order, Checksum: ChecksumPatterns(patterns)}, order.Notice
	full := short
	full.PatternChange = &video.PatternChange{Order: order.Order, Checksum: short.PatternChange.Checksum, Patterns: patterns}
	if hasLongPatterns(full) {
		return []video.Marker{full, short}
	}
	return []video.Marker{full}
}

func hasLongPatterns(marker video.Marker) bool {
	return marker.PatternChange != nil && len(strings.Join(marker.PatternChange.Patterns, "\x00")) > maxShortPatternBytes
}

// repeatPatternMarkers returns the markers of stored patterns without their notice, or none if they were never set.
func repeatPatternMarkers(reference video.Reference, patterns []string, order int64) []video.Marker {
	if patterns == nil && order == 0 {
		return nil
	}
	return newPatternMarkers(reference, patterns, patternOrder{Order: max(1, order)})
}

func listPatternKeys(reference video.Reference) []string {
	key := schema.FormatVersionKey(schema.PublicPrefix, reference)
	return []string{key, key + schema.PatternOrderSuffix}
}

func listPatternReads(reference video.Reference) []clientv3.Op {
	keys := listPatternKeys(reference)
	return []clientv3.Op{clientv3.OpGet(keys[0]), clientv3.OpGet(keys[1]), clientv3.OpGet(formatDenyListKey(reference.ID))}
}

func (s *shard) readPatterns(ctx context.Context, reference video.Reference) (storedPatterns, error) {
	results, err := s.readComplete(ctx, listPatternReads(reference)...)
	if err != nil {
		return storedPatterns{}, err
	}
	return decodePatterns(results)
}

// decodePatterns decodes the values of listPatternKeys or listPatternReads.
func decodePatterns(results [][]*mvccpb.KeyValue) (stored storedPatterns, err error) {
	_, orderErr := schema.DecodeOptionalValue(results[1], &stored.order)
	stored.revision, err = schema.DecodeOptionalValue(results[0], &stored.patterns)
	if err == nil && len(results) > 2 {
		stored.denyListRevision, err = schema.DecodeOptionalValue(results[2], &stored.denyList)
	}
	return stored, errors.Join(err, orderErr)
}

// GetPublicPatterns returns the stored patterns of a version, which its video's deny list overrides.
func (c *Catalog) GetPublicPatterns(ctx context.Context, reference video.Reference) ([]string, error) {
	stored, err := c.getShard(reference.ID).readPatterns(ctx, reference)
	return stored.patterns, err
}

// GetServedFiles returns the public files of a version that are not hidden, or ErrVersionNotFound.
func (c *Catalog) GetServedFiles(ctx context.Context, reference video.Reference) (*video.PublicFiles, error) {
	stored, err := c.getShard(reference.ID).readPatterns(ctx, reference)
	if err == nil && stored.revision == 0 {
		_, err = c.GetVersion(ctx, reference)
	}
	if err != nil {
		return nil, err
	}
	return video.ParseServedFiles(stored.patterns, &stored.denyList)
}

// replacePatterns updates stored, and returns the change that writes it. conditions must cover the record.
func (c *Catalog) replacePatterns(stored *storedPatterns, record *video.Record, patterns []string, needsNotice bool, conditions ...clientv3.Cmp) *change {
	stored.order = patternOrder{Order: max(stored.order.Order+1, c.Now().UnixNano())}
	if needsNotice && len(stored.patterns) > 0 { // Otherwise no cache can hold a file that is hidden now.
		stored.order.Notice = videostate.NewMarkerNotice(videostate.EventFilesChanged, record, stored.order.Order)
	}
	stored.patterns = patterns
	return &change{
		conditions: append(conditions, kv.HasRevision(schema.FormatVersionKey(schema.PublicPrefix, record.Reference()), stored.revision)),
		operations: putPublicPatterns(record.Reference(), stored.patterns, stored.order),
	}
}

// newMarkerBatch includes the record, whose own marker may have failed. Without it, a rebuild would return to an earlier version and its files.
func (s *storedPatterns) newMarkerBatch(record *video.Record) MarkerBatch {
	return MarkerBatch{VideoID: record.ID, Markers: append(newPatternMarkers(record.Reference(), s.patterns, s.order), NewRecordMarker(record)), Homes: record.Homes[:]}
}

// SetPublicPatterns is EditPublicPatterns for the current version alone.
func (c *Catalog) SetPublicPatterns(ctx context.Context, id string, precondition video.Precondition, patterns []string) error {
	return c.EditPublicPatterns(ctx, id, precondition, func(_ context.Context, versions []VersionPatterns) error {
		versions[0].Patterns = patterns
		return nil
	})
}
