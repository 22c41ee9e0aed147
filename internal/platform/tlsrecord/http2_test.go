package tlsrecord

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrame(frameType, flags byte, payload []byte) []byte {
	header := []byte{0, 0, 0, frameType, flags, 0, 0, 0, 7}
	setPayloadSize(header, len(payload))
	return append(header, payload...)
}

func TestDataFramesAreDividedWhereverWritesEnd(t *testing.T) {
	const frameTypeHeaders = 1
	source := rand.NewChaCha8([32]byte{})
	random, payload := rand.New(source), make([]byte, 2*minFrameBytes+1)
	_, _ = source.Read(payload)
	unchanged := slices.Concat(encodeFrame(frameTypeData, flagEndStream, nil), encodeFrame(frameTypeHeaders, flagEndStream, payload), encodeFrame(frameTypeData, flagEndStream, payload[:minFrameBytes]))
	written := slices.Concat(unchanged, encodeFrame(frameTypeData, flagEndStream, payload), encodeFrame(frameTypeSettings, 1, nil))
	expected := slices.Concat(unchanged, encodeFrame(frameTypeData, 0, payload[:minFrameBytes]), encodeFrame(frameTypeData, 0, payload[minFrameBytes:2*minFrameBytes]),
		encodeFrame(frameTypeData, flagEndStream, payload[2*minFrameBytes:]), encodeFrame(frameTypeSettings, 1, nil))
	var connection http2Conn
	for round := range 200 {
		var sent []byte
		for unsent := written; len(unsent) > 0; {
			size := min(len(unsent), 1+random.IntN(1<<(round%20)))
			sent, unsent = append(sent, slices.Concat(connection.divideFrames(unsent[:size])...)...), unsent[size:]
		}
		require.True(t, bytes.Equal(expected, sent), "round %d", round)
	}
}

func TestGreetingAnnouncesLargeFrames(t *testing.T) {
	const other, large = "\x00\x04\x00\x60\x00\x00", "\x00\x05\x00\x00\xfc\x00"
	encodeGreeting := func(settings string) []byte {
		return append([]byte(http2Preface), encodeFrame(frameTypeSettings, 0, []byte(settings))...)
	}
	for settings, expected := range map[string]string{
		"": large, other: other + large, "\x00\x05\x00\x00\x40\x00" + other: large + other, "\x00\x05\x00\x10\x00\x00": large,
		"\x00\x05\x00\x00\x00\x01": "\x00\x05\x00\x00\x00\x01", "short": "short",
	} {
		source := bytes.NewReader(encodeGreeting(settings))
		greeting, err := readGreeting(source)
		require.NoError(t, err)
		rest, _ := io.ReadAll(source)
		require.Equal(t, encodeGreeting(expected), append(greeting, rest...))
	}
	_, err := readGreeting(bytes.NewReader(encodeGreeting(other)[:35]))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
