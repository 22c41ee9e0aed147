package simulator

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/shedding"
	"github.com/sovira/vodstore/internal/tools/bench/adaptation"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// The timeout and the retry delay of a segment are those of hls.js.
const requestTimeout, retryDelay, retryAfter = 10 * time.Second, time.Second, 3 * time.Second

// viewer plays one session. It requests one segment at a time.
type viewer struct {
	*simulation
	session            *workload.Session
	record             *report.Viewer
	windows            []knownWindow // by rendition
	owner              *gateway
	stream             deadline.Stream // the state that owner holds
	requests           []*request
	requestedAt        time.Duration
	rung, requestCount int
	// intendedRung is what the screen and the link call for. Only adaptation makes rung lower.
	intendedRung int
	adaptation   *adaptation.Player // nil for a player that ignores slow responses
	// linkDelay is the time for which the latest segment still occupies the viewer's link.
	linkDelay time.Duration
	// pauseCount is the number of the span's pauses that have begun.
	pauseCount int
	// spanIndex also invalidates the timers of earlier spans.
	spanIndex, fetchedCount int
	// playStart is when the span would have begun without stalls, and viewingStart when it did.
	playStart, viewingStart time.Duration
	// onFirstSegment is set during a start or a seek.
	onFirstSegment     func()
	isPlaying, wasFull bool
}

func (s *simulation) addViewer(session *workload.Session) *viewer {
	v := &viewer{
		simulation: s, session: session, record: s.recorder.NewViewer(session.Premiere),
		rung: session.Rung, intendedRung: session.Rung, adaptation: adaptation.NewPlayer(session), linkDelay: session.TransferTime,
		windows: slices.Repeat([]knownWindow{{readerID: s.random.Uint32() | 1}}, len(session.Video.Renditions)),
	}
	if session.Resident {
		s.schedule(session.Arrival, v.resume)
	} else {
		s.schedule(session.Arrival, func() { v.start(0) })
	}
	return v
}

// selectGateway returns the stream's owner, to which any other gateway would forward its requests.
func (v *viewer) selectGateway() *gateway {
	for v.owner == nil || v.owner.isDown {
		v.owner, v.stream = v.gateways[v.random.IntN(len(v.gateways))], deadline.Stream{}
	}
	return v.owner
}

func (v *viewer) start(retryCount int) {
	selected := v.selectGateway()
	attemptTime := v.now
	recordStartup := func(delay time.Duration) {
		if retryCount == 0 {
			v.record.RecordStartup(attemptTime, delay)
		}
	}
	selected.startStream(v.videos[v.session.Video.ID], func(admitted bool) {
		if admitted {
			v.stream.RecordStart(v.Now())
			v.onFirstSegment = func() {
				recordStartup(v.now - attemptTime)
				v.record.RecordAdmittedStartup(attemptTime, v.now-attemptTime)
			}
			v.requestSegment()
			return
		}
		v.owner = nil
		recordStartup(report.Never)
		v.record.RecordRefusal(v.now)
		if retryCount < v.scenario.Behavior.Retries {
			v.AfterFunc(retryAfter, func() { v.start(retryCount + 1) })
		}
	})
}

// resume joins as a viewer of the initial population, with a full buffer that no disk has read.
func (v *viewer) resume() {
	span := v.getSpan()
	v.fetchedCount = span.CountFetched(v.session.Video, v.getBuffer(), v.session.Elapsed)
	v.playStart, v.viewingStart, v.isPlaying = v.now-v.session.Elapsed, v.now, true
	v.selectGateway()
	v.stream.Advance(deadline.Request{
		Start: time.Duration(span.FirstSegment+v.fetchedCount-1) * video.SegmentDuration, Duration: video.SegmentDuration,
		Report: cmcd.Data{HasDeadline: true, Deadline: v.getBufferEnd() - video.SegmentDuration - v.now},
	}, v.Now())
	v.scheduleNextAction()
}

func (v *viewer) getSpan() workload.Span { return v.session.Spans[v.spanIndex] }

func (v *viewer) getBuffer() time.Duration {
	return v.session.ComputeBuffer(v.scenario.ByteScale, v.selectRung())
}

func (v *viewer) selectRung() int {
	if v.adaptation == nil {
		return v.intendedRung
	}
	return v.adaptation.SelectRung(v.intendedRung, v.rung, max(0, v.getBufferEnd()-v.now))
}

func (v *viewer) getBufferEnd() time.Duration {
	return v.playStart + time.Duration(v.fetchedCount)*video.SegmentDuration
}

// scheduleInSpan runs action at the given time, unless the span has ended by then.
func (v *viewer) scheduleInSpan(at time.Duration, action func()) {
	spanIndex := v.spanIndex
	v.schedule(at, func() {
		if v.spanIndex == spanIndex {
			action()
		}
	})
}

func (v *viewer) scheduleNextAction() {
	span := v.getSpan()
	requestAt := max(v.getBufferEnd()-v.getBuffer()+video.SegmentDuration, v.now+v.linkDelay)
	hasNextSegment := span.FirstSegment+v.fetchedCount < v.session.Video.SegmentCount
	if pauses := span.Pauses[v.pauseCount:]; len(pauses) > 0 {
		if pauseAt := v.playStart + pauses[0].After; pauseAt <= min(requestAt, v.getBufferEnd()) || !hasNextSegment {
			v.scheduleInSpan(max(pauseAt, v.now), func() { v.pausePlayback(pauses[0].Duration) })
			return
		}
	} else if spanEnd := v.playStart + span.Watch; v.getBufferEnd() >= spanEnd {
		v.scheduleInSpan(spanEnd, v.endSpan)
	}
	if hasNextSegment {
		v.scheduleInSpan(requestAt, v.requestSegment)
	}
}

