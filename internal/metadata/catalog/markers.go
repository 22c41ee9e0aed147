package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// maxMarkerBatchBytes bounds one call of a MarkerWriter, but for its last marker.
	maxMarkerBatchBytes = 4 << 20
	nodeRefreshTimeout  = 500 * time.Millisecond
)

var (
	// ErrTooFewMarkers means that a write is committed, but would not survive the loss of the catalog.
	ErrTooFewMarkers = fmt.Errorf("%w: a write is pending, because too few storage nodes stored its marker: repeat the request", kv.ErrUnavailable)
	// ErrTooFewInRange is the ErrTooFewMarkers of a takedown that would survive, but that a gateway without metadata may miss.
	ErrTooFewInRange = fmt.Errorf("%w", ErrTooFewMarkers)
)

// MarkerBatch is the markers of one write. Each Key has only its Version. It is a stored format.
type MarkerBatch struct {
	VideoID string
	Markers []video.Marker
	// Homes receive the markers, and so do the ID's witnesses unless OmitsWitnesses.
	Homes          []video.Copy
	OmitsWitnesses bool
	// AddsVersion means that the write may make another version the current one.
	AddsVersion bool `cbor:",omitempty"`
	// Incarnation is that in which a client's write began, or nil.
	Incarnation *uint64              `cbor:"-"`
	RosterLimit registry.RosterLimit `cbor:"-"`
	// Revision is that of the pending write's commit, or 0 for markers that repeat the state.
	Revision int64 `cbor:"-"`
	// RebuiltIncarnation, unless nil, receives a cluster.Roster.RebuiltIncarnation that every later rebuild finds.
	RebuiltIncarnation *uint64 `cbor:"-"`
	// HasHomeQuorum, unless nil, receives whether the Homes alone have stored enough markers for a rebuild.
	HasHomeQuorum *bool `cbor:"-"`
}

// MayHideFiles reports whether the batch is a commit that changes the public files of a stored version. Those of an upload have order 1.
func (b *MarkerBatch) MayHideFiles() bool {
	return b.Revision != 0 && slices.ContainsFunc(b.Markers, func(marker video.Marker) bool {
		return marker.DenyList != nil || marker.Hiding != nil || marker.PatternChange != nil && marker.PatternChange.Order > 1
	})
}

// MarkerWriter returns nil once a rebuild cannot miss the markers, and otherwise ErrTooFewMarkers. It has a timeout of its own.
type MarkerWriter func(context.Context, MarkerBatch) error

// SetMarkerWriter must precede all reads and writes of videos. Without it, writes have no markers, and reads of a pending write fail.
func (c *Catalog) SetMarkerWriter(write MarkerWriter) { c.markerWriter = write }

// SetVersionCheck must precede all writes. check refuses a new current version before its commit, if the MarkerWriter could not publish it.
func (c *Catalog) SetVersionCheck(check func(context.Context, MarkerBatch) error) {
	c.versionCheck = check
}

func (c *Catalog) checkNewVersion(ctx context.Context, batch MarkerBatch) error {
	if c.versionCheck == nil {
		return nil
	}
	batch.RosterLimit = c.GetRosterLimit()
	return c.versionCheck(ctx, batch)
}

func (c *Catalog) writeMarkers(ctx context.Context, batch MarkerBatch) error {
	if c.markerWriter == nil {
		return nil
	}
	if err := c.getShard(batch.VideoID).reservation.reserve(ctx, c, batch.VideoID); err != nil {
		return err
	}
	if current := getHistory(ctx); current != nil {
		batch.Incarnation = &current.incarnation
	}
	var rangeErr error
	for rest := batch.Markers; len(rest) > 0; {
		count := 0
		for byteCount := 0; count < len(rest) && byteCount < maxMarkerBatchBytes; count++ {
			byteCount += rest[count].EstimateEncodedBytes()
		}
		batch.Markers, rest = rest[:count], rest[count:]
		if err := c.sendMarkers(ctx, batch); errors.Is(err, ErrTooFewInRange) {
			rangeErr = err
		} else if err != nil {
			return err
		}
	}
	return rangeErr
}

