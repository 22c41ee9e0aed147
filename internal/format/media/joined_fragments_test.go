package media

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

func TestDamagedFragmentHeaderIsRefused(t *testing.T) {
	offset := len(buildFragmentedMP4(2))
	for name, damage := range map[string]func(moof []byte){
		"header": func(moof []byte) { clear(moof[:8]) },
		"size":   func(moof []byte) { clear(moof[:4]) },
		"type":   func(moof []byte) { moof[5] = 'x' },
		"traf":   func(moof []byte) { clear(moof[24:32]) },
	} {
		source := buildFragmentedMP4(4)
		damage(source[offset:])
		_, err := openBytes(source)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
	_, err := openBytes(append(buildFragmentedMP4(4), make([]byte, 9000)...))
	require.NoError(t, err)
}

func TestJoinedRecordingsNeedEqualParameters(t *testing.T) {
	recording := buildFragmentedMP4(2)
	require.Equal(t, 2*storeBytes(t, recording).Duration(), storeBytes(t, bytes.Repeat(recording, 2)).Duration())
	_, err := openBytes(slices.Concat(recording, bytes.Replace(recording, aacConfig, []byte{0x11, 0x88}, 1)))
	require.ErrorIs(t, err, ErrUnsupported)
}

func TestRestartedTimestampsKeepTracksSynchronized(t *testing.T) {
	source, _ := buildMovieBox(0, newVideoTrack(0), newAudioTrack(0))
	for range 2 {
		for index, millis := range []uint32{6000, 4000} {
			fragment := mp4.AppendFragmentHeader(nil, 1, 0, []track.Sample{{Size: 1, Duration: millis, IsSync: true}})
			fragment[bytes.Index(fragment, []byte("tfhd"))+11] = byte(index + 1)
			source = append(append(source, fragment...), 'x')
		}
	}
	movie, err := mp4.Demux(track.NewReader(bytes.NewReader(source), int64(len(source))))
	require.NoError(t, err)
	require.EqualValues(t, 6000, movie.Tracks[1].Samples[0].Duration)
}

func TestConcatenatedRecordingWithoutFragmentsIsRefused(t *testing.T) {
	progressive, fragmented := buildMP4(newAudioTrack(5)), buildFragmentedMP4(2)
	for name, source := range map[string][]byte{
		"progressive":       slices.Concat(progressive, progressive),
		"mixed":             slices.Concat(fragmented, progressive),
		"between fragments": slices.Concat(fragmented, progressive, fragmented),
		"part":              buildArchive(map[string]string{"a.m4a": string(slices.Concat(progressive, progressive))}),
	} {
		_, err := openBytes(source)
		require.ErrorIs(t, err, ErrUnsupported, name)
		require.ErrorContains(t, err, "upload the recordings separately", name)
		require.Contains(t, strings.Join(openRestoredBytes(t, source).Warnings, "\n"), "further moov box", name)
	}
	staleMovie, _ := buildMovieBox(0, newAudioTrack(1))
	require.Contains(t, storeBytes(t, slices.Concat(progressive, staleMovie)).Warnings[0], "further moov box")
}