func (v *viewer) pausePlayback(duration time.Duration) {
	v.record.RecordViewing(v.viewingStart, v.now)
	v.pauseCount, v.playStart, v.viewingStart = v.pauseCount+1, v.playStart+duration, v.now+duration
	v.scheduleInSpan(v.viewingStart, v.scheduleNextAction)
}

// requestSegment requests the next segment's video, and its audio if that is separate.
func (v *viewer) requestSegment() {
	source, renditions := v.session.Video, []int{0}
	if source.IsLadder() {
		v.intendedRung = v.session.SelectRung(v.scenario, v.random, v.intendedRung, v.requestCount, v.now)
		v.rung = v.selectRung()
		renditions, v.requestCount = []int{v.rung, len(source.Renditions) - 1}, v.requestCount+1
	}
	pendingCount := len(renditions)
	v.requests, v.requestedAt = nil, v.now
	for _, rendition := range renditions {
		v.requestObject(objectKey{v.videos[source.ID], rendition*source.SegmentCount + v.getSpan().FirstSegment + v.fetchedCount}, func() {
			if pendingCount--; pendingCount == 0 {
				v.receiveSegment(v.now - v.requestedAt)
			}
		})
	}
}

func (v *viewer) requestObject(key objectKey, onResponse func()) {
	requestedAt := v.now
	receive := func(signal shedding.Signal) {
		download := adaptation.Download{
			Rung: key.getRendition(), RequestedAt: requestedAt, HeaderAt: v.now, CompletedAt: max(v.now+time.Millisecond, requestedAt+signal.Hold), MaxBitrate: signal.MaxBitrate,
		}
		v.scheduleInSpan(download.CompletedAt, func() {
			if v.adaptation != nil && download.Rung == v.rung {
				v.linkDelay = v.adaptation.AddDownload(download)
			}
			onResponse()
		})
	}
	if v.sharedCache.lookUp(key) {
		receive(shedding.Signal{})
		return
	}
	v.sharedCache.insert(key) // A CDN collapses concurrent requests.
	selected := v.selectGateway()
	sent := &request{key: key, knownWindow: &v.windows[key.getRendition()], stream: &v.stream, streamID: uint64(v.windows[0].readerID), onResponse: receive}
	if v.requests = append(v.requests, sent); !v.session.Player.NoCMCD {
		sent.report = cmcd.Data{HasDeadline: true, Deadline: max(0, v.getBufferEnd()-v.now), Startup: !v.isPlaying}
	}
	selected.serveRequest(sent)
	v.scheduleInSpan(v.now+requestTimeout, func() {
		if !sent.hasEnded {
			sent.end()
			v.recorder.RecordError(v.now, "timeout")
			v.scheduleInSpan(v.now+retryDelay, func() { v.requestObject(key, onResponse) })
		}
	})
}

func (v *viewer) receiveSegment(latency time.Duration) {
	deficit, fullLevel := time.Duration(-1), min(v.getBuffer(), scenario.DefaultBuffer)-video.SegmentDuration
	if !v.isPlaying {
		v.onFirstSegment()
		v.playStart, v.viewingStart, v.isPlaying = v.now, v.now, true
	}
	v.recordStall()
	if v.wasFull = v.wasFull || v.getBufferEnd()-v.now+latency >= fullLevel; v.wasFull {
		deficit = max(0, fullLevel-(v.getBufferEnd()-v.now))
	}
	v.record.RecordSegment(v.now, latency, deficit)
	if start, end := v.getBufferEnd(), v.playStart+v.getSpan().Watch; v.session.Video.IsLadder() && start < end {
		bitrates := v.scenario.Catalog.Bitrates
		v.record.RecordBitrate(start, min(start+video.SegmentDuration, end), bitrates[v.rung].Mbps, bitrates[v.intendedRung].Mbps)
	}
	v.fetchedCount++
	v.scheduleNextAction()
}

func (v *viewer) recordStall() {
	if bufferEnd := v.getBufferEnd(); bufferEnd < v.now {
		v.record.RecordStall(bufferEnd, v.now, bufferEnd-v.requestedAt)
		v.playStart += v.now - bufferEnd
	}
}

func (v *viewer) stopPlayback() {
	if v.isPlaying && v.viewingStart <= v.now {
		v.recordStall()
		v.record.RecordViewing(v.viewingStart, v.now)
	}
	v.isPlaying, v.wasFull, v.fetchedCount, v.pauseCount = false, false, 0, 0
}

// endSpan seeks to the next span, or leaves.
func (v *viewer) endSpan() {
	v.stopPlayback()
	for _, abandoned := range v.requests {
		abandoned.end()
	}
	if v.spanIndex++; v.spanIndex < len(v.session.Spans) {
		seekTime := v.now
		v.onFirstSegment = func() { v.record.RecordSeek(seekTime, v.now-seekTime) }
		v.requestSegment()
	}
}
