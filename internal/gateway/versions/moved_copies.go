package versions

import (
	"context"
	"errors"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// reloadPlacement is Refresh for a read that lacks fragments. Without metadata, a lookup fails or may be older than a
// move, so the storage nodes tell where the copies are.
func (t *Table) reloadPlacement(ctx context.Context, version *Version) error {
	placement := version.GetPlacement()
	lacksMetadata := func() bool { return !t.Takedowns.IsCurrent(placement.ID, markerquorum.MaxCatalogPollAge) }
	hasSearched := lacksMetadata()
	if hasSearched { // A lookup could wait for its timeout.
		if t.addLocatedCopies(ctx, version); version.GetPlacement() != placement {
			return nil
		}
	}
	err := t.Refresh(ctx, version)
	if !hasSearched && version.GetPlacement() == placement && (errors.Is(err, kv.ErrUnavailable) || lacksMetadata()) {
		t.addLocatedCopies(ctx, version)
	}
	return err
}

// addLocatedCopies keeps the homes and the generation, so no wrong answer makes a copy unreachable, and any later record replaces the result.
func (t *Table) addLocatedCopies(ctx context.Context, version *Version) {
	if t.LocateCopies == nil {
		return
	}
	located := t.LocateCopies(ctx, version.GetPlacement())
	version.mutex.Lock()
	defer version.mutex.Unlock()
	extended := *version.GetPlacement()
	known := extended.ListCopies()
	added := slices.DeleteFunc(slices.Clone(located), func(found video.Copy) bool { return slices.ContainsFunc(known, found.IsSameFile) })
	if len(added) > 0 {
		extended.Extras = slices.Concat(extended.Extras, added)
		version.placement.Store(&extended)
	}
}
