package model_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

var hiddenFiles = [...]string{"thumbnails/0000.jpg", "thumbnails/0001.jpg", "thumbnails/0002.jpg"}

// formatPatterns returns the public files that patternsID stands for. ID 0 has none, and an odd ID has 300.
func formatPatterns(patternsID int) []string {
	if patternsID == 0 {
		return nil
	}
	patterns := []string{fmt.Sprintf("poster-%d.jpg", patternsID)}
	for index := range 299 * (patternsID % 2) {
		patterns = append(patterns, fmt.Sprintf("thumbnails/%04d.jpg", index))
	}
	return patterns
}

// client sends the requests of one step.
type client struct {
	*simulation
	*gateway
	model *videoModel
	ctx   context.Context // has its own cancel function under clientKey
}

type clientKey struct{}

func (s *simulation) newClient(current step) client {
	ctx, cancel := context.WithCancel(s.t.Context())
	return client{s, s.gateways[current.number%len(s.gateways)], s.videos[current.videoID], context.WithValue(ctx, clientKey{}, cancel)}
}

// sendWrite returns true if the write was acknowledged. isRejected says in which states it may fail with 404 or 412.
func (c client) sendWrite(description string, effect func(*videoState), isRejected func(*videoState) bool, send func() error, partialEffects ...func(*videoState)) bool {
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if !c.clock.WaitUntilSynchronized(ctx) {
		return false
	}
	var err error
	sentAt := time.Now()
	c.model.trackWrite(effect, partialEffects, func() outcome {
		c.isWriting = true
		defer func() { c.isWriting = false }()
		switch err = send(); {
		case err == nil:
			return outcomeApplied
		case errors.Is(err, kv.ErrUnavailable), c.ctx.Err() != nil:
			return outcomeUnknown
		}
		return outcomeRejected
	})
	c.logEvent("%s: %s of %s: %v", c.Name, description, c.model.id, err)
	switch {
	case err == nil, c.ctx.Err() != nil:
	case errors.Is(err, kv.ErrNotFound), errors.Is(err, video.ErrPreconditionFailed), errors.Is(err, videostate.ErrIDInUse):
		c.checkAnswer(isRejected, "the %s was rejected: %v", description, err)
	case errors.Is(err, kv.ErrUnavailable) && (len(c.fleet.listNodes(false)) > video.ParityFragments || !c.lostAt.Before(sentAt)):
	case errors.Is(err, catalog.ErrTooFewInRange) && needsRange(description) && len(c.fleet.listNodes(false))+len(c.fleet.removedNames) > maxMissedNodes:
	default:
		c.isAnswer(err)
	}
	return err == nil
}

// maxMissedNodes of a video's range may lack the marker of a takedown. Nodes that were declared lost count for a day.
const maxMissedNodes = 27

func needsRange(description string) bool {
	return slices.Contains([]string{"delete", "purge", "erasure", "availability"}, strings.Fields(description)[0])
}

func isNeverRejected(*videoState) bool { return false }

// beginUpload writes a new version to 12 running nodes, and returns its index or noVersion.
func (c client) beginUpload(current step) int {
	homes := drawNodes(c.fleet.listNodes(true), video.TotalFragments, current.number)
	if len(homes) < video.TotalFragments || len(c.model.versions) == maxVersionCount {
		return noVersion
	}
	record := catalogtest.NewRecord(c.model.id, 1)
	record.CreatedAt = c.ReadWallClock().UTC()
	for index, home := range homes {
		record.Homes[index].Node = home.id
	}
	if !c.isAnswer(c.catalog.BeginUpload(c.t.Context(), record.Reference(), record.Homes[:])) {
		return noVersion
	}
	c.model.update(func() { c.model.versions = append(c.model.versions, &uploadedVersion{Record: record}) })
	c.logEvent("v%d of %s is %s on %s", len(c.model.versions)-1, record.ID, record.Version, listIDs(homes))
	c.fleet.update(func() {
		for index, home := range homes {
			home.files[record.Homes[index].Key(record.Version)] = record.Homes[index]
		}
	})
	return len(c.model.versions) - 1
}

