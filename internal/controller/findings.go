package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	maxFindingVersions = 100_000
	// A verdict is remembered, so that repeated reports do not cause repeated verifications.
	badRetention    = 10 * time.Minute
	intactRetention = 10 * time.Second
)

// verdicts holds the known states of one version's copies. Its keys have no range.
type verdicts map[video.Copy]api.CopyState

func (v verdicts) get(target video.Copy) api.CopyState {
	target.Range = video.ObjectRange{}
	return v[target]
}

func (v *verdicts) set(target video.Copy, state api.CopyState) {
	if target.Range = (video.ObjectRange{}); *v == nil {
		*v = verdicts{}
	}
	(*v)[target] = state
}

func isBadState(state api.CopyState) bool {
	return state == api.CopyCorrupt || state == api.CopyMissing
}

func (v verdicts) isBad(target video.Copy) bool { return isBadState(v.get(target)) }

// finding is a storage node's verdict on one of its copies.
type finding struct {
	copy      video.Copy
	state     api.CopyState
	session   uint64 // of the node; a later session may have other files
	expiresAt time.Time
}

// findingSet holds recent verdicts. It is a bounded cache: nodes, readers and audits report a bad
// copy again until it is replaced.
type findingSet struct {
	mutex     sync.Mutex
	byVersion map[video.Version][]finding
}

// record stores a verdict and reports whether it is new.
func (s *findingSet) record(version video.Version, target video.Copy, state api.CopyState, session uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := finding{target, state, session, time.Now().Add(intactRetention)}
	if isBadState(state) {
		next.expiresAt = time.Now().Add(badRetention)
	}
	findings, isKnown := s.byVersion[version]
	if index := slices.IndexFunc(findings, func(other finding) bool { return isSameFile(other.copy, target) }); index >= 0 {
		previous := findings[index]
		findings[index] = next
		return isBadState(previous.state) != isBadState(state) || previous.session != session
	}
	if !isKnown && len(s.byVersion) >= maxFindingVersions {
		return false
	}
	s.byVersion[version] = append(findings, next)
	return true
}

func (f *finding) isValid(view *fleetView) bool {
	return f.session >= view.get(f.copy.Node).session && view.createdAt.Before(f.expiresAt)
}

// getVerdicts returns the version's valid findings, or nil.
func (s *findingSet) getVerdicts(version video.Version, view *fleetView) (known verdicts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, finding := range s.byVersion[version] {
		if finding.isValid(view) {
			known.set(finding.copy, finding.state)
		}
	}
	return known
}

// removeIf drops the findings of a version for which isObsolete is true.
func (s *findingSet) removeIf(version video.Version, isObsolete func(finding) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(version, isObsolete)
}

func (s *findingSet) removeLocked(version video.Version, isObsolete func(finding) bool) {
	if s.byVersion[version] = slices.DeleteFunc(s.byVersion[version], isObsolete); len(s.byVersion[version]) == 0 {
		delete(s.byVersion, version)
	}
}

func (s *findingSet) removeExpired(view *fleetView) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for version := range s.byVersion {
		s.removeLocked(version, func(candidate finding) bool { return !candidate.isValid(view) })
	}
}
