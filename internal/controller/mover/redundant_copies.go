package mover

import (
	"context"
	"errors"
	"fmt"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// An unreferenced or extra copy may be the only intact instance of its fragment, so it is retired
// only after every block of that fragment's home has been verified (journal/verified-deletion.md).
// A read replica stands for no fragment and never counts for durability, so it needs no verification.

// verifyHome returns the state of the home of redundant's fragment after a verification of all its blocks.
func (m *Mover) verifyHome(ctx context.Context, placement *video.Placement, redundant video.Copy) api.CopyState {
	home := placement.Homes[redundant.Fragment]
	if home.ID == redundant.ID {
		// Both may be one file whose directory has passed to another node, so no earlier result applies.
		// A node of v0.6.0 also answers for the former node at its address.
		view := m.config.Fleet.GetView()
		if holder := view.Get(home.Node); !holder.IsUp() || holder.FailureCount > 0 || holder.Address == view.Get(redundant.Node).Address {
			return api.CopyUnreachable
		}
		state, _ := m.config.Verifier.VerifyCopy(ctx, placement, home, false)
		return state
	}
	state, _, _ := m.homeVerifications.Do(home.Key(placement.Version).String(), func() (any, error) {
		state := m.config.Verifier.GetStates(placement.Version, m.config.Fleet.GetView()).Get(home)
		if state == "" {
			state, _ = m.config.Verifier.VerifyCopy(ctx, placement, home, false)
		}
		return state, nil
	})
	return state.(api.CopyState)
}

// RetireUnreferencedCopies retires each of copies whose home is intact. The next audit lists the others again.
func (m *Mover) RetireUnreferencedCopies(ctx context.Context, placement *video.Placement, copies []video.Copy) error {
	for _, unreferenced := range copies {
		if !unreferenced.IsReplica() && m.verifyHome(ctx, placement, unreferenced) != api.CopyHealthy {
			continue
		}
		_, err := m.applyEdit(ctx, placement.Reference(), catalog.Edit{Kind: catalog.RetireUnreferenced, Copy: unreferenced, Home: placement.GetHome(unreferenced)})
		if err != nil && !errors.Is(err, catalog.ErrEditConflict) {
			return err
		}
	}
	return nil
}

// RemoveExtra retires extra, or returns an error if its home is not intact.
func (m *Mover) RemoveExtra(ctx context.Context, reference video.Reference, extra video.Copy) error {
	if !extra.IsReplica() {
		placement, err := m.LoadVersion(ctx, reference)
		if err != nil {
			return err
		}
		if state := m.verifyHome(ctx, placement, extra); state != api.CopyHealthy {
			return fmt.Errorf("extra copy %s is kept: its home is %s, expected %s", extra.Key(reference.Version), state, api.CopyHealthy)
		}
	}
	_, err := m.applyEdit(ctx, reference, catalog.Edit{Kind: catalog.RemoveExtra, Copy: extra})
	return err
}
