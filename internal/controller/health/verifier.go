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
	// maxVerifiedVersions holds the copies of 7 emptied servers of 270,000 copies each.
	maxVerifiedVersions = 2_000_000
	// A node repeats its reports of corrupt copies. A missing copy does not expire, because an audit may take longer.
	corruptRetention = 10 * time.Minute
	intactRetention  = 10 * time.Second
	// presenceTimeout bounds a check that reads no block of the copy.
	presenceTimeout = 30 * time.Second
)

// verifiedCopy is the state that a storage node has reported for one of its copies.
type verifiedCopy struct {
	video.Copy
	state      api.CopyState
	session    uint64 // of the node; a later session may have other files
	recordedAt time.Time
}

func (c *verifiedCopy) isExpired(now time.Time) bool {
	if c.state == api.CopyCorrupt {
		return now.Sub(c.recordedAt) >= corruptRetention
	}
	return c.state != api.CopyMissing && now.Sub(c.recordedAt) >= intactRetention
}

func (c *verifiedCopy) isValid(view *View) bool {
	return c.session >= view.Get(c.Node).Session && !c.isExpired(view.CreatedAt)
}

// Verifier has storage nodes check their copies, and is the one record of those that are missing or corrupt. The nodes
// keep the durable evidence: in each session they report their damage again, and an audit finds what they lack.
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

// ConfirmMissing reports whether target, which an inventory lacks, is missing. It asks the node unless that is
// known, because the copy may have been written after the inventory. The node reads no disk.
func (v *Verifier) ConfirmMissing(ctx context.Context, version video.Version, target video.Copy) bool {
	view := v.fleet.GetView()
	if v.GetStates(version, view).Get(target) != api.CopyMissing {
		request := &control.VerifyRequest{Key: target.Key(version), PresenceOnly: true, IndexOnly: true}
		if result, err := Call(ctx, v.fleet, target.Node, presenceTimeout, control.VerifyCopy, request); err != nil || !result.Missing {
			return false
		}
	}
	v.RecordState(version, target, api.CopyMissing, view.Get(target.Node).Session)
	return true
}

// RemoveUnconfirmedStates drops the missing copies that an audit has compared and not confirmed, since they
// have returned or are no longer referenced. It reports whether there was one.
func (v *Verifier) RemoveUnconfirmedStates(auditedAt time.Time, isCompared func(video.NodeID, video.Version) bool) (hasRemoved bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for version := range v.byVersion {
		v.removeLocked(version, func(result verifiedCopy) bool {
			isUnconfirmed := result.state == api.CopyMissing && result.recordedAt.Before(auditedAt) && isCompared(result.Node, version)
			hasRemoved = hasRemoved || isUnconfirmed
			return isUnconfirmed
		})
	}
	return hasRemoved
}

// CountReadableHomes returns the homes of placement that are neither unavailable nor known to be bad.
func (v *Verifier) CountReadableHomes(placement *video.Placement) (count int) {
	view := v.fleet.GetView()
	known := v.GetStates(placement.Version, view)
	for _, home := range placement.Homes {
		if view.GetCopyLevel(placement.Version, home) >= Unknown && !known.IsBad(home) {
			count++
		}
	}
	return count
}

// RecordState caches the state of target in a session of its node, and reports whether it is new.
func (v *Verifier) RecordState(version video.Version, target video.Copy, state api.CopyState, session uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	next := verifiedCopy{omitObjects(target), state, session, time.Now()}
	results, isKnown := v.byVersion[version]
	if index := slices.IndexFunc(results, func(other verifiedCopy) bool { return other.IsSameFile(target) }); index >= 0 {
		previous := results[index]
		results[index] = next
		return IsBadState(previous.state) != IsBadState(state) || previous.session != session || previous.isExpired(next.recordedAt)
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
