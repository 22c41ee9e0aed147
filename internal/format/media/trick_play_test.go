package media

import (
	"crypto/sha256"
	"fmt"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/trickplay"
)

// deriveResource gives the extraction no more than it asks for, of the source's first maxBytes.
func (s *storedVideo) deriveResource(t *testing.T, resourcePath string, maxBytes int) ([]byte, error) {
	require.True(t, trickplay.IsDerivedPath(s.Manifest, resourcePath), resourcePath)
	source, found := trickplay.ResolveSource(s.Manifest, resourcePath)
	require.True(t, found, resourcePath)
	content := s.readResource(source)
	return trickplay.Derive(s.Manifest, &source, func(minBytes int) ([]byte, error) { return content[:min(minBytes, maxBytes, len(content))], nil })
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
