package staging

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"
)

// arrivals orders the PUTs in progress. ffmpeg does not wait for a response, so it has several of one playlist
// in progress, and still has some when it has exited.
type arrivals struct {
	mutex   sync.Mutex
	pending []*arrival
	// lastClusterTime is the highest clusterTime, unless the clock has stepped back by maxClockError.
	lastClusterTime position
}

// maxClockError is the accuracy of the cluster's time.
const maxClockError = time.Second

type arrival struct {
	path      string // bucket/key
	startedAt time.Time
	// clusterTime is startedAt by the cluster's clock, or 0 before getClusterTime.
	clusterTime   position
	isPutOfFFmpeg bool
	// connection is nil unless ffmpeg has sent the PUT.
	connection  *Connection
	isPipelined bool
	// sentAt is when ffmpeg may have finished sending a single file. checkView refuses that file, and is nil for other writes.
	sentAt    time.Time
	checkView viewCheck
	successor *arrival // a later PUT of the key that has been queued first
	isDone    chan struct{}
	err       error
}

func (a *arrivals) add(bucket, key string, isPutOfFFmpeg bool) *arrival {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	added := &arrival{path: bucket + "/" + key, isPutOfFFmpeg: isPutOfFFmpeg, startedAt: time.Now(), isDone: make(chan struct{})}
	a.pending = append(a.pending, added)
	return added
}

func (a *arrivals) remove(ended *arrival, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending, ended.err = slices.DeleteFunc(a.pending, func(other *arrival) bool { return other == ended }), err
	close(ended.isDone)
}

// getClusterTime increases in the order of the arrivals, although the cluster's clock is adjusted between the calls of convert.
func (a *arrivals) getClusterTime(own *arrival, convert func(time.Time) position) position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, next := range a.pending[:slices.Index(a.pending, own)+1] {
		if next.clusterTime != 0 {
			continue
		}
		next.clusterTime = convert(next.startedAt)
		if a.lastClusterTime-next.clusterTime < position(maxClockError) {
			next.clusterTime = max(next.clusterTime, a.lastClusterTime+1)
		}
		a.lastClusterTime = next.clusterTime
	}
	return own.clusterTime
}

// enqueueInOrder calls enqueue, unless a later PUT of the key has done so. The write then counts as overwritten by that one,
// and calls recordSkip once that is durable.
func (a *arrivals) enqueueInOrder(own *arrival, enqueue func() <-chan error, recordSkip func() error) error {
	a.mutex.Lock()
	if successor := own.successor; successor != nil {
		a.mutex.Unlock()
		if <-successor.isDone; successor.err != nil {
			return successor.err
		}
		return recordSkip()
	}
	for _, earlier := range a.pending[:slices.Index(a.pending, own)] {
		if earlier.path == own.path {
			earlier.successor = own
		}
	}
	result := enqueue()
	a.mutex.Unlock()
	return <-result
}

func (a *arrivals) hasPending(isMatch func(*arrival) bool) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.pending, isMatch)
}

// hasLaterPut reports whether a PUT of the same key that followed own is in progress.
func (a *arrivals) hasLaterPut(own *arrival) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.ContainsFunc(a.pending[slices.Index(a.pending, own)+1:], func(later *arrival) bool { return later.path == own.path })
}

// waitForPrefix returns once the PUTs under pathPrefix that are in progress now have ended.
func (a *arrivals) waitForPrefix(ctx context.Context, pathPrefix string) error {
	a.mutex.Lock()
	pending := slices.Clone(a.pending)
	a.mutex.Unlock()
	for _, other := range pending {
		if strings.HasPrefix(other.path, pathPrefix) {
			select {
			case <-other.isDone:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