// SetNodeRefresher must precede all writes. refresh is registry.NodeWatcher.Refresh of the watcher that the MarkerWriter follows.
func (c *Catalog) SetNodeRefresher(refresh func(context.Context) int) { c.refreshNodes = refresh }

// sendMarkers makes a second attempt if the first had an outdated registry, as it may right after a rebuild.
func (c *Catalog) sendMarkers(ctx context.Context, batch MarkerBatch) error {
	batch.RosterLimit = c.GetRosterLimit()
	err := c.markerWriter(ctx, batch)
	if !errors.Is(err, ErrTooFewMarkers) || c.refreshNodes == nil {
		return err
	}
	refreshContext, cancel := context.WithTimeout(context.Background(), nodeRefreshTimeout) // ctx may permit stale reads.
	defer cancel()
	if c.refreshNodes(refreshContext) == 0 {
		return err
	}
	batch.RosterLimit = c.GetRosterLimit()
	return c.markerWriter(ctx, batch)
}

// CheckMarkerQuorum returns nil if enough storage nodes store a marker that has no effect: that of an expired request.
func (c *Catalog) CheckMarkerQuorum(ctx context.Context) error {
	marker := videostate.NewMarker(video.Reference{ID: video.NewVersion().String()})
	marker.Request = &video.UsedRequest{}
	if err := c.writeMarkers(ctx, MarkerBatch{VideoID: marker.VideoID, Markers: []video.Marker{marker}}); err != nil {
		return fmt.Errorf("%w: too few storage nodes can store markers", kv.ErrUnavailable)
	}
	return nil
}

// ListPatternMarkers returns the markers of a version's public files and of its video's deny list.
func (c *Catalog) ListPatternMarkers(ctx context.Context, reference video.Reference) ([]video.Marker, error) {
	stored, err := c.getShard(reference.ID).readPatterns(ctx, reference)
	return stored.listMarkers(reference), err
}

// writeVersionMarkers must run within runConfirmed.
func (c *Catalog) writeVersionMarkers(ctx context.Context, record *video.Record) error {
	patterns, err := c.ListPatternMarkers(ctx, record.Reference())
	if err == nil {
		err = c.getShard(record.ID).publishWrites(ctx, record.ID)
	}
	if err != nil {
		return err
	}
	return c.writeMarkers(ctx, MarkerBatch{VideoID: record.ID, Markers: append(patterns, NewRecordMarker(record)), Homes: record.Homes[:]})
}

// enableMarkerRepair makes ScanWitnessMarkers include a version whose markers may be only on nodes other than its homes,
// from which no move copies them. It stores an empty list of public files, unless the version has a list.
func (c *Catalog) enableMarkerRepair(ctx context.Context, reference video.Reference) error {
	return c.updateVersionIfPresent(ctx, reference, func(ctx context.Context, version *storedVersion) (*change, error) {
		next := &change{conditions: []clientv3.Cmp{version.isUnchanged()}}
		if err := c.getShard(reference.ID).addMarkerRepair(ctx, next, reference); err != nil || len(next.operations) == 0 {
			return nil, err
		}
		return next, nil
	})
}

// addMarkerRepair extends next by enableMarkerRepair.
func (s *shard) addMarkerRepair(ctx context.Context, next *change, reference video.Reference) error {
	stored, err := s.readPatterns(ctx, reference)
	if err == nil && stored.revision == 0 {
		next.conditions = append(next.conditions, kv.HasRevision(schema.FormatVersionKey(schema.PublicPrefix, reference), 0))
		next.operations = append(next.operations, putPublicPatterns(reference, []string{}, patternOrder{Order: 1})...)
	}
	return err
}

