package mover

import (
	"context"
	"errors"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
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
	} else if errors.Is(err, catalog.ErrNotFound) {
		m.config.Observer.ForgetVersion(reference.Version)
	}
	return placement, err
}

// LoadPlacements gives placements to the observer, reading all shards concurrently.
func (m *Mover) LoadPlacements(ctx context.Context, references []video.Reference) {
	store := m.config.Catalog
	byShard := make([][]video.Reference, store.ShardCount())
	for _, reference := range references {
		shardIndex := store.GetShardIndex(reference.ID)
		byShard[shardIndex] = append(byShard[shardIndex], reference)
	}
	loop.LogFailure(ctx, m.config.Logger, "loading placements", loop.ForEachShard(len(byShard), func(shardIndex int) error {
		placements, err := store.GetVersions(ctx, shardIndex, byShard[shardIndex])
		for index, placement := range placements {
			if placement == nil {
				m.config.Observer.ForgetVersion(byShard[shardIndex][index].Version)
			} else {
				m.config.Observer.SetPlacement(placement)
			}
		}
		return err
	}))
}
