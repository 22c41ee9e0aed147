package deadline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/cmcd"
)

// segmentRequest is a request for a 4 s segment, and its expected slack. Times are in seconds.
type segmentRequest struct {
	at, start, expectedSlack float64
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func getTime(at float64) time.Time { return time.Unix(1000, 0).Add(convertSeconds(at)) }

func advanceStream(state *Stream, at, start float64, report cmcd.Data) Timing {
	return state.Advance(Request{Start: convertSeconds(start), Duration: 4 * time.Second, Report: report}, getTime(at))
}

func computeSlack(state *Stream, at, start float64, report cmcd.Data) float64 {
	return advanceStream(state, at, start, report).PlayedAt.Sub(getTime(at)).Seconds()
}

func TestInferredDeadlines(t *testing.T) {
	burst := []segmentRequest{{0, 0, 0.5}, {0, 4, 4.5}, {0, 8, 8.5}, {0, 12, 12.5}, {0, 16, 16.5}}
	for name, requests := range map[string][]segmentRequest{
		"paced":                               append(burst, segmentRequest{4, 20, 16.5}, segmentRequest{8, 24, 16.5}),
		"seek to the next segment":            append(burst, []segmentRequest{{4, 20, 16.5}, {8, 24, 16.5}, {10, 28, 0.5}, {10, 32, 4.5}}...),
		"unnoticed seek to the next segment":  append(burst, []segmentRequest{{4, 20, 16.5}, {8, 24, 16.5}, {11.8, 28, 16.7}, {12, 32, 16.5}, {12, 36, 16.5}}...),
		"irregular pace":                      append(burst, []segmentRequest{{4, 20, 16.5}, {9, 24, 15.5}, {12, 28, 16.5}, {15, 32, 17.5}}...),
		"retry after a timeout":               append(burst, segmentRequest{11, 16, 5.5}),
		"resume":                              {{0, 400, 0.5}, {0, 404, 4.5}},
		"far seek":                            append(burst, segmentRequest{1, 400, 0.5}, segmentRequest{1, 404, 4.5}),
		"seek just past the buffer":           append(burst, segmentRequest{1, 28, 0.5}, segmentRequest{1, 32, 4.5}),
		"seek into the buffer":                append(burst, segmentRequest{1, 12, 0.5}, segmentRequest{1, 16, 4.5}),
		"seek to the start":                   append(burst, segmentRequest{10, 0, 0.5}),
		"playback paused for 25 s":            append(burst, segmentRequest{25, 20, 3}, segmentRequest{29, 24, 3}),
		"moved from another gateway":          {{0, 400, 0.5}, {4, 404, 3}, {8, 408, 3}},
		"audio behind video":                  append(burst, segmentRequest{0.1, 0, 0.4}, segmentRequest{0.1, 4, 4.4}, segmentRequest{1, 20, 19.5}),
		"audio on other boundaries":           {{0, 100, 0.5}, {0, 99, 0}, {0, 104, 5}, {0, 103, 4}},
		"every third request":                 {{0, 0, 0.5}, {0, 12, 12.5}, {0, 24, 24.5}, {0, 36, 36.5}, {12, 48, 36.5}, {13, 400, 0.5}},
		"every twentieth request":             append(burst, []segmentRequest{{80, 96, 16.5}, {160, 176, 16.5}, {161, 196, 0.5}}...),
		"seek into the buffer among gateways": append(burst, []segmentRequest{{12, 28, 16.5}, {13, 16, 0.5}}...),
		"parallel out of order":               {{0, 0, 0.5}, {0, 8, 8.5}, {0, 16, 16.5}, {0, 12, 12.5}, {0, 24, 24.5}, {0, 20, 20.5}},
	} {
		var state Stream
		for index, request := range requests {
			require.InDelta(t, request.expectedSlack, computeSlack(&state, request.at, request.start, cmcd.Data{}), 1e-6, "%s: request %d", name, index)
		}
	}
}

func TestReportedDeadlinesOverrideInference(t *testing.T) {
	var state Stream
	require.InDelta(t, 20.0, computeSlack(&state, 0, 400, cmcd.Data{HasDeadline: true, Deadline: 20 * time.Second}), 1e-6)
	require.InDelta(t, 24.0, computeSlack(&state, 0, 404, cmcd.Data{}), 1e-6)
	require.InDelta(t, 0.5, computeSlack(&state, 0, 408, cmcd.Data{Startup: true}), 1e-6)
	require.InDelta(t, 3600.0, computeSlack(&state, 0, 412, cmcd.Data{HasDeadline: true, Deadline: time.Hour}), 1e-6)
}

func TestRequestsBeyondOneViewersRateAreLast(t *testing.T) {
	for name, test := range map[string]struct {
		stride, expectedCount int
		report                cmcd.Data
	}{
		"in random order":    {stride: 1000, expectedCount: 61},
		"with false reports": {stride: 4, expectedCount: 80, report: cmcd.Data{Startup: true}},
		"from many clients":  {stride: 40, expectedCount: 61, report: cmcd.Data{HasDeadline: true, Deadline: time.Minute}},
	} {
		var state Stream
		grantedCount := 0
		for index := range 1000 {
			if timing := advanceStream(&state, float64(index)/100, float64(index*test.stride), test.report); timing.IsExcess {
				require.Equal(t, excessSlack, timing.Deadline.Sub(getTime(float64(index)/100)), name)
			} else {
				grantedCount++
			}
		}
		require.InDelta(t, test.expectedCount, grantedCount, 1, name)
	}
	var scrubbing Stream
	for index := range 200 {
		require.InDelta(t, 0.5, computeSlack(&scrubbing, float64(index)/2, float64(index*1000), cmcd.Data{}), 1e-6)
	}
}

func TestLongBufferIsNoExcess(t *testing.T) {
	var state Stream
	var timing Timing
	for index := range 200 {
		timing = state.Advance(Request{Start: time.Duration(index) * 4 * time.Second, Duration: 4 * time.Second}, getTime(0))
	}
	require.InDelta(t, 26, timing.Deadline.Sub(getTime(0)).Seconds(), 0.1)
	require.Equal(t, getTime(1.5), advanceStream(&state, 1, 2000, cmcd.Data{}).Deadline)
}

func TestDownloadThroughPlaybackIsExcess(t *testing.T) {
	var state Stream
	grantedCount := 0
	for index := range 1000 {
		if !advanceStream(&state, 0, float64(4*index), cmcd.Data{}).IsExcess {
			grantedCount++
		}
	}
	require.InDelta(t, (maxPlayerBuffer+maxBurst-sufficientSlack).Seconds()/4, grantedCount, 1)
}

func TestStartupIsNotTimedByLaterCacheMiss(t *testing.T) {
	require.Equal(t, getTime(0), advanceStream(&Stream{startedAt: getTime(0)}, 0.1, 0, cmcd.Data{}).StartedAt)
	require.Zero(t, advanceStream(&Stream{startedAt: getTime(0)}, 16, 40, cmcd.Data{}).StartedAt)
}

func TestSecondTrackOfOneRenditionIsRepeated(t *testing.T) {
	var state Stream
	for index := range 20 {
		timing := advanceStream(&state, float64(index), float64(index/2*4), cmcd.Data{})
		require.Equal(t, index%2 == 1, timing.IsRepeated)
		require.Equal(t, index == 0, timing.IsUrgent)
	}
}
