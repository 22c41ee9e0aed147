package media

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/format/trickplay"
)

// deriveResource gives the extraction no more than it asks for, of the source's first maxBytes.
func (s *storedVideo) deriveResource(t *testing.T, resourcePath string, maxBytes int) ([]byte, error) {
	require.True(t, trickplay.IsDerivedPath(s.Manifest, resourcePath), resourcePath)
	source, found := trickplay.ResolveSource(s.Manifest, resourcePath)
	source.Render(s.Manifest)
	require.True(t, found, resourcePath)
	content := s.readResource(source)
	return trickplay.Derive(s.Manifest, resourcePath, &source, func(minBytes int) ([]byte, error) { return content[:min(minBytes, maxBytes, len(content))], nil })
}

// Caches keep these URLs forever. If a digest changes although the stored segments have not, the paths must change too.
func TestTrickPlayBytesAreStable(t *testing.T) {
	movie := buildMP4(newVideoTrack(9), newAudioTrack(9))
	for expectedDigest, source := range map[string][]byte{
		"324e404aa298884d": movie,
		"9510b8ca7a9f267a": buildArchive(map[string]string{"a.mp4": string(movie), "en.vtt": "WEBVTT\n"}),
		"800464633cb555f9": buildTransportStream(0x1b, 0, 9),
	} {
		stored, digest := storeBytes(t, source), sha256.New()
		if stored.Format == manifest.FormatMPEGTS { // The generated SPS has no size.
			stored.Renditions[0].Width, stored.Renditions[0].Height = 64, 36
		}
		variants := trickplay.ListVariants(stored.Manifest)
		require.Len(t, variants, 1)
		playlistPath := trickplay.DerivePath(variants[0].Path)
		text, err := stored.deriveResource(t, playlistPath, len(source))
		require.NoError(t, err)
		digest.Write(text)
		playlist, err := hls.ParsePlaylist(playlistPath, string(text), 100)
		require.NoError(t, err)
		require.True(t, playlist.IsIFramesOnly)
		for _, reference := range playlist.References {
			if reference.Kind == hls.KindSegment {
				picture, err := stored.deriveResource(t, reference.Path, len(source))
				require.NoError(t, err)
				digest.Write(picture)
				_, err = stored.deriveResource(t, reference.Path, 100)
				require.Error(t, err, "a truncated segment")
			}
		}
		require.Equal(t, expectedDigest, fmt.Sprintf("%.8x", digest.Sum(nil)), stored.Format)
		_, found := trickplay.ResolveSource(stored.Manifest, path.Dir(playlistPath)+"/keyframe-init.mp4")
		require.False(t, found)
	}
}

func TestOnlyVideoTracksOfFilesAndTitlesHaveTrickPlay(t *testing.T) {
	for name, source := range map[string][]byte{"audio": buildMP4(newAudioTrack(9)), "package": buildArchive(listPackageFiles())} {
		require.Empty(t, trickplay.RenderTags(storeBytes(t, source).Manifest, ""), name)
	}
	movie := buildMP4(newVideoTrack(9), newAudioTrack(9))
	_, found := trickplay.ResolveSource(storeBytes(t, movie).Manifest, "1/keyframe-0.m4s")
	require.False(t, found)
	title := storeBytes(t, buildArchive(map[string]string{"a.mp4": string(movie), "keyframe-0.jpg": "p"}))
	require.False(t, trickplay.IsDerivedPath(title.Manifest, "keyframe-0.jpg"))
}

