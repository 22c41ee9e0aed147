package model_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// This file is the reference model. It follows docs/guarantees.md, and knows nothing of markers.

const (
	retention = 20 * time.Second
	// clockError is the accuracy of the cluster's time on a node whose own clock is wrong.
	clockError      = 2 * time.Second
	maxVersionCount = 16
)

type role uint8

const (
	roleAbsent role = iota
	roleCurrent
	roleRetained
	// roleLeftOver is a retained version after a delete that failed midway. It may or may not be served.
	roleLeftOver
)

type versionState struct {
	role role
	// changedAt is when the version got its role.
	changedAt time.Time
	// patternsID identifies the public files; see formatPatterns.
	patternsID int
	// isRevoked means that the video is deleted, which ends its playback path.
	isRevoked   bool
	isCommitted bool
	// isWithdrawn is that of the video, while the version is current or the entry of its delete.
	isWithdrawn bool
	// mayDiffer means that isWithdrawn was inherited while an entry of the trash with the other value may or may not have expired.
	mayDiffer bool
	trashState
}

// isRequired reports whether the version must be served. An expired one may or may not be.
func (s versionState) isRequired() bool { return s.isKept() && !s.isTrashed }

// isKept reports whether the version's files must be kept.
func (s versionState) isKept() bool {
	return s.role == roleCurrent || s.role == roleRetained && time.Since(s.changedAt) < s.getRetention()-clockError
}

// getRefusalTime returns since when the version must not be served, or the zero time.
func (s versionState) getRefusalTime() time.Time {
	if s.isTrashed {
		return s.trashedAt
	} else if s.role == roleAbsent {
		return s.changedAt
	}
	return time.Time{}
}

func (s versionState) allowsPresence(isPresent bool) bool {
	if isPresent {
		return s.role != roleAbsent && !s.isTrashed
	}
	return !s.isRequired()
}

// videoState is one possible state of a video ID.
type videoState struct {
	// versions are in the order of their uploads.
	versions [maxVersionCount]versionState
	// isHidden says which of hiddenFiles are on the deny list.
	isHidden [len(hiddenFiles)]bool
}

const noVersion = -1

func (s *videoState) getCurrent() int {
	for index, version := range s.versions {
		if version.role == roleCurrent {
			return index
		}
	}
	return noVersion
}

func (s *videoState) setRole(index int, next role) {
	if index != noVersion && s.versions[index].role != next {
		s.versions[index].role, s.versions[index].changedAt = next, time.Now()
	}
}

func (s *videoState) makeCurrent(index int) {
	if current := s.getCurrent(); current != noVersion {
		s.versions[index].isWithdrawn, s.versions[index].mayDiffer = s.versions[current].isWithdrawn, s.versions[current].mayDiffer
	}
	s.setRole(s.getCurrent(), roleRetained)
	s.setRole(index, roleCurrent)
}

// purgeVersion never leaves a video without a current version. If the version is current, by a rollback
// that failed, then that rollback has not taken effect.
func (s *videoState) purgeVersion(index, current int) {
	if s.versions[index].role == roleCurrent {
		s.makeCurrent(current)
	}
	s.setRole(index, roleAbsent)
}

func (s *videoState) deleteVersions(versionCount int) {
	for index := range versionCount {
		s.setRole(index, roleAbsent)
		s.versions[index].isRevoked = true
	}
}

// interruptDelete has the effect of a delete that has retired only the current version.
func (s *videoState) interruptDelete(versionCount int) {
	before := *s
	s.deleteVersions(versionCount)
	for index, version := range before.versions {
		if version.role == roleRetained || version.role == roleLeftOver {
			s.versions[index].role = roleLeftOver
		}
	}
}

func (s videoState) String() string {
	var parts []string
	for index, version := range s.versions {
		switch {
		case version.role != roleAbsent && version.isTrashed:
			parts = append(parts, fmt.Sprintf("v%d in the trash for %s, entry %t", index, time.Since(version.trashedAt), version.entryRetention > 0))
		case version.role == roleCurrent:
			parts = append(parts, fmt.Sprintf("v%d current, patterns %d", index, version.patternsID))
		case version.role == roleRetained:
			parts = append(parts, fmt.Sprintf("v%d retained for %s, patterns %d", index, time.Since(version.changedAt), version.patternsID))
		case version.isRevoked:
			parts = append(parts, fmt.Sprintf("v%d deleted", index))
		}
	}
	return fmt.Sprintf("{%s; hidden %v}", strings.Join(parts, "; "), s.isHidden)
}

