package viewer

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/adaptation"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const (
	// maxWait is the part of an admitted start or a seek that is delay; the rest is stall.
	maxWait = 10 * time.Second
	// prefillPeriod is the end of the preroll, in which residents without CMCD fetch their buffers.
	// They begin in its first half, so that they have finished when the channels are reduced.
	prefillPeriod = 12 * time.Second
	// rampPrefillCount limits that fetch during a ramp, where it has no extra channels.
	rampPrefillCount = 7
)

type viewer struct {
	*Audience
	client             *http.Client
	session            *workload.Session
	record             *report.Viewer
	tracks             []track // indexed like the renditions
	gatewayIndex       atomic.Uint32
	random             *rand.Rand // for the rung switches
	rung, requestCount int
	// intendedRung is what the screen and the link call for. Only adaptation makes rung lower.
	intendedRung int
	adaptation   *adaptation.Player // nil for a player that ignores slow responses
	// linkDelay is the time for which the latest segment still occupies the viewer's link.
	linkDelay time.Duration
}

func (v *viewer) watch(ctx context.Context) {
	begin := v.start
	if v.session.Resident {
		begin = v.resume
	}
	playStart, fetchedCount, playing := begin(ctx)
	for index, span := range v.session.Spans {
		if playing && index > 0 {
			seekTime := playStart + v.session.Spans[index-1].Watch
			playStart, playing = v.fetchFirstSegment(ctx, span, seekTime)
			v.record.RecordSeek(seekTime, computeDelay(seekTime, playStart, playing))
			fetchedCount = 1
		}
		if !playing {
			return
		}
		playStart, playing = v.playSpan(ctx, span, playStart, fetchedCount)
	}
}

func computeDelay(start, end time.Duration, completed bool) time.Duration {
	if !completed {
		return report.Never
	}
	return end - start
}

// start opens the stream and fetches the first segment. A viewer whose first attempt is refused
// or fails counts as late, even if a retry succeeds.
func (v *viewer) start(ctx context.Context) (playStart time.Duration, fetchedCount int, playing bool) {
	arrival := v.session.Arrival
	attemptTime := arrival
	for retryCount := 0; ; retryCount++ {
		admitted, retryAfter := v.openStream(ctx)
		if admitted {
			playStart, playing = v.fetchFirstSegment(ctx, v.session.Spans[0], attemptTime)
			v.record.RecordAdmittedStartup(attemptTime, computeDelay(attemptTime, playStart, playing))
		}
		if retryCount == 0 {
			v.record.RecordStartup(arrival, computeDelay(arrival, playStart, playing))
		}
		attemptTime = v.Clock.Now() + retryAfter
		if admitted || retryCount == v.Scenario.Behavior.Retries || !v.sleepUntil(ctx, attemptTime) {
			return playStart, 1, playing
		}
	}
}

// resume joins the run as a viewer who is already watching, with the buffer of the steady state.
func (v *viewer) resume(ctx context.Context) (playStart time.Duration, fetchedCount int, playing bool) {
	session, span := v.session, v.session.Spans[0]
	attemptTime := session.Arrival - v.Scenario.Preroll + rand.N(v.Scenario.Preroll/2)
	if v.Scenario.Ramp > 0 {
		attemptTime = session.Arrival
	}
	for admitted := false; !admitted; attemptTime = v.Clock.Now() + time.Second {
		if attemptTime > max(0, session.Arrival+maxWait) || !v.Clock.SleepUntil(ctx, attemptTime) {
			v.Recorder.RecordUnopenedResident()
			return 0, 0, false
		}
		admitted, _ = v.openStream(ctx)
	}
	fetchedCount = span.CountFetched(session.Video, v.session.ComputeBuffer(v.Scenario.ByteScale, v.rung), session.Elapsed)
	// The gateway can only infer the buffer of a player without CMCD from what it has delivered.
	halfPeriod := min(prefillPeriod, v.Scenario.Preroll) / 2
	if session.Player.NoCMCD && v.Clock.SleepUntil(ctx, session.Arrival-halfPeriod-rand.N(halfPeriod)) {
		index := scenario.CountSegments(session.Elapsed)
		if v.Scenario.Ramp > 0 {
			index = max(index, fetchedCount-rampPrefillCount)
		}
		for ; index < fetchedCount; index++ {
			v.fetchSegment(ctx, span.FirstSegment+index, 0)
		}
	}
	joinTime := max(session.Arrival, v.Clock.Now())
	return joinTime - session.Elapsed, fetchedCount, v.Clock.SleepUntil(ctx, joinTime)
}

