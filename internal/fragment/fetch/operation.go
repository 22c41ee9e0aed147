package fetch

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	maxPendingAttempts = 48
	// maxCheckInterval is the longest time for which a read waits without probing its servers.
	maxCheckInterval = time.Second
	minCheckInterval = 10 * time.Millisecond
	// maxUrgentCheckDelay lets a start or a seek notice a paused node within 500 ms, even if it is hedged later.
	maxUrgentCheckDelay = 300 * time.Millisecond
	// A request that ends after minPlayerTimeout is probably repeated, so its windows stay queued.
	minPlayerTimeout = 4 * time.Second
	// pollInterval is how often a read that waits for unhealthy nodes looks for a newer placement.
	pollInterval = 100 * time.Millisecond
	// retryInterval separates requests for a copy whose node was busy or unreachable. It is also
	// the time that a failed node gets to answer.
	retryInterval = time.Second
	// suspicionTime covers a read's first requests and their replacements. It ends, because the
	// suspected copy may have recovered while the others hang.
	suspicionTime = 2 * stuckTimeout
)

// operation is one read in progress. It runs on the caller's goroutine, which in the usual case
// blocks once, with one timer. Operations are pooled with their attempts and scratch space.
type operation struct {
	reader           *Reader
	selector         selection.Selector
	group            *transport.Group
	timer            *time.Timer
	attempts         []*attempt
	completed        []*transport.Call
	copies           []video.Copy
	candidates       []selection.Candidate
	reportCalls      []transport.Call
	followingLengths []uint32
	decoderInput     [video.TotalFragments][]byte
	parameters
}

// parameters is the part of an operation that is reset for each read.
type parameters struct {
	placement    *video.Placement
	copyIndex    *selection.CopyIndex
	priority     Priority
	layout       *Layout // nil when reading a manifest
	sequence     Sequence
	window       knownWindow
	work         model.DiskWork
	objectIndex  int
	read         transport.Read
	readPriority selection.ReadPriority
	fragments    selection.FragmentSet // those that may be requested
	suspected    selection.FragmentSet // those that are a last resort for suspicionTime
	healthyOnly  bool                  // fail instead of trying suspected nodes

	output *buffer.Buffer // the object; nil when reading a manifest or a block
	// occupied is the positions in output that an attempt has had as its destination.
	occupied     selection.FragmentSet
	outputUnsafe bool

	startedAt, hedgeAt time.Time
	retried            selection.FragmentSet // those that have had their last try
}

// progress classifies the fragments of an operation.
type progress struct {
	received      selection.FragmentSet
	expected      selection.FragmentSet // received, or pending on a healthy node
	possible      selection.FragmentSet // received, or pending on any node
	retriable     selection.FragmentSet // failed transiently on some node
	congested     selection.FragmentSet // will be available when earlier responses have been taken
	pendingCount  int
	awaitsReplica bool
}

// countAwaitedCalls returns the fewest responses that could complete a read of count fragments.
func (p progress) countAwaitedCalls(count int) int {
	if p.awaitsReplica {
		return 1
	}
	return count - p.received.Count()
}

func newOperation(reader *Reader) *operation {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &operation{reader: reader, selector: reader.newSelector(), group: transport.NewGroup(), timer: timer}
}

func (r *Reader) startOperation(copyIndex *selection.CopyIndex, objectIndex int, read transport.Read, priority Priority) *operation {
	o, now := r.operations.Get().(*operation), time.Now()
	o.parameters = parameters{
		placement: copyIndex.Placement, copyIndex: copyIndex, objectIndex: objectIndex, read: read,
		fragments: selection.AllFragments, priority: priority, startedAt: now,
	}
	o.read.Background, o.read.Expedited, o.read.Download = priority.Background, priority.Expedited, priority.Download
	o.read.VideoIDLength, o.readPriority.IsBackground = uint8(len(o.placement.ID)), priority.Background
	if r.config.Policy.Deadlines && !priority.Deadline.IsZero() {
		o.read.Deadline = priority.Deadline
		o.readPriority.HasDeadline, o.readPriority.Slack = true, priority.Deadline.Sub(now)
	}
	return o
}

func (o *operation) finish() {
	o.recordDelay()
	o.timer.Stop()
	o.cancelPending()
	for _, attempt := range o.attempts {
		attempt.releaseBuffer()
	}
	if o.window.readerID != 0 {
		o.window.usedAt = time.Now()
		o.layout.windows.add(o.window)
	}
	o.output.Release()
	clear(o.decoderInput[:])
	o.attempts, o.parameters = o.attempts[:0], parameters{}
	o.reader.operations.Put(o)
}

