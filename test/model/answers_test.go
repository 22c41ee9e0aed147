package model_test

import (
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	takedownDelay        = 10 * time.Second
	takedownPollInterval = time.Second
)

// checkAllAnswers compares every read of one gateway with the model.
func (s *simulation) checkAllAnswers(gatewayIndex int) {
	for _, id := range videoIDs {
		if c := s.newClient(step{videoID: id, number: gatewayIndex}); len(c.model.versions) > 0 || id == videoIDs[0] {
			c.checkListing()
			c.checkVersions()
			c.checkTrash()
			c.checkDenyList()
			for index := range c.model.versions {
				c.checkPlaybackPath(index)
				c.checkStream(index)
			}
		}
	}
	s.newClient(step{videoID: videoIDs[0], number: gatewayIndex}).checkChangeLog()
}

// isAnswer accepts a refusal only during a recovery, or if a write or an expiry cannot store its markers.
func (c client) isAnswer(err error) bool {
	if err == nil || errors.Is(err, kv.ErrNotFound) {
		return true
	}
	if !c.mayRefuse(err, c.model) {
		c.reportViolation("failed request: %s, video %s: %v", c.Name, c.model.id, err)
	}
	return false
}

func (s *simulation) mayRefuse(err error, models ...*videoModel) bool {
	mayHavePendingWrite := func(model *videoModel) bool { return model.mayHavePendingWrite(s.stoppedAt) }
	if errors.Is(err, catalog.ErrTooFewMarkers) && len(s.fleet.listNodes(false)) > video.ParityFragments && slices.ContainsFunc(models, mayHavePendingWrite) {
		return true
	}
	return errors.Is(err, kv.ErrUnavailable) && s.availableAt.IsZero()
}

func (c client) checkAnswer(isRight func(*videoState) bool, format string, arguments ...any) {
	if err := c.model.checkAnswer(isRight); err != nil {
		c.reportViolation("wrong answer: %s, video %s: "+format+"; %v", slices.Concat([]any{c.Name, c.model.id}, arguments, []any{err})...)
	}
}

func (c client) getIndex(placement *video.Placement) int {
	if placement == nil {
		return noVersion
	}
	return c.model.findVersion(placement.Version)
}

func (c client) checkListing() {
	placements, err := c.catalog.ListVideos(c.ctx, "", c.model.id, 1)
	if !c.isAnswer(err) {
		return
	}
	if c.availableAt.IsZero() { // A listing needs every shard.
		c.logEvent("the catalog answers")
		c.availableAt = time.Now()
	}
	listed := c.getIndex(append(placements, nil)[0])
	c.checkAnswer(func(state *videoState) bool { return state.getCurrent() == listed }, "the listing has v%d", listed)
}

// checkVersions returns the indexes of the versions that the catalog lists.
func (c client) checkVersions() (current int, retained []int, isAnswered bool) {
	currentRecord, records, err := c.catalog.ListVersions(c.ctx, c.model.id)
	if current = noVersion; !c.isAnswer(err) {
		return current, nil, false
	}
	c.model.update(func() { c.model.hasUnconfirmedWrite = c.model.hasUnconfirmedWrite && c.isWriting })
	for _, record := range records {
		retained = append(retained, c.model.findVersion(record.Version))
	}
	if slices.Sort(retained); currentRecord != nil {
		current, records = c.model.findVersion(currentRecord.Version), append(records, *currentRecord)
	}
	c.checkAnswer(func(state *videoState) bool {
		for index, version := range state.versions {
			if !version.allowsPresence(index == current || slices.Contains(retained, index)) {
				return false
			}
		}
		return state.getCurrent() == current
	}, "v%d is current and %v are retained", current, retained)
	for _, record := range records {
		c.checkPublicFiles(&record)
		c.checkHomes(&record)
		c.checkExtraCopies(&record)
		c.checkAvailability(&record)
	}
	return current, retained, true
}

func (c client) checkPublicFiles(record *video.Record) {
	if patterns, err := c.catalog.GetPublicPatterns(c.ctx, record.Reference()); c.isAnswer(err) {
		index := c.model.findVersion(record.Version)
		c.checkAnswer(func(state *videoState) bool {
			return len(patterns) == 0 && !state.versions[index].isRequired() || slices.Equal(patterns, formatPatterns(state.versions[index].patternsID))
		}, "v%d has %d public files, first %q", index, len(patterns), patterns[:min(1, len(patterns))])
	}
}