func (c client) uploadVersion(current step, precondition video.Precondition) {
	index := c.beginUpload(current)
	if index == noVersion {
		return
	}
	uploaded, patternsID := c.model.versions[index], current.number/2%4%3
	isRejected := func(state *videoState) bool { return precondition.IfNoneMatch != "" && state.getCurrent() != noVersion }
	mayBeAccepted := len(c.model.states.selectStates(isRejected)) < len(c.model.states)
	uploaded.isAcknowledged = c.sendWrite(fmt.Sprintf("upload of v%d", index), func(state *videoState) {
		state.addVersion(index)
		state.versions[index].patternsID = patternsID
	}, isRejected, func() error {
		_, err := c.catalog.CommitUploadWithOptions(c.ctx, uploaded.Record, catalog.CommitOptions{
			Precondition: precondition, RetainReplacedFor: retention, PublicPatterns: formatPatterns(patternsID),
		})
		return err
	})
	if uploaded.isAcknowledged && !mayBeAccepted {
		c.reportViolation("wrong answer: an upload with If-None-Match replaced video %s", c.model.id)
	}
}

// uploadWhenAvailable precedes most of what the controller does after a rebuild.
func (c client) uploadWhenAvailable(current step) {
	for deadline := time.Now().Add(time.Minute); c.availableAt.IsZero() && time.Now().Before(deadline); c.checkListing() {
		time.Sleep(10 * time.Millisecond)
	}
	c.uploadVersion(current, video.Precondition{})
}

// drawRetainedVersion returns noVersion unless the catalog lists one.
func (c client) drawRetainedVersion(current step) int {
	_, retained, _ := c.checkVersions()
	if len(retained) == 0 {
		return noVersion
	}
	return retained[current.number/2%len(retained)]
}

func (c client) rollBackVideo(current step) {
	if index := c.drawRetainedVersion(current); index != noVersion {
		c.sendWrite(fmt.Sprintf("rollback to v%d", index), func(state *videoState) { state.makeCurrent(index) },
			func(state *videoState) bool { return !state.versions[index].isRequired() },
			func() error {
				_, _, err := c.catalog.RollBack(c.ctx, c.model.versions[index].Reference(), video.Precondition{}, retention)
				return err
			})
	}
}

// sendTakedown is sendWrite for a write that must be followed by a call of the purge hook.
func (c client) sendTakedown(description string, index int, effect func(*videoState), send func() error, partialEffects ...func(*videoState)) {
	sentAt, isServed := time.Now(), index != noVersion && c.model.isRequired(c.model.versions[index].Version)
	if c.sendWrite(description, effect, isNeverRejected, send, partialEffects...) && isServed {
		c.model.update(func() { c.model.takenDownAt = sentAt })
	}
}

func (c client) purgeVersion(current step) {
	if index := c.drawRetainedVersion(current); index != noVersion {
		successor, _, _ := c.checkVersions()
		c.sendTakedown(fmt.Sprintf("purge of v%d", index), index, func(state *videoState) { state.purgeVersion(index, successor) },
			func() error {
				return c.catalog.RunRepeatableWrite(c.ctx, c.model.id, func(ctx context.Context) error {
					return c.catalog.PurgeVersion(ctx, c.model.versions[index].Reference())
				})
			})
	}
}

// deleteVideo is also sent while the catalog is being recovered.
func (c client) deleteVideo(step) {
	c.checkVersions()
	index, versionCount := noVersion, len(c.model.versions)
	for state := range c.model.states {
		index = state.getCurrent() // sendTakedown checks that every state has it.
	}
	send := func() error {
		if err := c.catalog.DeleteVideo(c.ctx, c.model.id); !errors.Is(err, kv.ErrNotFound) {
			return err
		}
		return nil // The API answers 204.
	}
	if c.trashRetention > 0 {
		c.sendTakedown("delete", index, func(state *videoState) { state.moveToTrash(c.trashRetention) }, send)
	} else {
		c.sendTakedown("delete", index, func(state *videoState) { state.deleteVersions(versionCount) }, send, func(state *videoState) { state.interruptDelete(versionCount) })
	}
}