func (o *operation) getProgress() (p progress) {
	for _, attempt := range o.attempts {
		switch fragments := selection.GetFragments(attempt.copy); attempt.state {
		case received:
			p.received |= fragments
		case failed:
			if attempt.Status == transport.StatusCongested {
				p.congested |= fragments
			} else if attempt.isTransient() {
				p.retriable |= fragments
			}
		case pending:
			p.pendingCount++
			p.possible |= fragments
			p.awaitsReplica = p.awaitsReplica || attempt.copy.IsReplica()
			if attempt.health == selection.Healthy {
				p.expected |= fragments
			}
		}
	}
	p.expected |= p.received
	p.possible |= p.received
	return p
}

// receiveFragments returns once count distinct fragments are received and no attempt is pending.
func (o *operation) receiveFragments(ctx context.Context, count int) error {
	if len(o.attempts) == 0 {
		o.requestPrimaries(ctx, count)
	}
	for {
		current := o.getProgress()
		if current.received.Count() >= count {
			o.keepWindow(count)
			o.cancelPending()
			return nil
		}
		if current.expected.Count() < count {
			current = o.requestReplacements(count)
			if current.expected.Count() < count && o.adoptNewerPlacement() {
				continue
			}
			if current.possible.Count() < count && (current.possible|current.congested).Count() >= count {
				if report := o.reader.config.OnCongestion; report != nil {
					report() // checkPending repeats the requests.
				}
			} else if current.possible.Count() < count && current.pendingCount < maxPendingAttempts {
				// One more try for each fragment covers a connection that broke before its node restarted,
				// or before a partition ended. Such connections fail at different times.
				if current.retriable&^o.retried != 0 {
					o.retried |= current.retriable
					o.forgetTransientFailures(time.Now())
					continue
				}
				return o.failUnavailable(current.possible, count)
			}
		}
		select {
		case <-o.group.NotifyAfter(current.countAwaitedCalls(count)):
			o.collectCompleted()
		case <-o.timer.C:
			o.collectCompleted()
			o.checkPending(count)
			o.recordDelay()
		case <-ctx.Done():
			if time.Since(o.startedAt) > minPlayerTimeout {
				o.keepWindow(count)
			}
			if current.expected.Count() < count {
				return fmt.Errorf("%w: %w", o.failUnavailable(current.expected, count), context.Cause(ctx))
			}
			return context.Cause(ctx)
		}
	}
}

// adoptNewerPlacement keeps the fragments received so far, which do not depend on their location.
func (o *operation) adoptNewerPlacement() bool {
	if o.priority.Source == nil {
		return false
	}
	o.timer.Reset(pollInterval)
	latest := o.priority.Source.PollPlacement()
	// A gateway without metadata adds the copies that it has located to the same generation.
	if cmp.Or(cmp.Compare(latest.Generation, o.placement.Generation), cmp.Compare(len(latest.Extras), len(o.placement.Extras))) <= 0 {
		return false
	}
	o.placement, o.copyIndex = latest, selection.NewCopyIndex(latest)
	return true
}

// ErrFragmentsLost is an ErrUnavailable that the return of no active node would end.
var ErrFragmentsLost = fmt.Errorf("%w", ErrUnavailable)

// countLostFragments counts the fragments of which every requested copy is missing, corrupt or on a node that has left.
func (o *operation) countLostFragments() int {
	var lost, other selection.FragmentSet
	for _, attempt := range o.attempts {
		switch {
		case attempt.copy.Fragment >= video.TotalFragments:
		case o.reader.hasLeft(attempt.copy.Node) || attempt.state == failed && !attempt.isTransient():
			lost |= 1 << attempt.copy.Fragment
		default:
			other |= 1 << attempt.copy.Fragment
		}
	}
	return (lost &^ other).Count()
}

func (o *operation) failUnavailable(available selection.FragmentSet, count int) error {
	if o.healthyOnly {
		return ErrUnavailable
	}
	o.reader.metrics.unavailable.Inc()
	cause := ErrUnavailable
	if o.countLostFragments() > video.TotalFragments-video.DataFragments {
		cause = ErrFragmentsLost
	}
	return fmt.Errorf("%w: at most %d of the required %d (%s)", cause, available.Count(), count, o.describeFailures())
}