type stateSet map[videoState]bool

func (s stateSet) selectStates(matches func(*videoState) bool) stateSet {
	selected := maps.Clone(s)
	maps.DeleteFunc(selected, func(state videoState, _ bool) bool { return !matches(&state) })
	return selected
}

func (s stateSet) applyEffect(effect func(*videoState)) stateSet {
	next := stateSet{}
	for state := range s {
		effect(&state)
		next[state] = true
	}
	return next
}

func joinStates(first, second stateSet) stateSet {
	joined := maps.Clone(first)
	maps.Copy(joined, second)
	return joined
}

// videoModel holds the states that a video ID may have. A write that fails may take effect. One that
// was acknowledged or seen is never undone, so a loss of the catalog does not appear here.
type videoModel struct {
	id string

	mutex sync.Mutex // for the storage nodes, which check each deletion while a client writes
	// states holds those that fit all writes and answers.
	states stateSet
	// hasUnconfirmedWrite means that a write is running or has failed since the last answer, so that a read may need storage nodes.
	hasUnconfirmedWrite bool
	versions            []*uploadedVersion
	// The purge hook must be called after the last acknowledged takedown.
	takenDownAt, purgeHookCalledAt time.Time
}

type uploadedVersion struct {
	*video.Record
	isAcknowledged bool
	// mayBeAmbiguous means that the catalog was lost after an upload that failed. Its files are left to the operator.
	mayBeAmbiguous bool
}

func newVideoModel(id string) *videoModel {
	return &videoModel{id: id, states: stateSet{{}: true}}
}

func (m *videoModel) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *videoModel) findVersion(version video.Version) int {
	for index, uploaded := range m.versions {
		if uploaded.Version == version {
			return index
		}
	}
	return noVersion
}

// checkAnswer keeps the states in which an answer is right. It fails if there is none.
func (m *videoModel) checkAnswer(isRight func(*videoState) bool) (err error) {
	m.update(func() {
		if remaining := m.states.selectStates(isRight); len(remaining) > 0 {
			m.states = remaining
			return
		}
		err = errors.New("the outcome of the last write contradicts an answer during it")
		for state := range m.states {
			err = fmt.Errorf("expected one of %d states, such as %s", len(m.states), state)
		}
	})
	return err
}

type outcome int

const (
	outcomeUnknown outcome = iota
	outcomeApplied
	outcomeRejected
)

// trackWrite allows effect while send runs, and afterwards as far as its outcome does. A write
// that fails may also have one of partialEffects.
func (m *videoModel) trackWrite(effect func(*videoState), partialEffects []func(*videoState), send func() outcome) {
	var allowed [3]stateSet // by outcome
	m.update(func() {
		after := m.states.applyEffect(effect)
		unknown := joinStates(m.states, after)
		for _, partialEffect := range partialEffects {
			unknown = joinStates(unknown, m.states.applyEffect(partialEffect))
		}
		allowed = [3]stateSet{outcomeUnknown: unknown, outcomeApplied: after, outcomeRejected: m.states}
		m.states, m.hasUnconfirmedWrite = unknown, true
	})
	result := send()
	m.update(func() { // Reads during the write may have excluded states.
		m.states = m.states.selectStates(func(state *videoState) bool { return allowed[result][*state] })
		m.hasUnconfirmedWrite = result == outcomeUnknown
	})
}

// mayHavePendingWrite includes an expiry that the controller began before it noticed the outage of stoppedAt.
func (m *videoModel) mayHavePendingWrite(stoppedAt time.Time) (mayHave bool) {
	m.update(func() {
		for state := range m.states {
			mayHave = mayHave || slices.ContainsFunc(state.versions[:], func(version versionState) bool {
				return version.role == roleLeftOver || version.role == roleRetained && version.changedAt.Add(version.getRetention()-2*clockError).Before(stoppedAt)
			})
		}
		mayHave = mayHave || m.hasUnconfirmedWrite
	})
	return mayHave
}

// holdsInEveryState reports whether the video has version, and condition holds for it in every possible state.
func (m *videoModel) holdsInEveryState(version video.Version, condition func(versionState) bool) (holds bool) {
	m.update(func() {
		index := m.findVersion(version)
		holds = index != noVersion && len(m.states.selectStates(func(state *videoState) bool { return !condition(state.versions[index]) })) == 0
	})
	return holds
}

// isRequired reports whether version must be served in every possible state.
func (m *videoModel) isRequired(version video.Version) bool {
	return m.holdsInEveryState(version, versionState.isRequired)
}
