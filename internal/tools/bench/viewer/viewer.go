package viewer

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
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
)

type viewer struct {
	*Audience
	session      *workload.Session
	record       *report.Viewer
	segments     []client.Segment
	gatewayIndex atomic.Uint32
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
	for admitted := false; !admitted; attemptTime = v.Clock.Now() + time.Second {
		if attemptTime > max(0, session.Arrival+maxWait) || !v.Clock.SleepUntil(ctx, attemptTime) {
			v.Recorder.RecordUnopenedResident()
			return 0, 0, false
		}
		admitted, _ = v.openStream(ctx)
	}
	fetchedCount = span.CountFetched(session.Video, session.Player.Buffer, session.Elapsed)
	// The gateway can only infer the buffer of a player without CMCD from what it has delivered.
	halfPeriod := min(prefillPeriod, v.Scenario.Preroll) / 2
	if session.Player.NoCMCD && v.Clock.SleepUntil(ctx, session.Arrival-halfPeriod-rand.N(halfPeriod)) {
		for index := scenario.CountSegments(session.Elapsed); index < fetchedCount; index++ {
			v.fetchRendition(ctx, span.FirstSegment+index, 0, "v")
		}
	}
	joinTime := max(session.Arrival, v.Clock.Now())
	return joinTime - session.Elapsed, fetchedCount, v.Clock.SleepUntil(ctx, joinTime)
}

// openStream loads the playlists. retryAfter is set if the viewer was not admitted.
func (v *viewer) openStream(ctx context.Context) (admitted bool, retryAfter time.Duration) {
	presentation, err := client.LoadPresentation(ctx, v.PlaybackPaths[v.session.Video.ID], func(ctx context.Context, path string) ([]byte, string, error) {
		body, finalPath, err := v.fetchPlaylist(ctx, path, !admitted)
		admitted = admitted || err == nil
		return body, finalPath, err
	})
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		v.record.RecordRefusal(v.Clock.Now())
		return false, refusal.retryAfter
	}
	if err == nil && len(presentation.Tracks[0].Segments) != v.session.Video.SegmentCount {
		v.Recorder.RecordWrongSegment()
		err = errors.New("the media playlist has an incorrect number of segments")
	}
	if err != nil {
		v.recordError(ctx, err)
		return false, retryDelay
	}
	v.segments = presentation.Tracks[0].Segments
	return true, 0
}

// fetchFirstSegment completes a start or a seek that began at the given time.
func (v *viewer) fetchFirstSegment(ctx context.Context, span workload.Span, began time.Duration) (playStart time.Duration, playing bool) {
	requestTime := v.Clock.Now()
	playing = v.fetchSegment(ctx, span.FirstSegment, 0)
	now := v.Clock.Now()
	if playing {
		v.record.RecordSegment(now, now-requestTime, -1)
	}
	if now > began+maxWait {
		v.record.RecordViewing(began+maxWait, now)
		v.record.RecordStall(began+maxWait, now)
	}
	return now, playing
}

// playSpan keeps the buffer full until the span has been watched. playStart is the time at which
// the span would have begun without stalls; the result is its value after this span's stalls.
func (v *viewer) playSpan(ctx context.Context, span workload.Span, playStart time.Duration, fetchedCount int) (time.Duration, bool) {
	viewingStart := v.Clock.Now()
	refillLevel := v.session.Player.Buffer - video.SegmentDuration
	fullLevel := min(refillLevel, scenario.PacedBuffer-video.SegmentDuration)
	wasFull, isDrained := false, false
	for ; span.FirstSegment+fetchedCount < len(v.segments); fetchedCount++ {
		bufferEnd, spanEnd := playStart+time.Duration(fetchedCount)*video.SegmentDuration, playStart+span.Watch
		wasFull = wasFull || bufferEnd-v.Clock.Now() >= fullLevel
		if bufferEnd-refillLevel >= spanEnd || !v.sleepUntil(ctx, bufferEnd-refillLevel) {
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
			v.record.RecordStall(bufferEnd, now)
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
	}
	playing := v.sleepUntil(ctx, playStart+span.Watch)
	v.record.RecordViewing(viewingStart, v.Clock.Now())
	if isDrained {
		v.record.RecordDrained()
	}
	return playStart, playing
}