// listCandidates describes those of o.copies that have not been requested.
func (o *operation) listCandidates(worstHealth selection.Health, now time.Time) []selection.Candidate {
	o.candidates = o.candidates[:0]
	for _, stored := range o.copies {
		if o.isRequested(stored) {
			continue
		}
		candidate := o.reader.describeCopy(o.placement.Version, stored, now)
		if o.suspected.Contains(stored.Fragment) && now.Sub(o.startedAt) < suspicionTime {
			candidate.Health = max(candidate.Health, selection.Suspected)
		}
		if candidate.Health <= worstHealth {
			o.candidates = append(o.candidates, candidate)
		}
	}
	return o.candidates
}

// selectCopies applies the policy to a sample of the healthy copies of fragments.
func (o *operation) selectCopies(fragments selection.FragmentSet, count int, now time.Time) []selection.Candidate {
	o.copies = o.copyIndex.AppendSample(o.copies[:0], o.objectIndex, fragments&o.fragments, o.selector.Random)
	return o.selector.SelectForPriority(o.listCandidates(selection.Healthy, now), count, o.readPriority)
}

func (o *operation) startAttempts(selected []selection.Candidate, readsWindow bool, counter prometheus.Counter, now time.Time) {
	for index := range selected {
		o.startAttempt(&selected[index], readsWindow, now)
	}
	counter.Add(float64(len(selected)))
}

func (o *operation) requestPrimaries(ctx context.Context, count int) {
	reader, now := o.reader, o.startedAt
	selected := o.selectWindowCopies(ctx, count)
	usesWindows := selected != nil
	if usesWindows {
		now = time.Now()
	} else {
		selected = o.selectCopies(selection.AllFragments, o.selector.GetInitialCount(count), now)
		o.recordDiskWork(selected)
	}
	o.startAttempts(selected, true, reader.metrics.primaries, now)
	hedgeCount, delay := 0, maxCheckInterval
	if !o.read.Background {
		reader.hedgerMutex.Lock()
		if usesWindows {
			reader.hedger.RecordWindowStart(o.work.Operations)
			delay = selection.GetWindowHedgeDelay(selected, o.getWindowBytes(selected), o.readPriority)
		} else {
			hedgeCount, delay = reader.hedger.RecordStart(o.readPriority, selected)
		}
		reader.hedgerMutex.Unlock()
		o.hedgeAt = now.Add(delay)
	}
	if hedgeCount > 0 && reader.config.Policy.Hedging {
		o.requestHedges(selection.ImmediateHedge, hedgeCount, now)
	}
	if o.readPriority.IsUrgent() {
		delay = min(delay, maxUrgentCheckDelay)
	}
	o.timer.Reset(min(delay, maxCheckInterval))
}

// requestReplacements makes up for failed and suspected attempts, outside the hedge budget. If
// the healthy copies do not suffice, it requests every other copy too.
func (o *operation) requestReplacements(count int) progress {
	current, now, counter := o.getProgress(), time.Now(), o.reader.metrics.replacements
	o.copies = o.copyIndex.AppendAll(o.copies[:0], o.objectIndex, o.fragments&^current.expected)
	o.startAttempts(o.selector.SelectForPriority(o.listCandidates(selection.Healthy, now), count-current.expected.Count(), o.readPriority), true, counter, now)
	if current = o.getProgress(); o.healthyOnly {
		current.possible = current.expected
	} else if current.expected.Count() < count {
		o.copies = o.appendReplicas(o.copyIndex.AppendAll(o.copies[:0], o.objectIndex, o.fragments&^current.expected))
		candidates := o.listCandidates(selection.Failed, now)
		for index := 0; index < len(candidates) && current.pendingCount < maxPendingAttempts; index++ {
			o.startAttempts(candidates[index:index+1], true, counter, now)
			current = o.getProgress()
		}
	}
	return current
}

func (o *operation) recordSuccess() {
	o.reader.metrics.objects.Inc()
	if o.read.Background {
		return
	}
	if o.readPriority.IsUrgent() {
		o.reader.metrics.urgentObjects.Inc()
	}
	latency := time.Since(o.startedAt)
	o.reader.hedgerMutex.Lock()
	defer o.reader.hedgerMutex.Unlock()
	o.reader.hedger.RecordLatency(o.readPriority, latency)
}
