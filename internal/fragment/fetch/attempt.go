package fetch

import (
	"fmt"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

type attemptState uint8

const (
	pending attemptState = iota
	received
	failed    // the copy is not requested again
	forgotten // cancelled, or failed transiently a while ago; the copy may be requested again
)

// attempt is the request for one copy. While pending or received, it holds a reference to Buffer.
type attempt struct {
	transport.Call
	copy      video.Copy
	peer      *transport.Peer // nil if the node is not registered
	state     attemptState
	health    selection.Health // at the last check
	startedAt time.Time
	// keepsWindow lets the node finish its window after a cancellation.
	keepsWindow bool
	// isStuck means that the read no longer counts on it, although its node answers heartbeats.
	isStuck bool
}

func (o *operation) getFragmentSize() int { return o.read.Length - erasure.BlockHeaderSize }

// allocateAttempt returns an attempt of o.attempts that is not in use.
func (o *operation) allocateAttempt() *attempt {
	for _, attempt := range o.attempts {
		if attempt.state == forgotten {
			return attempt
		}
	}
	index := len(o.attempts)
	if index < cap(o.attempts) && o.attempts[:index+1][index] != nil {
		o.attempts = o.attempts[:index+1]
	} else {
		o.attempts = append(o.attempts, &attempt{Call: transport.Call{Tag: index}})
	}
	return o.attempts[index]
}

// describeRead returns o.read for one copy.
func (o *operation) describeRead(stored video.Copy) transport.Read {
	read := o.read
	read.Key = stored.Key(o.placement.Version)
	if len(read.FollowingLengths) > 0 { // The window may have been planned for a copy with a longer range.
		followingCount := stored.GetRangeEnd(o.objectIndex) - o.objectIndex - 1
		read.FollowingLengths = read.FollowingLengths[:min(len(read.FollowingLengths), max(0, followingCount))]
	}
	if stored.IsReplica() {
		o.layout.locateInReplica(&read, stored, o.objectIndex)
	} else if !stored.Range.IsWhole() {
		read.FirstOffset = o.layout.Offsets[stored.Range.First]
	}
	return read
}

// startAttempt requests a copy. A data fragment or a read replica is received at its position in the output.
func (o *operation) startAttempt(candidate *selection.Candidate, readsWindow bool, now time.Time) {
	stored, started := candidate.Copy, o.allocateAttempt()
	*started = attempt{
		Call: transport.Call{Read: o.describeRead(stored), Group: o.group, Tag: started.Tag},
		copy: stored, peer: o.reader.getPeer(stored.Node), health: candidate.Health, startedAt: now,
	}
	if !readsWindow {
		started.FollowingLengths = nil
	}
	if started.peer == nil {
		o.failAttempt(started, transport.StatusDisconnected)
		return
	}
	switch size := started.Length - erasure.BlockHeaderSize; {
	case o.read.Manifest:
	case stored.IsReplica() && o.occupied == 0:
		o.occupied = selection.AllFragments
		o.output.Retain()
		started.Buffer, started.Data = o.output, o.output.Bytes()
	case o.output != nil && stored.Fragment < video.DataFragments && !o.occupied.Contains(stored.Fragment):
		o.occupied.Add(stored.Fragment)
		o.output.Retain()
		started.Buffer, started.Data = o.output, o.output.Bytes()[int(stored.Fragment)*size:][:size]
	default:
		started.Buffer = buffer.Get(size)
		started.Data = started.Buffer.Bytes()
	}
	started.peer.Send(&started.Call, now)
}

func (o *operation) failAttempt(attempt *attempt, status transport.Status) {
	attempt.state, attempt.Status = failed, status
	attempt.releaseBuffer()
	if !attempt.isTransient() {
		o.reader.reportCopy(o.placement, attempt.copy, status)
	}
}

func (a *attempt) isTransient() bool {
	return a.Status != transport.StatusMissing && a.Status != transport.StatusCorrupt
}

func (a *attempt) releaseBuffer() {
	a.Buffer.Release()
	a.Buffer, a.Data = nil, nil
}

// collectCompleted updates the attempts that have a result.
func (o *operation) collectCompleted() {
	o.completed = o.group.TakeCompleted(o.completed[:0])
	for _, call := range o.completed {
		if attempt := o.attempts[call.Tag]; call.Status == transport.StatusOK {
			attempt.state = received
		} else {
			o.failAttempt(attempt, call.Status)
		}
	}
}

// cancelAttempt forgets a pending attempt, unless it turns out to have completed.
func (o *operation) cancelAttempt(attempt *attempt) {
	if attempt.peer.Cancel(&attempt.Call, attempt.keepsWindow) && attempt.Buffer == o.output {
		o.outputUnsafe = true
	}
	if o.collectCompleted(); attempt.state == pending {
		attempt.state = forgotten
		attempt.releaseBuffer()
		o.reader.metrics.cancellations.Inc()
	}
}

func (o *operation) cancelPending() {
	for _, attempt := range o.attempts {
		if attempt.state == pending {
			o.cancelAttempt(attempt)
		}
	}
}

// forgetTransientFailures allows another request for the copies that were last requested before
// the given time.
func (o *operation) forgetTransientFailures(before time.Time) {
	for _, attempt := range o.attempts {
		if attempt.state == failed && attempt.isTransient() && !attempt.startedAt.After(before) {
			attempt.state = forgotten
		}
	}
}

func (o *operation) isRequested(stored video.Copy) bool {
	for _, attempt := range o.attempts {
		if attempt.state != forgotten && attempt.copy == stored {
			return true
		}
	}
	return false
}

// describeFailures names the first few copies that failed or have not answered.
func (o *operation) describeFailures() string {
	var causes []string
	for _, attempt := range o.attempts {
		cause := "no answer"
		switch {
		case len(causes) == video.TotalFragments:
			continue
		case attempt.peer == nil:
			cause = "node is not registered"
		case attempt.state == failed && attempt.Status == transport.StatusDisconnected:
			cause = fmt.Sprint(attempt.peer.GetLastError())
		case attempt.state == failed:
			cause = attempt.Status.String()
		case attempt.state != pending || attempt.health == selection.Healthy:
			continue
		}
		causes = append(causes, fmt.Sprintf("fragment %d on node %d: %s", attempt.copy.Fragment, attempt.copy.Node, cause))
	}
	return strings.Join(causes, "; ")
}
