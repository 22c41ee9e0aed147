package mover

import (
	"context"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// IsDisplacedHome reports whether an extra copy is a former home. A repair that has to break the zone
// rule keeps the unavailable home as a whole extra copy, so the version survives the loss of another
// zone from the moment that copy returns. The planner's extra copies always have a range.
func IsDisplacedHome(extra video.Copy) bool { return extra.Range.IsWhole() }

// IsCrowdCopy reports whether an extra copy is one of the planner's: a range of one fragment.
func IsCrowdCopy(extra video.Copy) bool { return !IsDisplacedHome(extra) && !extra.IsReplica() }

// OmitDisplacedHomes returns placement without them.
func OmitDisplacedHomes(placement *video.Placement) *video.Placement {
	if !slices.ContainsFunc(placement.Extras, IsDisplacedHome) {
		return placement
	}
	return &video.Placement{Record: placement.Record, Extras: slices.DeleteFunc(slices.Clone(placement.Extras), IsDisplacedHome), Runs: placement.Runs}
}

// RestoreHome verifies every block of a displaced home, and then retires its replacement in its favour.
func (m *Mover) RestoreHome(ctx context.Context, placement *video.Placement, displaced video.Copy) error {
	if state, problem := m.config.Verifier.VerifyCopy(ctx, placement, displaced, false); state != api.CopyHealthy {
		return fmt.Errorf("displaced home %s is %s: %s", displaced.Key(placement.Version), state, problem)
	}
	_, err := m.applyEdit(ctx, placement.Reference(), catalog.Edit{Kind: catalog.RestoreHome, Copy: displaced, Home: placement.Homes[displaced.Fragment]})
	return err
}