// fetchFirstSegment completes a start or a seek that began at the given time.
func (v *viewer) fetchFirstSegment(ctx context.Context, span workload.Span, began time.Duration) (playStart time.Duration, playing bool) {
	requestTime := v.Clock.Now()
	playing = v.fetchSegment(ctx, span.FirstSegment, 0)
	now := v.Clock.Now()
	if playing {
		v.record.RecordSegment(now, now-requestTime, -1)
		v.recordBitrate(now, now+span.Watch)
	}
	if now > began+maxWait {
		v.record.RecordViewing(began+maxWait, now)
		v.record.RecordStall(began+maxWait, now, 0)
	}
	return now, playing
}

// recordBitrate records the latest segment of a ladder, which plays from start unless the span ends first.
func (v *viewer) recordBitrate(start, spanEnd time.Duration) {
	if bitrates := v.Scenario.Catalog.Bitrates; v.session.Video.IsLadder() && start < spanEnd {
		v.record.RecordBitrate(start, min(start+video.SegmentDuration, spanEnd), bitrates[v.rung].Mbps, bitrates[v.intendedRung].Mbps)
	}
}

// getSegmentBytes returns the size of the latest segment, whose index is given, in all its tracks.
func (v *viewer) getSegmentBytes(index int) int {
	if v.session.Video.IsLadder() || v.session.Player.SeparateAudio {
		return v.tracks[v.rung].rendition.GetSize(index) + v.tracks[len(v.tracks)-1].rendition.GetSize(index)
	}
	return v.tracks[0].rendition.GetSize(index)
}

// playSpan keeps the buffer full until the span has been watched. playStart is the time at which
// the span would have begun without stalls; the result is its value after this span's stalls.
func (v *viewer) playSpan(ctx context.Context, span workload.Span, playStart time.Duration, fetchedCount int) (time.Duration, bool) {
	viewingStart := v.Clock.Now()
	wasFull, isDrained := false, false
	for span.FirstSegment+fetchedCount < v.session.Video.SegmentCount {
		bufferEnd, spanEnd := playStart+time.Duration(fetchedCount)*video.SegmentDuration, playStart+span.Watch
		refillLevel := v.session.ComputeBuffer(v.Scenario.ByteScale, v.selectRung(bufferEnd-v.Clock.Now())) - video.SegmentDuration
		fullLevel := min(refillLevel, scenario.DefaultBuffer-video.SegmentDuration)
		wasFull = wasFull || bufferEnd-v.Clock.Now() >= fullLevel
		dueTime := max(bufferEnd-refillLevel, v.Clock.Now()+v.linkDelay)
		if len(span.Pauses) > 0 && playStart+span.Pauses[0].After <= min(dueTime, bufferEnd) {
			if !v.sleepUntil(ctx, playStart+span.Pauses[0].After) {
				break
			}
			v.record.RecordViewing(viewingStart, v.Clock.Now())
			playStart += span.Pauses[0].Duration
			if !v.sleepUntil(ctx, playStart+span.Pauses[0].After) {
				return playStart, false
			}
			viewingStart, span.Pauses = v.Clock.Now(), span.Pauses[1:]
			continue
		}
		if dueTime >= spanEnd || !v.sleepUntil(ctx, dueTime) {
			break
		}
		// A segment that will not be watched is abandoned when the viewer seeks or leaves.
		requestContext, cancel := ctx, func() {}
		if bufferEnd >= spanEnd {
			requestContext, cancel = context.WithDeadline(ctx, v.Clock.Origin.Add(spanEnd))
		}
		requestTime := v.Clock.Now()
		fetched := v.fetchSegment(requestContext, span.FirstSegment+fetchedCount, bufferEnd-requestTime)
		cancel()
		now := v.Clock.Now()
		if now > bufferEnd && bufferEnd < spanEnd {
			v.record.RecordStall(bufferEnd, now, bufferEnd-requestTime)
			playStart += now - bufferEnd
		}
		if !fetched {
			isDrained = ctx.Err() != nil && wasFull && bufferEnd-now < fullLevel*2/3
			break
		}
		deficit := time.Duration(-1)
		if wasFull {
			deficit = max(0, fullLevel-(bufferEnd-now))
		}
		v.record.RecordSegment(now, now-requestTime, deficit)
		v.recordBitrate(max(now, bufferEnd), playStart+span.Watch)
		if bufferEnd >= spanEnd {
			v.Recorder.RecordUnplayedBytes(now, v.getSegmentBytes(span.FirstSegment+fetchedCount))
		}
		fetchedCount++
	}
	playing := v.sleepUntil(ctx, playStart+span.Watch)
	v.record.RecordViewing(viewingStart, v.Clock.Now())
	if isDrained {
		v.record.RecordDrained()
	}
	return playStart, playing
}
