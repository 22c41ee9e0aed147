package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
)

func TestDeadlineIsRelativeAndSaturates(t *testing.T) {
	sentAt, receivedAt := time.Unix(1000, 0), time.Unix(9000, 0)
	for remaining, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, -time.Second: -time.Second, 10 * time.Hour: (1<<31 - 1) * time.Microsecond,
	} {
		sent := requestFrame{kind: typeReadBlock, id: 1, read: Read{Deadline: sentAt.Add(remaining)}}
		received, err := parseRequestFrame(sent.appendTo(nil, sentAt), receivedAt)
		require.NoError(t, err)
		require.Equal(t, expected, received.read.Deadline.Sub(receivedAt))
	}
}

func FuzzRequestFrame(f *testing.F) {
	now := time.Unix(1000, 0)
	seed := requestFrame{kind: typeReadBlock, id: 3, read: Read{Key: video.CopyKey{Fragment: 4, ID: 9}, Offset: 5, Length: 6, Deadline: now, Background: true}}
	f.Add(seed.appendTo(nil, now))
	seed.isExtended, seed.read.Window = true, selection.Window{ReaderID: 7, UseCount: 2, FollowingLengths: []uint32{8, 9}}
	f.Add(seed.appendTo(nil, now))
	f.Fuzz(func(t *testing.T, input []byte) {
		input = append(input, make([]byte, 2048)...)
		frame, err := parseRequestFrame(input[:measureRequestFrame(input)], now)
		if err != nil {
			return
		}
		require.Less(t, int(frame.read.Key.Fragment), video.TotalFragments)
		require.LessOrEqual(t, frame.read.Length, MaxPayloadBytes)
		require.GreaterOrEqual(t, frame.read.Offset+int64(frame.read.Length), frame.read.Offset)
		again, err := parseRequestFrame(frame.appendTo(nil, now), now)
		require.NoError(t, err)
		require.Equal(t, frame, again)
	})
}

func FuzzResponseHeader(f *testing.F) {
	seed := responseHeader{id: 3, totalBytes: 9, chunkBytes: 4, feedback: selection.Feedback{QueueLength: 1, Channels: 2, ServiceTime: time.Second, Utilization: 1, ClientCount: 3, AreDisksStuck: true}}
	f.Add(seed.appendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		header, err := parseResponseHeader((*[responseHeaderSize]byte)(append(input, make([]byte, responseHeaderSize)...)))
		if err != nil {
			return
		}
		require.LessOrEqual(t, header.chunkBytes, min(header.totalBytes, maxChunkBytes))
		require.LessOrEqual(t, header.totalBytes, MaxPayloadBytes)
		again, err := parseResponseHeader((*[responseHeaderSize]byte)(header.appendTo(nil)))
		require.NoError(t, err)
		require.Equal(t, header, again)
	})
}

func FuzzReport(f *testing.F) {
	seed := selection.BlockReport{
		Location: selection.InMemory, HeldBlocks: 3, Wait: time.Second / 4, Backlog: time.Second, Positioning: time.Second / 64, SecondsPerByte: 0.5,
		WindowLimits: selection.WindowLimits{SizeFactor: 7000, LeaveProbability: 0.125},
	}
	require.Equal(f, seed, ParseReport(appendReport(nil, seed)))
	f.Add(appendReport(nil, seed))
	f.Fuzz(func(t *testing.T, input []byte) {
		run := selection.Run{Offsets: []int64{0, 100, 200, 300}}
		length := selection.PlanWindow([]selection.Candidate{{Report: ParseReport(input)}}, run)
		require.True(t, length >= 1 && length <= 3, "length %d", length)
	})
}
