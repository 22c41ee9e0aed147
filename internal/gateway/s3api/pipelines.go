package s3api

import (
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ffmpeg exits while its persistent connection still has unread requests. A later run must not overtake them,
// so the first write of each of its connections waits for the earlier pipelines of the same directory and video.

// delayedWrite is such a write. isBegun is closed once the store knows it.
type delayedWrite struct {
	connectionIndex uint64
	path            string
	isBegun         chan struct{}
}

// sharesDirectory reports whether the directory of one bucket/key contains the other.
func sharesDirectory(x, y string) bool {
	return strings.HasPrefix(x, path.Dir(y)+"/") || strings.HasPrefix(y, path.Dir(x)+"/")
}

// getReadDuration returns the total time that c has waited for input.
func (c *connection) getReadDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readingSince.IsZero() {
		return c.readDuration
	}
	return c.readDuration + time.Since(c.readingSince)
}

// listEarlierPipelines returns the read duration of each busy pipeline that was accepted before c and whose path isRelated.
func (c *connection) listEarlierPipelines(isRelated func(otherPath string) bool) map[*connection]time.Duration {
	readDurations := map[*connection]time.Duration{}
	for key := range c.listener.pipelines.Range {
		if other := key.(*connection); other.index < c.index {
			if isRelated(other.getBusyPath()) {
				readDurations[other] = other.getReadDuration()
			}
		}
	}
	return readDurations
}

// waitForEarlierPipelines returns once each of them has ended, or has lacked input for firstRequestTimeout in total,
// as that of a running encoder does. The caller calls markBegun once the store knows the write.
// maySharePrefix turns false when the gateway learns the rules of the bucket, so it is called again during the wait.
func (c *connection) waitForEarlierPipelines(writePath string, maySharePrefix func(x, y string) bool) (markBegun func()) {
	if c.hasWritten {
		return func() {}
	}
	c.hasWritten = true
	l, own := c.listener, &delayedWrite{connectionIndex: c.index, path: writePath, isBegun: make(chan struct{})}
	isRelated := func(otherPath string) bool {
		return otherPath != "" && sharesDirectory(otherPath, writePath) && maySharePrefix(writePath, otherPath)
	}
	readDurations := c.listEarlierPipelines(isRelated)
	l.mutex.Lock()
	earlierWrites := slices.Clone(l.delayedWrites)
	l.delayedWrites = append(l.delayedWrites, own)
	l.mutex.Unlock()
	earlierWrites = slices.DeleteFunc(earlierWrites, func(other *delayedWrite) bool {
		return other.connectionIndex > c.index || !isRelated(other.path)
	})
	if len(earlierWrites) > 0 || len(readDurations) > 0 {
		c.register() // The writes of other directories need not wait.
	}
	for _, earlier := range earlierWrites {
		for isBegun := false; !isBegun && isRelated(earlier.path); {
			select {
			case <-earlier.isBegun:
				isBegun = true
			case <-time.After(firstRequestTimeout):
			}
		}
	}
	for earlier, initialDuration := range readDurations {
		for isRelated(earlier.getBusyPath()) && earlier.getReadDuration()-initialDuration < firstRequestTimeout {
			time.Sleep(pipelinePollInterval)
		}
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.delayedWrites = slices.DeleteFunc(l.delayedWrites, func(other *delayedWrite) bool { return other == own })
		close(own.isBegun)
	}
}

// getBusyPath returns pipelinePath if ffmpeg may have sent further requests on c, and otherwise "".
func (c *connection) getBusyPath() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readingSince.IsZero() || time.Since(c.readingSince) < firstRequestTimeout || c.hasEvent(unix.POLLIN) {
		return c.pipelinePath
	}
	return ""
}

// hasUnreadWrites reports whether ffmpeg may have sent writes under pathPrefix that the store does not know.
func (l *listener) hasUnreadWrites(pathPrefix string) bool {
	l.mutex.Lock()
	isDelayed := slices.ContainsFunc(l.delayedWrites, func(write *delayedWrite) bool { return strings.HasPrefix(write.path, pathPrefix) })
	l.mutex.Unlock()
	if isDelayed {
		return true
	}
	for key := range l.pipelines.Range {
		if strings.HasPrefix(key.(*connection).getBusyPath(), pathPrefix) {
			return true
		}
	}
	return false
}