func TestPictureOfATransportStreamEndsWithItsFrame(t *testing.T) {
	const (
		delimiter, nextSlice = "\x00\x00\x00\x01\x09\xf0", "\x00\x00\x01\x41\x88next"
		frame                = delimiter + "\x00\x00\x01" + interlacedSPS + "\x00\x00\x01\x65\x88\x80frame"
		firstField           = delimiter + "\x00\x00\x01" + interlacedSPS + "\x00\x00\x01\x65\x88\x86top"
		secondField          = delimiter + "\x00\x00\x01\x41\x88\x86bottom"
	)
	for name, test := range map[string]struct{ payloads, expected []string }{
		"one packet":        {[]string{frame, delimiter + nextSlice}, []string{frame}},
		"last frame":        {[]string{frame}, []string{frame}},
		"split frame":       {[]string{frame, "rest", delimiter + nextSlice}, []string{frame, "rest"}},
		"split slices":      {[]string{frame, "\x00\x00\x01\x65\x08slice", nextSlice}, []string{frame, "\x00\x00\x01\x65\x08slice"}},
		"shared packet":     {[]string{frame, "rest" + nextSlice}, []string{frame, "rest" + strings.Repeat("\x00", len(nextSlice))}},
		"trailing boundary": {[]string{frame + delimiter, nextSlice}, []string{frame + strings.Repeat("\x00", len(delimiter))}},
		"fields":            {[]string{firstField, secondField, delimiter + nextSlice}, []string{firstField, secondField}},
	} {
		buildPackets := func(payloads []string) (packets []byte) {
			for index, payload := range payloads {
				packets = append(packets, buildVideoPacket(index, payload)...)
			}
			return packets
		}
		source := hls.Resource{Kind: hls.KindSegment}
		picture, err := trickplay.Derive(&manifest.Manifest{Format: manifest.FormatMPEGTS, Renditions: []manifest.Rendition{{Codecs: "avc1.64001e"}}}, "", &source,
			func(int) ([]byte, error) { return buildPackets(test.payloads), nil })
		require.NoError(t, err, name)
		assert.Equal(t, buildPackets(test.expected), picture, name)
	}
}

func TestIFrameBandwidthCoversSegmentsOfOneKeyframe(t *testing.T) {
	slides := newVideoTrack(0)
	slides.sampleCount, slides.sampleBytes, slides.sampleMillis, slides.gop = 3, 50_000, 4000, 1
	stored := storeBytes(t, buildMP4(slides))
	picture, err := stored.deriveResource(t, "0/keyframe-0.m4s", 1<<20)
	require.NoError(t, err)
	var bitrate int
	_, err = fmt.Sscanf(string(trickplay.RenderTags(stored.Manifest, "")), "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=%d", &bitrate)
	require.NoError(t, err)
	require.GreaterOrEqual(t, bitrate, 8*len(picture)/4)
}

func TestFinalPictureRepeatsTheLastKeyframeAtTheEnd(t *testing.T) {
	movie := buildMP4(newVideoTrack(9), newAudioTrack(9))
	for _, source := range [][]byte{movie, buildArchive(map[string]string{"a.mp4": string(movie)})} {
		stored := storeBytes(t, source)
		directory := path.Dir(trickplay.ListVariants(stored.Manifest)[0].Path)
		last, err := stored.deriveResource(t, directory+"/keyframe-2.m4s", len(source))
		require.NoError(t, err)
		final, err := stored.deriveResource(t, directory+"/keyframe-3.m4s", len(source))
		require.NoError(t, err)
		require.Equal(t, last[bytes.Index(last, []byte("mdat")):], final[bytes.Index(final, []byte("mdat")):])
		readStartSeconds := func(segment []byte) float64 {
			content := slices.Concat(stored.getResource(t, directory+"/init.mp4"), segment)
			parsed, err := mp4.Demux(track.NewReader(bytes.NewReader(content), int64(len(content))))
			require.NoError(t, err)
			return parsed.Tracks[0].ToSeconds(parsed.Tracks[0].StartTime)
		}
		require.InDelta(t, 1, readStartSeconds(final)-readStartSeconds(last), 0.001)
		for _, name := range []string{"keyframe-4.m4s", "keyframe-03.m4s", "keyframe-+3.m4s", "keyframe-3"} {
			_, found := trickplay.ResolveSource(stored.Manifest, directory+"/"+name)
			require.False(t, found, name)
		}
	}
}
