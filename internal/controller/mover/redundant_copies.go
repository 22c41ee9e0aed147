package mover

import (
	"context"
	"errors"
	"fmt"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// An unreferenced, extra or intended copy may be the only intact instance of its fragment, so it is retired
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

// AbortCopy ends an intent that is not active, and retires its copy if that is absent or redundant. needsAudit means that
// the copy may remain unreferenced on a node that is not down. A node that is down is audited at its return.
func (m *Mover) AbortCopy(ctx context.Context, intent catalog.CopyIntent) (needsAudit bool, err error) {
	placement, err := m.LoadVersion(ctx, intent.Reference)
	isRedundant := errors.Is(err, kv.ErrNotFound) || intent.Copy.IsReplica()
	if !isRedundant && err != nil {
		return false, err
	}
	isAvailable := m.config.Fleet.GetView().Get(intent.Copy.Node).IsAvailable()
	if isRedundant || isAvailable && (m.isAbsent(ctx, intent) || m.verifyHome(ctx, placement, intent.Copy) == api.CopyHealthy) {
		return false, m.config.Catalog.AbortCopy(ctx, intent)
	}
	return isAvailable, m.config.Catalog.ReleaseCopy(ctx, intent)
}

// isAbsent reports whether the node of intent says that it lacks the copy, as after most failed pulls.
func (m *Mover) isAbsent(ctx context.Context, intent catalog.CopyIntent) bool {
	view := m.config.Fleet.GetView()
	if diskCount, _ := view.CountUnavailableDisks(view.Get(intent.Copy.Node)); diskCount > 0 { // The index may lack its files.
		return false
	}
	request := &control.VerifyRequest{Key: intent.Copy.Key(intent.Reference.Version), PresenceOnly: true, IndexOnly: true}
	result, err := health.Call(ctx, m.config.Fleet, intent.Copy.Node, health.PollTimeout, control.VerifyCopy, request)
	return err == nil && result.Missing
}

// RemoveExtra retires extra, or returns an error if its home is not intact, or the homes cannot restore a read replica.
func (m *Mover) RemoveExtra(ctx context.Context, reference video.Reference, extra video.Copy) error {
	placement, err := m.LoadVersion(ctx, reference)
	if err != nil {
		return err
	}
	if extra.IsReplica() {
		if count := m.config.Verifier.CountReadableHomes(placement); count < video.DataFragments {
			return fmt.Errorf("read replica %s is kept: %d homes are readable, expected %d", extra.Key(reference.Version), count, video.DataFragments)
		}
	} else if state := m.verifyHome(ctx, placement, extra); state != api.CopyHealthy {
		return fmt.Errorf("extra copy %s is kept: its home is %s, expected %s", extra.Key(reference.Version), state, api.CopyHealthy)
	}
	_, err = m.applyEdit(ctx, reference, catalog.Edit{Kind: catalog.RemoveExtra, Copy: extra})
	return err
}
