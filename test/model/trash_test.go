package model_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// trashState is the part of a versionState that the trash needs.
type trashState struct {
	// firstIndex is that of the upload which created the video.
	firstIndex int
	isTrashed  bool
	trashedAt  time.Time
	// entryRetention is not 0 while the version is in the trash as the one that was current.
	entryRetention time.Duration
	// isBeingErased means that an erasure has failed after its first batch.
	isBeingErased bool
	// A version that was uploaded after an undelete may lose its playback path with another delete.
	followsUndelete, mayLosePath bool
}

func (s trashState) getRetention() time.Duration {
	if s.isBeingErased {
		return 0
	}
	return cmp.Or(s.entryRetention, retention)
}

func (s *videoState) addVersion(index int) {
	added := &s.versions[index]
	added.isCommitted, added.isRevoked, added.firstIndex = true, false, index
	if current := s.getCurrent(); current != noVersion {
		added.firstIndex = s.versions[current].firstIndex
		added.followsUndelete = !s.versions[added.firstIndex].trashedAt.IsZero()
	} else {
		s.inheritWithdrawal(added)
	}
	s.makeCurrent(index)
}

// inheritWithdrawal takes that of the last entry of the trash that has not expired.
func (s *videoState) inheritWithdrawal(added *versionState) {
	var entries []versionState
	for index, version := range s.versions {
		if s.isEntry(index) {
			entries = append(entries, version)
		}
	}
	slices.SortFunc(entries, func(x, y versionState) int { return x.trashedAt.Compare(y.trashedAt) })
	for _, entry := range entries {
		if entry.isKept() {
			added.isWithdrawn, added.mayDiffer = entry.isWithdrawn, entry.mayDiffer
		} else if entry.mayDiffer || entry.isWithdrawn != added.isWithdrawn {
			added.mayDiffer = true
		}
	}
}

// forEachVersionOfVideo visits the versions that have the same first upload as the one at index.
func (s *videoState) forEachVersionOfVideo(index int, visit func(*versionState)) {
	for other := range s.versions {
		if s.versions[other].isCommitted && s.versions[other].firstIndex == s.versions[index].firstIndex {
			visit(&s.versions[other])
		}
	}
}

func (s *videoState) moveToTrash(trashRetention time.Duration) {
	current := s.getCurrent()
	if current == noVersion {
		return
	}
	s.forEachVersionOfVideo(current, func(version *versionState) {
		version.isTrashed, version.isRevoked, version.trashedAt, version.mayLosePath = version.role != roleAbsent, true, time.Now(), version.followsUndelete
	})
	s.setRole(current, roleRetained)
	s.versions[current].entryRetention = trashRetention
}

func (s *videoState) isEntry(index int) bool {
	return s.versions[index].entryRetention > 0 && s.versions[index].role != roleAbsent
}

func (s *videoState) undeleteVersion(index int) {
	if s.getCurrent() == noVersion && s.isEntry(index) && !s.versions[index].isBeingErased {
		s.forEachVersionOfVideo(index, func(version *versionState) {
			version.isTrashed, version.isRevoked, version.entryRetention = false, false, 0
		})
		s.makeCurrent(index)
	}
}

// checkTrash returns the indexes of the versions that the trash lists.
func (c client) checkTrash() (entries []int) {
	if c.trashRetention == 0 {
		return nil
	}
	records, err := c.catalog.ListTrash(c.ctx, catalog.TrashQuery{ID: c.model.id}, maxVersionCount)
	if !c.isAnswer(err) {
		return nil
	}
	for _, record := range records {
		entries = append(entries, c.model.findVersion(record.Version))
		c.checkHomes(record)
	}
	c.checkAnswer(func(state *videoState) bool {
		for index, version := range state.versions {
			if isListed := slices.Contains(entries, index); isListed != state.isEntry(index) && (isListed || version.isKept()) {
				return false
			}
		}
		return true
	}, "the trash has %v", entries)
	return slices.Sorted(slices.Values(entries))
}

// undeleteVideo undoes any of the listed deletes, also while the ID is in use.
func (c client) undeleteVideo(current step) {
	entries := c.checkTrash()
	if len(entries) == 0 {
		return
	}
	index := entries[len(entries)-1-current.number/2%3%len(entries)]
	isRejected := func(state *videoState) bool {
		return state.getCurrent() != noVersion || !state.versions[index].isKept()
	}
	if c.sendWrite(fmt.Sprintf("undelete of v%d", index), func(state *videoState) { state.undeleteVersion(index) }, isRejected, func() error {
		_, err := c.catalog.UndeleteVideo(c.ctx, c.model.id, &c.model.versions[index].Version)
		return err
	}) {
		c.checkAnswer(func(state *videoState) bool { return state.getCurrent() == index }, "v%d was undeleted", index)
	}
}

func (c client) eraseTrash(step) {
	if _, _, isAnswered := c.checkVersions(); !isAnswered {
		return
	}
	eraseVersions := func(state *videoState, isComplete bool) {
		for index := range state.versions {
			if version := &state.versions[index]; version.isTrashed && isComplete {
				state.setRole(index, roleAbsent)
			} else if version.isTrashed {
				version.isBeingErased = true
			}
		}
	}
	c.sendWrite("erasure", func(state *videoState) { eraseVersions(state, true) }, isNeverRejected, func() error {
		_, err := c.catalog.EraseTrash(c.ctx, c.model.id)
		return err
	}, func(state *videoState) { eraseVersions(state, false) })
}

func (c client) toggleWithdrawal(step) {
	index, _, _ := c.checkVersions()
	if index == noVersion {
		return
	}
	isWithdrawn, restrictedIndex := c.model.holdsInEveryState(c.model.versions[index].Version, func(version versionState) bool { return !version.isWithdrawn }), noVersion
	if isWithdrawn {
		restrictedIndex = index
	}
	c.sendTakedown(fmt.Sprint("availability with withdrawal ", isWithdrawn), restrictedIndex, func(state *videoState) {
		state.versions[index].isWithdrawn, state.versions[index].mayDiffer = isWithdrawn, false
	}, func() error {
		_, err := c.catalog.EditAvailability(c.ctx, c.model.id, video.Precondition{}, func(availability *video.Availability) error {
			availability.IsWithdrawn = isWithdrawn
			return nil
		})
		return err
	})
}

// checkAvailability requires that of the current version for a replaced one too.
func (c client) checkAvailability(record *video.Record) {
	if c.trashRetention == 0 {
		return
	}
	if placement, err := c.catalog.GetVersion(c.ctx, record.Reference()); c.isAnswer(err) && err == nil {
		c.checkAnswer(func(state *videoState) bool {
			current := state.getCurrent()
			return current != noVersion && (state.versions[current].mayDiffer || state.versions[current].isWithdrawn == placement.Availability.IsWithdrawn)
		}, "v%d has the availability %+v", c.getIndex(placement), placement.Availability)
	}
}
