package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	maxWatchedStreams, maxStreamConnections = 1 << 18, 6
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
	// connections is ordered by the latest request. A player may have one for each track, or alternate between two.
	connections     []ownedConnection
	requestedAt     time.Time
	segmentDuration time.Duration
	hasClosed       bool
}

// ownedConnection has carried only one stream from ownedAt to requestedAt.
type ownedConnection struct {
	Connection
	ownedAt, requestedAt time.Time
}

// RecordRequest notes a request for a segment of the given duration, after which remaining is left of the video.
func (c *ExitCounter) RecordRequest(streamID uint64, connection Connection, duration, remaining time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams == nil {
		c.streams, c.owners = map[uint64]*watchedStream{}, map[Connection]*watchedStream{}
	}
	stream, used := c.streams[streamID], ownedConnection{connection, now, now}
	if previous := c.owners[connection]; previous != nil {
		index := slices.IndexFunc(previous.connections, func(owned ownedConnection) bool { return owned.Connection == connection })
		if previous == stream {
			used.ownedAt = previous.connections[index].ownedAt
		}
		c.releaseConnections(previous, index, index+1)
	}
	if stream == nil {
		if len(c.streams) == maxWatchedStreams {
			return
		}
		stream = &watchedStream{}
		c.streams[streamID] = stream
	}
	for index, owned := range slices.Backward(stream.connections) {
		if owned.IsClosed() || index == 0 && len(stream.connections) == maxStreamConnections { // A close before a request is no exit.
			c.releaseConnections(stream, index, index+1)
		}
	}
	stream.connections, c.owners[connection] = append(stream.connections, used), stream
	stream.requestedAt, stream.segmentDuration, stream.hasClosed = now, duration, false
	if remaining < 2*video.SegmentDuration { // The end of a video is no departure.
		c.releaseConnections(stream, 0, len(stream.connections))
	}
}

func (c *ExitCounter) releaseConnections(stream *watchedStream, firstIndex, endIndex int) {
	for _, owned := range stream.connections[firstIndex:endIndex] {
		delete(c.owners, owned.Connection)
	}
	stream.connections = slices.Delete(stream.connections, firstIndex, endIndex)
}

// hasClosedPromptly reports whether all connections are closed, and one of the player's own before its next request was due.
func (s *watchedStream) hasClosedPromptly(now time.Time) (isPrompt bool) {
	for _, owned := range s.connections {
		if !owned.IsClosed() {
			return false
		}
		isOwn := owned.requestedAt.Sub(owned.ownedAt) >= minOwnSpan
		isPrompt = isPrompt || isOwn && now.Sub(owned.requestedAt) <= min(s.segmentDuration+closeMargin, maxCloseDelay)
	}
	return isPrompt
}

// TakeCount returns the number of exits since its previous call, which should be a second ago.
func (c *ExitCounter) TakeCount(now time.Time) (exitCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, stream := range c.streams {
		stream.hasClosed = stream.hasClosed || stream.hasClosedPromptly(now)
		if now.Sub(stream.requestedAt) > exitDelay {
			if stream.hasClosed {
				exitCount++
			}
			c.releaseConnections(stream, 0, len(stream.connections))
			delete(c.streams, id)
		}
	}
	return exitCount
}
