package model_test

import (
	"errors"
	"maps"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// changeFollower mirrors the current versions from the change log alone, after one listing.
type changeFollower struct {
	cursor  string    // empty until the listing
	lostAt  time.Time // that of the simulation when the first cursor was issued
	current map[string]video.Version
}

// readChangeLog publishes no write. It reports whether the follower has reached the end of the log.
func (c client) readChangeLog() bool {
	follower := &c.follower
	for follower.cursor != "" {
		page, err := c.catalog.ListChanges(c.ctx, follower.cursor, changelog.Filter{}, 2)
		if isExpired := errors.Is(err, changelog.ErrCursorExpired); isExpired == c.lostAt.Equal(follower.lostAt) && (isExpired || err == nil) {
			c.reportViolation("wrong answer: the cursor of the change log got %v, and the catalog was lost at %s", err, c.lostAt.Sub(c.startedAt))
		} else if isExpired {
			follower.cursor = ""
		}
		if err != nil {
			return follower.cursor != "" && c.isAnswer(err)
		}
		for _, change := range page.Changes {
			c.applyChange(change)
		}
		if follower.cursor = page.Cursor; !page.HasMore {
			return true
		}
	}
	return false
}

// applyChange takes an entry as an answer, so that no loss of the catalog may undo its upload.
func (c client) applyChange(change videostate.Change) {
	c.model = c.videos[change.ID]
	switch index := c.model.findVersion(change.Version); change.Operation {
	case videostate.OperationUpload:
		c.checkAnswer(func(state *videoState) bool { return state.versions[index].isCommitted }, "the change log has the upload of v%d", index)
		fallthrough
	case videostate.OperationRollback, videostate.OperationUndelete:
		if c.follower.current[change.ID] == change.Version {
			c.reportViolation("wrong answer: the change log repeats %+v", change)
		}
		c.follower.current[change.ID] = change.Version
	case videostate.OperationDelete:
		delete(c.follower.current, change.ID)
	}
}

// checkChangeLog compares the follower with a listing.
func (c client) checkChangeLog() {
	c.readChangeLog()
	placements, err := c.catalog.ListVideos(c.ctx, "", "", len(videoIDs))
	if err != nil { // checkListing decides whether it may fail.
		return
	}
	listed := map[string]video.Version{}
	for _, placement := range placements {
		listed[placement.ID] = placement.Version
	}
	if c.readChangeLog() && !maps.Equal(listed, c.follower.current) {
		c.reportViolation("wrong answer: the change log leads to %v, expected %v", c.follower.current, listed)
	} else if c.follower.cursor == "" {
		if page, err := c.catalog.ListChanges(c.ctx, changelog.CursorNow, changelog.Filter{}, 1); c.isAnswer(err) {
			c.follower = changeFollower{cursor: page.Cursor, lostAt: c.lostAt, current: listed}
		}
	}
}
