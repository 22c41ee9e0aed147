package gateway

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

func computeSlack(state *streamState, at, start float64, report cmcd.Data) float64 {
	now := time.Unix(1000, 0).Add(convertSeconds(at))
	return state.advance(convertSeconds(start), 4*time.Second, report, now).deadline.Sub(now).Seconds()
}

func TestInferredDeadlines(t *testing.T) {
	burst := []segmentRequest{{0, 0, 0.5}, {0, 4, 4.5}, {0, 8, 8.5}, {0, 12, 12.5}, {0, 16, 16.5}}
	for name, requests := range map[string][]segmentRequest{
		"paced":                              append(burst, segmentRequest{4, 20, 16.5}, segmentRequest{8, 24, 16.5}),
		"seek to the next segment":           append(burst, []segmentRequest{{4, 20, 16.5}, {8, 24, 16.5}, {10, 28, 0.5}, {10, 32, 4.5}}...),
		"unnoticed seek to the next segment": append(burst, []segmentRequest{{4, 20, 16.5}, {8, 24, 16.5}, {11.8, 28, 16.7}, {12, 32, 16.5}, {12, 36, 16.5}}...),
		"irregular pace":                     append(burst, []segmentRequest{{4, 20, 16.5}, {9, 24, 15.5}, {12, 28, 16.5}, {15, 32, 17.5}}...),
		"resume":                             {{0, 400, 0.5}, {0, 404, 4.5}},
		"far seek":                           append(burst, segmentRequest{1, 400, 0.5}, segmentRequest{1, 404, 4.5}),
		"seek just past the buffer":          append(burst, segmentRequest{1, 28, 0.5}, segmentRequest{1, 32, 4.5}),
		"seek into the buffer":               append(burst, segmentRequest{1, 12, 0.5}, segmentRequest{1, 16, 4.5}),
		"seek to the start":                  append(burst, segmentRequest{10, 0, 0.5}),
		"playback paused for 25 s":           append(burst, segmentRequest{25, 20, 3}, segmentRequest{29, 24, 3}),
		"moved from another gateway":         {{0, 400, 0.5}, {4, 404, 3}, {8, 408, 3}},
		"audio behind video":                 append(burst, segmentRequest{0.1, 0, 0.4}, segmentRequest{0.1, 4, 4.4}, segmentRequest{1, 20, 19.5}),
		"audio on other boundaries":          {{0, 100, 0.5}, {0, 99, 0}, {0, 104, 5}, {0, 103, 4}},
		"every third request":                {{0, 0, 0.5}, {0, 12, 0.5}, {0, 24, 12.5}, {0, 36, 24.5}, {12, 48, 24.5}, {13, 400, 0.5}},
		"parallel out of order":              {{0, 0, 0.5}, {0, 8, 0.5}, {0, 16, 8.5}, {0, 12, 4.5}, {0, 24, 16.5}, {0, 20, 12.5}},
	} {
		var state streamState
		for index, request := range requests {
			require.InDelta(t, request.expectedSlack, computeSlack(&state, request.at, request.start, cmcd.Data{}), 1e-6, "%s: request %d", name, index)
		}
	}
}

func TestReportedDeadlinesOverrideInference(t *testing.T) {
	var state streamState
	require.InDelta(t, 20.0, computeSlack(&state, 0, 400, cmcd.Data{HasDeadline: true, Deadline: 20 * time.Second}), 1e-6)
	require.InDelta(t, 24.0, computeSlack(&state, 0, 404, cmcd.Data{}), 1e-6)
	require.InDelta(t, 0.5, computeSlack(&state, 0, 408, cmcd.Data{Startup: true}), 1e-6)
	require.InDelta(t, 60.0, computeSlack(&state, 0, 412, cmcd.Data{HasDeadline: true, Deadline: time.Hour}), 1e-6)
}

func TestGreedyStreamsLoseTheirPriority(t *testing.T) {
	for name, test := range map[string]struct {
		stride int
		report cmcd.Data
	}{"in order": {stride: 4}, "in random order": {stride: 1000}, "with false reports": {stride: 4, report: cmcd.Data{Startup: true}}} {
		var state streamState
		var slack float64
		for index := range 200 {
			slack = computeSlack(&state, float64(index)/100, float64(index*test.stride), test.report)
		}
		require.InDelta(t, maxSlack.Seconds(), slack, 1e-6, name)
	}
	var scrubbing streamState
	for index := range 200 {
		require.InDelta(t, 0.5, computeSlack(&scrubbing, float64(index)/2, float64(index*1000), cmcd.Data{}), 1e-6)
	}
}

func TestQueueDeadlineCompressesOnlyLongBuffers(t *testing.T) {
	now := time.Unix(1000, 0)
	for slack, expected := range map[time.Duration]time.Duration{-time.Second: -time.Second, pacedSlack: pacedSlack, 56 * time.Second: 31 * time.Second} {
		require.Equal(t, expected, getQueueDeadline(now.Add(slack), now).Sub(now))
	}
}
