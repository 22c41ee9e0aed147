package player

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestSilentDolbyFramesDecodeToSilence(t *testing.T) {
	t.Parallel()
	// Each header has the first channel mode. The test sets acmod and lfeon.
	for name, template := range map[string]string{
		"ac3 48 kHz": "\x0b\x77\xff\xff\x00\x40\x00\x00", "ac3 44.1 kHz": "\x0b\x77\xff\xff\x55\x40\x00\x00",
		"eac3 6 blocks": "\x0b\x77\x00\x27\x30\x80\x00\x00", "eac3 3 blocks": "\x0b\x77\x01\x7f\x20\x80\x00\x00", "eac3 1 block": "\x0b\x77\x01\x7f\x00\x80\x00\x00",
		"eac3 converted": "\x0b\x77\x81\x7f\x30\x80\x00\x00", "eac3 converted, 2 blocks": "\x0b\x77\x81\x7f\x10\x80\x00\x00",
	} {
		t.Run(name, func(t *testing.T) {
			var stream []byte
			format, sampleCount := strings.Fields(name)[0], 0
			for layout := range byte(16) {
				header := []byte(template)
				if format == "ac3" {
					header[6] = layout>>1<<5 | layout&1<<[8]int{4, 4, 2, 2, 2, 0, 2, 0}[layout>>1]
				} else {
					header[4] |= layout
				}
				frame := track.ParseDolbyFrame(header)
				silence, _ := buildDolbySilence(string(header))
				require.Len(t, silence, frame.Size)
				audio, silent := &track.Track{Kind: track.Audio}, &track.Track{Kind: track.Audio}
				audio.ConfigureFromAudioFrame(frame)
				silent.ConfigureFromAudioFrame(track.ParseDolbyFrame(silence))
				require.Equal(t, audio.Config, silent.Config)
				stream, sampleCount = append(stream, bytes.Repeat(silence, 2)...), sampleCount+2*frame.SampleCount
			}
			require.Equal(t, sampleCount, countSilentSamples(t, stream, format, "-ac 1"))
		})
	}
}

func TestSilentDolbySampleHasEverySubstream(t *testing.T) {
	t.Parallel()
	// Each dependent substream has compr, and a channel map that adds two rear channels to 5.1.
	const surround, rear = "\x0b\x77\x00\x3f\x3f\x87\xc0\x00", "\x0b\x77\x40\x3f\x34\x87\xe0\x10\x20\x00"
	const shortSurround, shortRear = "\x0b\x77\x00\x3f\x2f\x87\xc0\x00", "\x0b\x77\x40\x3f\x24\x87\xe0\x10\x20\x00"
	for name, test := range map[string]struct {
		headers      []string
		channelCount int
	}{
		"7.1":                {[]string{surround, rear}, 8},
		"7.1 with AC-3":      {[]string{"\x0b\x77\xff\xff\x1c\x30\xe1\x00", rear}, 8},
		"two frames":         {[]string{shortSurround, shortSurround}, 6},
		"two frames of 7.1":  {[]string{shortSurround, shortRear, shortSurround, shortRear}, 8},
		"frames of 32 bytes": {slices.Repeat([]string{"\x0b\x77\x00\x0f\x0f\x87\xc0\x00"}, 6), 6},
	} {
		silence, seconds := buildDolbySilence(test.headers...)
		require.InDelta(t, 0.032, seconds, 1e-9, name)
		require.Equal(t, 10*1536*test.channelCount, countSilentSamples(t, bytes.Repeat(silence, 10), "eac3", ""), name)
	}
}

// buildDolbySilence returns the silence for a track whose sample has a frame for each of headers.
func buildDolbySilence(headers ...string) (silence []byte, seconds float64) {
	var sample []byte
	for _, header := range headers {
		sample = slices.Concat(sample, []byte(header), make([]byte, track.ParseDolbyFrame([]byte(header)).Size-len(header)))
	}
	audio := &track.Track{Kind: track.Audio, Codec: "ec-3", Samples: []track.Sample{{Size: uint32(len(sample))}}}
	audio.ConfigureFromSamples(track.NewReader(bytes.NewReader(sample), int64(len(sample))))
	return audio.BuildSilence()
}

// countSilentSamples decodes stream strictly, and requires that every sample of every channel is silent.
func countSilentSamples(t *testing.T, stream []byte, format, outputOptions string) int {
	var errorOutput bytes.Buffer
	arguments := "-loglevel error -err_detect crccheck+bitstream+explode -f " + format + " -i - " + outputOptions + " -f f32le -"
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
	command.Stdin, command.Stderr = bytes.NewReader(stream), &errorOutput
	output, err := command.Output()
	require.Empty(t, errorOutput.String())
	require.NoError(t, err)
	require.Equal(t, len(output), bytes.Count(output, []byte{0})+bytes.Count(output, []byte{0x80}), "a sample is neither 0 nor -0")
	return len(output) / 4
}
