package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	maxVerifiedVersions = 100_000
	// A result is remembered, so that repeated reports do not cause repeated verifications.
	badRetention    = 10 * time.Minute
	intactRetention = 10 * time.Second
	// presenceTimeout bounds a check that reads no block of the copy.
	presenceTimeout = 30 * time.Second
)

// verifiedCopy is the state that a storage node has reported for one of its copies.
type verifiedCopy struct {
	video.Copy
	state     api.CopyState
	session   uint64 // of the node; a later session may have other files
	expiresAt time.Time
}

func (c *verifiedCopy) isValid(view *View) bool {
	return c.session >= view.Get(c.Node).Session && view.CreatedAt.Before(c.expiresAt)
}

// Verifier has storage nodes check their copies. It holds the recent results in a bounded cache:
// nodes, readers and audits report a bad copy again until it is replaced.
type Verifier struct {
	fleet     *Fleet
	mutex     sync.Mutex
	byVersion map[video.Version][]verifiedCopy
}

// NewVerifier returns a verifier with an empty cache.
func NewVerifier(fleet *Fleet) *Verifier {
	return &Verifier{fleet: fleet, byVersion: map[video.Version][]verifiedCopy{}}
}

// VerifyCopy returns the state of target and a description of its problem. With presenceOnly the
// node reads no block, and a healthy result is not cached.
func (v *Verifier) VerifyCopy(ctx context.Context, placement *video.Placement, target video.Copy, presenceOnly bool) (api.CopyState, string) {
	timeout := presenceTimeout
	if !presenceOnly {
		timeout = GetTransferTimeout(placement.ObjectCount)
	}
	session := v.fleet.GetView().Get(target.Node).Session
	result, err := Call(ctx, v.fleet, target.Node, timeout, control.VerifyCopy,
		&control.VerifyRequest{Key: target.Key(placement.Version), PresenceOnly: presenceOnly})
	if err != nil {
		return api.CopyUnreachable, err.Error()
	}
	state := api.CopyHealthy
	if result.Missing {
		state = api.CopyMissing
	} else if result.Problem != "" {
		state = api.CopyCorrupt
	}
	if state != api.CopyHealthy || !presenceOnly {
		v.RecordState(placement.Version, target, state, session)
	}
	return state, result.Problem
}

// RecordState caches the state of target in a session of its node, and reports whether it is new.
func (v *Verifier) RecordState(version video.Version, target video.Copy, state api.CopyState, session uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	next := verifiedCopy{target, state, session, time.Now().Add(intactRetention)}
	if IsBadState(state) {
		next.expiresAt = time.Now().Add(badRetention)
	}
	results, isKnown := v.byVersion[version]
	if index := slices.IndexFunc(results, func(other verifiedCopy) bool { return other.IsSameFile(target) }); index >= 0 {
		previous := results[index]
		results[index] = next
		return IsBadState(previous.state) != IsBadState(state) || previous.session != session || time.Now().After(previous.expiresAt)
	}
	if !isKnown && len(v.byVersion) >= maxVerifiedVersions {
		return false
	}
	v.byVersion[version] = append(results, next)
	return true
}

// GetStates returns the version's cached states, or nil.
func (v *Verifier) GetStates(version video.Version, view *View) (known CopyStates) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, result := range v.byVersion[version] {
		if result.isValid(view) {
			known.Set(result.Copy, result.state)
		}
	}
	return known
}

// RemoveStates drops the cached states of the version's copies for which isObsolete is true.
func (v *Verifier) RemoveStates(version video.Version, isObsolete func(video.Copy) bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removeLocked(version, func(result verifiedCopy) bool { return isObsolete(result.Copy) })
}

func (v *Verifier) removeLocked(version video.Version, isObsolete func(verifiedCopy) bool) {
	if v.byVersion[version] = slices.DeleteFunc(v.byVersion[version], isObsolete); len(v.byVersion[version]) == 0 {
		delete(v.byVersion, version)
	}
}

// RunExpiry removes the expired states until ctx ends.
func (v *Verifier) RunExpiry(ctx context.Context) {
	wait.Repeat(ctx, intactRetention, func() {
		view := v.fleet.GetView()
		v.mutex.Lock()
		defer v.mutex.Unlock()
		for version := range v.byVersion {
			v.removeLocked(version, func(result verifiedCopy) bool { return !result.isValid(view) })
		}
	})
}

// FindNodesWithBadCopies returns the set of nodes that have a cached bad copy.
func (v *Verifier) FindNodesWithBadCopies() map[video.NodeID]bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	nodes := map[video.NodeID]bool{}
	for _, results := range v.byVersion {
		for _, result := range results {
			if IsBadState(result.state) {
				nodes[result.Node] = true
			}
		}
	}
	return nodes
}
