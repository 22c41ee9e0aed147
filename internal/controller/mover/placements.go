package mover

import (
	"context"
	"errors"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Observer learns of the placements that a Mover reads or changes.
type Observer interface {
	// SetPlacement may be called with an older generation than before.
	SetPlacement(placement *video.Placement)
	// ForgetVersion means that the version has no record.
	ForgetVersion(version video.Version)
	// PublishChange follows a committed change. isUrgent means that it added read capacity.
	PublishChange(placement *video.Placement, isUrgent bool)
	// RecordCopy follows each attempt to create a copy.
	RecordCopy(purpose Purpose, byteCount int64, err error)
}

// LoadVersion reads a placement and passes the outcome on to the observer.
func (m *Mover) LoadVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	placement, err := m.config.Catalog.GetVersion(ctx, reference)
	if err == nil {
		m.config.Observer.SetPlacement(placement)
	} else if errors.Is(err, kv.ErrNotFound) {
		m.config.Observer.ForgetVersion(reference.Version)
	}
	return placement, err
}

// LoadPlacements gives placements to the observer, reading all shards concurrently.
func (m *Mover) LoadPlacements(ctx context.Context, references []video.Reference) {
	err := VisitPlacements(ctx, m.config.Catalog.Catalog, references, func(index int, placement *video.Placement) {
		if placement == nil {
			m.config.Observer.ForgetVersion(references[index].Version)
		} else {
			m.config.Observer.SetPlacement(placement)
		}
	})
	loop.LogFailure(ctx, m.config.Logger, "loading placements", err)
}

// VisitPlacements calls visit with the index and the placement of each reference, or nil for a version
// without a record. Shards are visited concurrently, and those that fail are skipped.
func VisitPlacements(ctx context.Context, store *catalog.Catalog, references []video.Reference, visit func(int, *video.Placement)) error {
	referenceIndexes := make([][]int, store.ShardCount())
	for index, reference := range references {
		shardIndex := store.GetShardIndex(reference.ID)
		referenceIndexes[shardIndex] = append(referenceIndexes[shardIndex], index)
	}
	return loop.ForEachShard(len(referenceIndexes), func(shardIndex int) error {
		return schema.ProcessDecodableItems(ctx, referenceIndexes[shardIndex], func(indexes []int) error {
			batch := make([]video.Reference, len(indexes))
			for offset, index := range indexes {
				batch[offset] = references[index]
			}
			placements, err := store.GetVersions(ctx, shardIndex, batch)
			for offset, placement := range placements {
				visit(indexes[offset], placement)
			}
			return err
		})
	})
}