func (c client) checkDenyList() {
	stored, err := c.catalog.GetVideoState(c.ctx, c.model.id)
	if !c.isAnswer(err) {
		return
	}
	var isHidden [len(hiddenFiles)]bool
	for index, path := range hiddenFiles {
		isHidden[index] = stored.DenyList != nil && stored.DenyList.NewMatcher().Hides(path)
	}
	c.checkAnswer(func(state *videoState) bool { return state.isHidden == isHidden }, "the deny list hides %v", isHidden)
}

// checkHomes allows an absent home for a fragment that was on a wiped disk, and for one that had
// moved to a late node, since only that node knows of the move. The record must then name no node.
func (c client) checkHomes(record *video.Record) {
	var absent []video.Copy
	c.fleet.update(func() {
		absent = slices.DeleteFunc(slices.Clone(record.Homes[:]), func(home video.Copy) bool {
			return c.fleet.findHolder(record.Version, home) != nil || c.fleet.wasWiped[fragmentKey{record.Version, home.Fragment}] ||
				home.Node == 0 && c.isOnLateNode(record.Version, home.Fragment)
		})
	})
	if len(absent) > 0 && c.model.holdsInEveryState(record.Version, versionState.isKept) {
		c.reportViolation("absent home: v%d of video %s names %d copies that no disk has, such as %+v", c.model.findVersion(record.Version), record.ID, len(absent), absent[0])
	}
}

// isLate reports whether a node has been down since the last loss of the catalog.
func (s *simulation) isLate(node *storageNode) bool {
	return !s.lostAt.IsZero() && (!node.isRunning() || node.startedAt.After(s.lostAt))
}

// isOnLateNode reports whether a late node has a fragment. It requires the fleet's mutex.
func (s *simulation) isOnLateNode(version video.Version, fragment uint8) bool {
	for _, node := range s.fleet.nodes {
		for key := range node.files {
			if s.isLate(node) && key.Version == version && key.Fragment == fragment {
				return true
			}
		}
	}
	return false
}

// checkPlaybackPath starts a stream with the path that the upload of a version returned.
func (c client) checkPlaybackPath(index int) {
	uploaded := c.model.versions[index]
	if !uploaded.isAcknowledged {
		return
	}
	if placement, err := c.catalog.GetVideoSince(c.ctx, c.model.id, uploaded.CreatedAt); c.isAnswer(err) {
		played := c.getIndex(placement)
		c.checkAnswer(func(state *videoState) bool {
			if state.versions[index].isRevoked {
				return played == noVersion
			}
			return played == state.getCurrent() || played == noVersion && state.versions[index].mayLosePath
		}, "the playback path of v%d plays v%d", index, played)
	}
}

// checkStream asks what a gateway asks before it lets a running stream continue.
func (c client) checkStream(index int) {
	uploaded := c.model.versions[index]
	if !uploaded.isAcknowledged {
		return
	}
	isRemoved, err := c.isVersionRemoved(uploaded.Reference())
	// A gateway needs a poll to notice the end of a recovery.
	if err != nil && time.Since(c.availableAt) < takedownDelay || !c.isAnswer(err) {
		return
	}
	if isRemoved && !c.wasRefused[uploaded.Version] {
		c.checkAnswer(func(state *videoState) bool { return !state.versions[index].isRequired() }, "streams of v%d are refused", index)
		c.wasRefused[uploaded.Version] = c.trashRetention == 0
	} else if !isRemoved {
		// A gateway that missed a takedown just before the loss of the catalog is cut off from it until the recovery ends.
		mayBeCutOff := !c.wasRefused[uploaded.Version] && c.isRecoveryRecent()
		isAllowed := func(state *videoState) bool {
			refusedAt := state.versions[index].getRefusalTime()
			return refusedAt.IsZero() && state.versions[index].role != roleAbsent || time.Since(refusedAt) <= takedownDelay
		}
		c.checkAnswer(func(state *videoState) bool {
			return isAllowed(state) || mayBeCutOff && !state.versions[index].getRefusalTime().After(c.lostAt)
		}, "streams of v%d continue", index)
		// This excludes no state, because the recovery may yet apply a takedown that failed long ago.
		if len(c.model.states.selectStates(func(state *videoState) bool {
			return isAllowed(state) || c.cutOffAt.Sub(state.versions[index].getRefusalTime()) <= takedownPollInterval
		})) == 0 {
			c.reportViolation("wrong answer: %s has missed the takedown of v%d of video %s, although it has polled since", c.Name, index, c.model.id)
		}
	}
}
