package admission

import (
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	maxWatchedStreams = 1 << 18
	// A connection is a player's own once it has carried only that player's stream for minOwnSpan.
	minOwnSpan = 2 * video.SegmentDuration
	// A player that exits closes it before the next request is due, and closeMargin covers the interval of
	// TakeCount. A later close may be the idle timeout of a paused player, which is 5 s in many clients.
	closeMargin, maxCloseDelay = 800 * time.Millisecond, 4800 * time.Millisecond
	// exitDelay equals the silence after which demand.Tracker counts a departure.
	exitDelay = 16 * time.Second
)

// Connection is a client's connection. Its dynamic type must be comparable.
type Connection interface{ IsClosed() bool }

// ExitCounter tells viewers who have left from those who may have paused, where it can: a paused player keeps
// its connection. One that a proxy shares among streams is no evidence. It is safe for concurrent use.
type ExitCounter struct {
	mutex   sync.Mutex
	streams map[uint64]*watchedStream
	// owners has the stream of each connection's latest request.
	owners map[Connection]*watchedStream
}

type watchedStream struct {
	// connection has carried only this stream from ownedAt to requestedAt. It is nil once another stream has used it.
	connection           Connection
	ownedAt, requestedAt time.Time
	segmentDuration      time.Duration
	hasClosed            bool
}

// RecordRequest notes a request for a segment of the given duration, after which remaining is left of the video.
func (c *ExitCounter) RecordRequest(streamID uint64, connection Connection, duration, remaining time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams == nil {
		c.streams, c.owners = map[uint64]*watchedStream{}, map[Connection]*watchedStream{}
	}
	if previous := c.owners[connection]; previous != nil && previous != c.streams[streamID] {
		c.releaseConnection(previous)
	}
	stream := c.streams[streamID]
	if stream == nil {
		if len(c.streams) == maxWatchedStreams {
			return
		}
		stream = &watchedStream{}
		c.streams[streamID] = stream
	}
	if stream.connection != connection {
		c.releaseConnection(stream)
		stream.connection, stream.ownedAt, c.owners[connection] = connection, now, stream
	}
	stream.requestedAt, stream.segmentDuration, stream.hasClosed = now, duration, false
	if remaining < 2*video.SegmentDuration { // The end of a video is no departure.
		c.releaseConnection(stream)
	}
}

func (c *ExitCounter) releaseConnection(stream *watchedStream) {
	delete(c.owners, stream.connection)
	stream.connection = nil
}

// TakeCount returns the number of exits since its previous call, which should be a second ago.
func (c *ExitCounter) TakeCount(now time.Time) (exitCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, stream := range c.streams {
		switch silence := now.Sub(stream.requestedAt); {
		case silence > exitDelay:
			if stream.hasClosed {
				exitCount++
			}
			c.releaseConnection(stream)
			delete(c.streams, id)
		case stream.connection != nil && silence <= min(stream.segmentDuration+closeMargin, maxCloseDelay) && stream.requestedAt.Sub(stream.ownedAt) >= minOwnSpan:
			stream.hasClosed = stream.connection.IsClosed()
		}
	}
	return exitCount
}
