package controller

import (
	"context"
	"errors"
	"sync"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// loadVersion reads a placement and passes the outcome on to the planner.
func (l *leader) loadVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	placement, err := l.catalog.GetVersion(ctx, reference)
	if err == nil {
		l.planner.SetPlacement(placement)
	} else if errors.Is(err, catalog.ErrNotFound) {
		l.planner.Forget(reference.Version)
	}
	return placement, err
}

func (l *leader) runPlacementLoader(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case references := <-l.planning.missing:
			l.loadPlacements(ctx, references)
		}
	}
}

// loadPlacements gives placements to the planner, reading all shards concurrently.
func (l *leader) loadPlacements(ctx context.Context, references []video.Reference) {
	byShard := map[int][]video.Reference{}
	for _, reference := range references {
		shardIndex := l.catalog.GetShardIndex(reference.ID)
		byShard[shardIndex] = append(byShard[shardIndex], reference)
	}
	var group sync.WaitGroup
	for shardIndex, references := range byShard {
		group.Go(func() {
			placements, err := l.catalog.GetVersions(ctx, shardIndex, references)
			l.logFailure(ctx, "loading placements", err)
			for index, placement := range placements {
				if placement == nil {
					l.planner.Forget(references[index].Version)
				} else {
					l.planner.SetPlacement(placement)
				}
			}
		})
	}
	group.Wait()
}
