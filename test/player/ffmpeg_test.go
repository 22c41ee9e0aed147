package player

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hashedStream is one stream of ffmpeg's framemd5 output.
type hashedStream struct {
	isVideo bool
	hashes  []string
	seconds []float64 // presentation times
}

func hashStreams(t *testing.T, input, options string) []*hashedStream {
	t.Helper()
	var streams []*hashedStream
	var tickSeconds []float64
	for line := range strings.Lines(runFFmpeg(t, "", "-i", slices.Concat([]string{input}, strings.Fields(options+" -copyts -f framemd5 -"))...)) {
		var index int
		var numerator, denominator float64
		if _, err := fmt.Sscanf(line, "#tb %d: %f/%f", &index, &numerator, &denominator); err == nil {
			streams, tickSeconds = append(streams, &hashedStream{}), append(tickSeconds, numerator/denominator)
		} else if _, err := fmt.Sscanf(line, "#media_type %d: video", &index); err == nil {
			streams[index].isVideo = true
		} else if line[0] != '#' {
			fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
			index, _ = strconv.Atoi(fields[0])
			ticks, err := strconv.ParseFloat(fields[2], 64)
			require.NoError(t, err)
			streams[index].hashes = append(streams[index].hashes, fields[5])
			streams[index].seconds = append(streams[index].seconds, ticks*tickSeconds[index])
		}
	}
	return streams
}

// compareWithFFmpeg checks that the playlist has the source's packets at the source's times, and
// that its video decodes to the same frames. ffmpeg's exit status proves nothing: it skips
// segments that fail.
func compareWithFFmpeg(t *testing.T, f *fixture, source, playlistURL string) {
	t.Helper()
	// A remuxed file has one video rendition, which ffmpeg lists once for each variant.
	videoStreams := "-map 0:v:0?"
	if f.entry != "" {
		videoStreams = "-map 0:v"
	}
	allStreams := videoStreams + " -map 0:a?"
	expected, actual := hashStreams(t, source, cmp.Or(f.streams, allStreams)+" -c copy"), hashStreams(t, playlistURL, allStreams+" -c copy")
	if f.hasUnservedPackets { // ffmpeg ends all streams at the first missing packet.
		expected = slices.Concat(hashStreams(t, source, "-map 0:v -c copy"), hashStreams(t, source, "-map 0:a -c copy"))
	}
	require.NotEmpty(t, expected)
	require.Len(t, actual, len(expected), "stream count")
	var shifts []float64
	copyCount := 0
	for index, stream := range expected {
		require.NotEmpty(t, stream.hashes)
		if f.hasUnservedPackets {
			first := findSubsequence(stream.hashes, actual[index].hashes)
			require.GreaterOrEqual(t, first, 0, "stream %d: the playlist's packets are not among the source's", index)
			require.Greater(t, len(actual[index].hashes), len(stream.hashes)*3/4)
			require.InDelta(t, len(stream.hashes), first+len(actual[index].hashes), 1, "stream %d ends early", index)
			stream.hashes, stream.seconds = actual[index].hashes, stream.seconds[first:][:len(actual[index].hashes)]
		}
		if half := len(stream.seconds) / 2; f.isRepeated {
			for i, seconds := range stream.seconds[:half] {
				stream.seconds[half+i] = seconds + 10
			}
		}
		// ffmpeg drops the packets that an edit list excludes.
		first := findSubsequence(actual[index].hashes, stream.hashes)
		require.GreaterOrEqual(t, first, 0, "stream %d: the source's %d packets are not among the playlist's %d", index, len(stream.hashes), len(actual[index].hashes))
		expectedCount := len(stream.hashes)
		if !stream.isVideo {
			expectedCount += int(f.silenceSeconds * 48000 / 1024)
		} else if f.hasLateVideo {
			require.InDelta(t, actual[1].seconds[0], actual[0].seconds[0], 0.1, "start of the video")
			copyCount = first
			expectedCount += copyCount
		}
		if !f.hasTrimmedFrames {
			require.InDelta(t, expectedCount, len(actual[index].hashes), 3, "packet count of stream %d", index)
		}
		for i, seconds := range stream.seconds {
			// A transport stream stores one time for several audio frames. ffmpeg interpolates the
			// others, and in a playlist it starts to do so before it knows the frame duration.
			isInterpolated := strings.HasSuffix(f.name, "ts") && !stream.isVideo && i < 30
			// ffmpeg applies the timestamp of a packed audio segment to the frames still buffered from the previous one.
			isInterpolated = isInterpolated || (f.hasPackedAudio && index == len(expected)-1 && seconds > 3.5)
			if !isInterpolated {
				shifts = append(shifts, actual[index].seconds[first+i]-seconds)
			}
		}
	}
	require.InDelta(t, slices.Min(shifts), slices.Max(shifts), 0.003, "all presentation times must move equally")
	if f.silenceSeconds > 0 {
		const sampleRate, audioOptions = 8000, " -map 0:a -ac 1 -ar 8000 -f s8 -"
		samples, sourceSamples := runFFmpeg(t, "", "-xerror -i "+playlistURL+audioOptions), runFFmpeg(t, "", "-i", slices.Concat([]string{source}, strings.Fields(audioOptions))...)
		require.InDelta(t, f.silenceSeconds, float64(len(samples)-len(sourceSamples))/sampleRate, 0.15, "seconds of padding")
		if audibleCount := len(strings.Trim(sourceSamples, "\x00")); audibleCount == 0 {
			require.Equal(t, len(samples), strings.Count(samples, "\x00"), "silent samples of a silent source")
		} else {
			require.InDelta(t, expected[1].seconds[0], float64(len(samples)-len(strings.TrimLeft(samples, "\x00")))/sampleRate, 0.15, "seconds of leading silence")
			require.InDelta(t, audibleCount, len(strings.Trim(samples, "\x00")), 0.05*sampleRate, "samples between the leading and the trailing silence")
		}
	}
	if !expected[0].isVideo {
		return
	}
	// The limit keeps the decode of long samples short; all of their packets were compared above.
	decodeOptions := videoStreams + " -frames:v 1000 -vsync passthrough"
	expected, actual = hashStreams(t, source, decodeOptions), hashStreams(t, playlistURL, decodeOptions)
	for index, stream := range expected {
		require.NotEmpty(t, stream.hashes)
		if f.hasTrimmedFrames {
			require.Positive(t, findSubsequence(actual[index].hashes, stream.hashes))
		} else {
			require.Equal(t, slices.Concat(slices.Repeat(stream.hashes[:1], copyCount), stream.hashes), actual[index].hashes)
		}
	}
}

// findSubsequence returns the first index at which part occurs in whole, or -1.
func findSubsequence(whole, part []string) int {
	for first := 0; first+len(part) <= len(whole); first++ {
		if slices.Equal(whole[first:first+len(part)], part) {
			return first
		}
	}
	return -1
}
