package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartsShareVideoWithDifferentPlaylists(t *testing.T) {
	longerAudio := newAudioTrack(20)
	longerAudio.sampleMillis++
	source := buildArchive(map[string]string{
		"film.en.mp4": string(buildMP4(newVideoTrack(20), newAudioTrack(20))),
		"film.de.mp4": string(buildMP4(newVideoTrack(20), longerAudio)),
	})
	storeBytes(t, source).requireSource(t, source)
}

func TestPackageWithUndefinedDurationIsRefused(t *testing.T) {
	// A TimestampScale of 0 times an infinite Duration, one cluster at position 20, and its cue.
	const header = "\x1a\x45\xdf\xa3\x80" + "\x18\x53\x80\x67\xff" + "\x15\x49\xa9\x66\x8c\x2a\xd7\xb1\x81\x00\x44\x89\x84\x7f\x80\x00\x00\xec\x81\x00" + "\x1f\x43\xb6\x75\x80"
	_, err := openBytes(buildArchive(map[string]string{
		"v.webm": header + "\x1c\x53\xbb\x6b\x8a\xbb\x88\xb3\x81\x00\xb7\x83\xf1\x81\x14",
		"a.mpd":  `<MPD><Period duration="PT4S"><AdaptationSet mimeType="video/webm"><Representation><BaseURL>v.webm</BaseURL><SegmentBase indexRange="35-49"/></Representation></AdaptationSet></Period></MPD>`,
	}))
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "end at NaN s")
}
