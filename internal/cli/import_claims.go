package cli

import (
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

// errDeferred ends the import of a title that releaseDeferred will return.
var errDeferred = errors.New("the replacement is deferred")

// idClaims keeps the titles of one import that have the same ID from replacing each other's video.
type idClaims struct {
	// mutex guards all fields.
	mutex sync.Mutex
	// active has a channel for each ID in progress, which is closed at its end.
	active map[string]chan struct{}
	// claimed has the hashes of the IDs whose video may have the content of a title, at about 20 bytes each.
	claimed map[uint64]struct{}
	// deferred has the titles that would replace a video of unknown origin, by ID.
	deferred                      map[string][]*discovery.Title
	isReleased, hasListingFailure bool
}

func newCollisionError(id, owner string) error {
	return fmt.Errorf("the ID %q belongs to %s, whose video was kept: pass --keep-extension or --mapping for another ID, or --reimport and --replace once that key is gone", id, owner)
}

// lockID waits until no other title with this ID is in progress.
func (c *idClaims) lockID(id string) (unlock func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for done := c.active[id]; done != nil; done = c.active[id] {
		c.mutex.Unlock()
		<-done
		c.mutex.Lock()
	}
	c.active[id] = make(chan struct{})
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(c.active[id])
		delete(c.active, id)
	}
}

// addClaim reports whether this is the first claim of id.
func (c *idClaims) addClaim(id string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := len(c.claimed)
	c.claimed[xxh3.HashString(id)] = struct{}{}
	return len(c.claimed) > count
}

// addFailure records a title, or a directory of titles, whose content was not compared with its video.
func (c *idClaims) addFailure(title *discovery.Title) {
	c.addClaim(title.ID)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasListingFailure = c.hasListingFailure || title.ID == ""
}

// requestExclusiveID returns errDeferred until all titles are known, and then nil if no other has the title's ID.
func (c *idClaims) requestExclusiveID(title *discovery.Title) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch _, isClaimed := c.claimed[xxh3.HashString(title.ID)]; {
	case !c.isReleased:
		c.deferred[title.ID] = append(c.deferred[title.ID], title)
		return errDeferred
	case isClaimed || len(c.deferred[title.ID]) > 1:
		return newCollisionError(title.ID, "another key of this import")
	case c.hasListingFailure:
		return fmt.Errorf("video %q was kept, because its source may be in a directory that could not be listed; run the command again", title.ID)
	}
	return nil
}

// releaseDeferred follows the import of all other titles.
func (c *idClaims) releaseDeferred() (titles []*discovery.Title) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReleased = true
	for _, candidates := range c.deferred {
		titles = append(titles, candidates...)
	}
	return titles
}

func newIDClaims() *idClaims {
	return &idClaims{active: map[string]chan struct{}{}, claimed: map[uint64]struct{}{}, deferred: map[string][]*discovery.Title{}}
}