// drawPatternsID uses the time to differ from all earlier IDs.
func (c client) drawPatternsID(current step) int {
	return maxStepNumber + 2*int(time.Since(c.startedAt).Milliseconds()) + current.number/2%2
}

// sendPatterns is a takedown only if the version has public files.
func (c client) sendPatterns(index, patternsID int, send func() error) {
	hiddenIndex := index
	if len(c.model.states.selectStates(func(state *videoState) bool { return state.versions[index].patternsID == 0 })) > 0 {
		hiddenIndex = noVersion
	}
	c.sendTakedown(fmt.Sprintf("change of v%d to patterns %d", index, patternsID), hiddenIndex, func(state *videoState) { state.versions[index].patternsID = patternsID }, send)
}

func (c client) hideFilesOfRetainedVersion(current step) {
	index := c.drawRetainedVersion(current)
	if index == noVersion || !c.model.isRequired(c.model.versions[index].Version) {
		return
	}
	patternsID := c.drawPatternsID(current)
	c.sendPatterns(index, patternsID, func() error {
		return c.catalog.EditPublicPatterns(c.ctx, c.model.id, video.Precondition{}, func(_ context.Context, versions []catalog.VersionPatterns) error {
			for position := range versions {
				if versions[position].Record.Version == c.model.versions[index].Version {
					versions[position].Patterns = formatPatterns(patternsID)
				}
			}
			return nil
		})
	})
}

// sendHide is a takedown only if the current version serves the file.
func (c client) sendHide(fileIndex int, send func() error) {
	index := noVersion
	for state := range c.model.states {
		if index = state.getCurrent(); index == noVersion || state.isHidden[fileIndex] || state.versions[index].patternsID%2 == 0 {
			index = noVersion
			break
		}
	}
	c.sendTakedown("hide of "+hiddenFiles[fileIndex], index, func(state *videoState) { state.isHidden[fileIndex] = true }, send)
}

func (c client) hideFileDuringRebuild(current step) {
	if _, _, isAnswered := c.checkVersions(); !isAnswered {
		fileIndex := current.number % len(hiddenFiles)
		c.sendHide(fileIndex, func() error { return c.catalog.HideDuringRebuild(c.ctx, c.model.id, hiddenFiles[fileIndex:][:1]) })
	}
}

func (c client) editDenyList(edit func(*video.DenyList) error) error {
	return c.catalog.EditFiles(c.ctx, c.model.id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error { return edit(&files.DenyList) })
}

// toggleHiddenFile hides a file, or publishes it if it may be hidden.
func (c client) toggleHiddenFile(current step) {
	if index, _, _ := c.checkVersions(); index == noVersion {
		return
	}
	fileIndex := current.number / 2 % len(hiddenFiles)
	patterns := hiddenFiles[fileIndex:][:1]
	if len(c.model.states.selectStates(func(state *videoState) bool { return state.isHidden[fileIndex] })) == 0 {
		c.sendHide(fileIndex, func() error {
			return c.editDenyList(func(list *video.DenyList) error { return list.Hide(patterns, false) })
		})
		return
	}
	c.sendWrite("publication of "+patterns[0], func(state *videoState) { state.isHidden[fileIndex] = false }, isNeverRejected, func() error {
		return c.editDenyList(func(list *video.DenyList) error {
			_, err := list.Publish(patterns, nil, true)
			return err
		})
	})
}

func (c client) publishFiles(current step) {
	index, _, _ := c.checkVersions()
	if index == noVersion {
		return
	}
	patternsID := c.drawPatternsID(current)
	c.sendPatterns(index, patternsID, func() error {
		return c.catalog.SetPublicPatterns(c.ctx, c.model.id, video.Precondition{}, formatPatterns(patternsID))
	})
}

// publishFilesRepeatedly overlaps what the controller does in the next seconds.
func (c client) publishFilesRepeatedly(current step) {
	for range 12 {
		c.newClient(current).publishFiles(current)
		time.Sleep(350 * time.Millisecond)
	}
}