// NewRecordMarker returns the marker of a committed record.
func NewRecordMarker(record *video.Record) video.Marker { return videostate.NewRecordMarker(record) }

// DecodeMarkerRecord returns the record in a marker that has one.
func DecodeMarkerRecord(marker *video.Marker) (*video.Record, error) {
	record := &video.Record{}
	if err := schema.DecodeRecord(&mvccpb.KeyValue{Key: []byte(schema.CurrentPrefix + marker.VideoID), Value: marker.Record}, record); err != nil {
		return nil, err
	}
	return record, nil
}

// NewDeletionMarker returns the marker of a deletion of the video at order.
func (s *VideoState) NewDeletionMarker(order uint64, isTrash bool) video.Marker {
	marker := videostate.NewDeletionMarker(s.ID, order, isTrash)
	marker.NeedsNotices = s.Takedown != nil && s.Takedown.NeedsNotices
	return marker
}

func (s *VideoState) listWitnessMarkers() (markers []video.Marker) {
	if order := s.ErasureOrder; order > 0 {
		// The deletion may be one of v0.5.0, which could give a later upload a lower order.
		if s.GetCurrent() != nil {
			for _, version := range s.Versions {
				order = min(order, version.GetCommitOrder()-1)
			}
		}
		markers = append(markers, s.NewDeletionMarker(order, false))
	}
	if s.TrashOrder > 0 {
		markers = append(markers, s.NewDeletionMarker(s.TrashOrder, true))
	}
	// Only a prefix may be stored. A record needs its patterns, and a removal the current record.
	for _, version := range s.Versions {
		markers = append(markers, repeatPatternMarkers(version.Reference(), version.Patterns, version.PatternOrder)...)
	}
	markers = append(markers, s.listDenyListMarkers()...)
	if current := s.GetCurrent(); current != nil {
		markers = append(markers, NewRecordMarker(&current.Record))
	}
	for _, version := range s.Versions {
		if !version.Deletion.IsZero() {
			markers = append(markers, NewRecordMarker(&version.Record))
		}
	}
	for version, order := range s.RemovalOrders {
		if version != removalCheckpoint {
			markers = append(markers, videostate.NewRemovalMarker(video.Reference{ID: s.ID, Version: version}, order))
		}
	}
	return markers
}

// ScanWitnessMarkers visits, in groups of one video, the markers of all that a shard stores and that
// the markers beside the fragments do not imply: deletions, purges, rollbacks, public files, hidings and notices.
func (c *Catalog) ScanWitnessMarkers(ctx context.Context, shardIndex int, isSelected func(id string) bool, visit func(id string, markers []video.Marker)) error {
	shard := c.shards[shardIndex]
	// With a history, the reads publish no pending write. It may wait for the very nodes whose drain needs this scan.
	ctx, err := withHistory(ctx, shard.readCompleteWithRevision)
	if err != nil {
		return err
	}
	ids, err := shard.findVideoIDs(ctx, schema.PublicPrefix, schema.ReplacedPrefix, schema.DeletionPrefix)
	if err != nil {
		return err
	}
	maps.DeleteFunc(ids, func(id string, _ bool) bool { return !isSelected(id) })
	for batch := range slices.Chunk(slices.Collect(maps.Keys(ids)), statesPerRead) {
		err := schema.ProcessDecodableItems(ctx, batch, func(ids []string) error {
			states, err := shard.readVideoStates(ctx, ids)
			for _, state := range states {
				visit(state.ID, state.listWitnessMarkers())
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	err = kv.ScanValues(ctx, shard.Shard, schema.HidingPrefix, func(entry *mvccpb.KeyValue, hiding video.Hiding) error {
		if id := schema.ParseVideoID(entry.Key); hiding.IsApplied && isSelected(id) {
			visit(id, newHidingBatch(id, &hiding).Markers)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return shard.scanNoticeMarkers(ctx, func(id string, markers []video.Marker) {
		if isSelected(id) {
			visit(id, markers)
		}
	})
}
