package player

import (
	"bytes"
	"os/exec"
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
			var stream, errorOutput bytes.Buffer
			format, sampleCount := strings.Fields(name)[0], 0
			for layout := range byte(16) {
				header := []byte(template)
				if format == "ac3" {
					header[6] = layout>>1<<5 | layout&1<<[8]int{4, 4, 2, 2, 2, 0, 2, 0}[layout>>1]
				} else {
					header[4] |= layout
				}
				frame := track.ParseDolbyFrame(header)
				audio := &track.Track{Kind: track.Audio, Samples: []track.Sample{{Size: uint32(frame.Size)}}}
				audio.ConfigureFromAudioFrame(frame)
				silence, _ := audio.BuildSilence()
				require.Len(t, silence, frame.Size)
				silent := &track.Track{Kind: track.Audio}
				silent.ConfigureFromAudioFrame(track.ParseDolbyFrame(silence))
				require.Equal(t, audio.Config, silent.Config)
				stream.Write(bytes.Repeat(silence, 2))
				sampleCount += 2 * frame.SampleCount
			}
			command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields("-loglevel error -err_detect crccheck+bitstream+explode -f "+format+" -i - -ac 1 -f f32le -")...)
			command.Stdin, command.Stderr = &stream, &errorOutput
			output, err := command.Output()
			require.Empty(t, errorOutput.String())
			require.NoError(t, err)
			require.Equal(t, 4*sampleCount, len(output))
			require.Equal(t, len(output), bytes.Count(output, []byte{0})+bytes.Count(output, []byte{0x80}), "a sample is neither 0 nor -0")
		})
	}
}
