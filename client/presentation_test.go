package client_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestPresentationAcceptsWhatTheGatewayAccepts(t *testing.T) {
	for name, test := range map[string]struct {
		original, replacement, expectedPath string
		expectedTrackCount                  int
	}{
		"default audio in the variant": {`,URI="stream/audio.m3u8"`, "", "v0", 1},
		"comment before a variant":     {"\nstream/video", "\n\n# comment\nstream/video", "v0", 2},
		"version 12":                   {"#EXTM3U\n", "#EXTM3U\n#EXT-X-VERSION:12\n", "v0", 2},
		"duration without a comma":     {"#EXTINF:4,", "#EXTINF:4", "v0", 2},
		"query":                        {"v0", "v%200?a=b", "v%200?a=b", 2},
	} {
		t.Run(name, func(t *testing.T) {
			presentation, err := client.LoadPresentation(t.Context(), "/play/clip", func(_ context.Context, path string) ([]byte, string, error) {
				return []byte(strings.ReplaceAll(playlists[path], test.original, test.replacement)), path, nil
			})
			require.NoError(t, err)
			require.Len(t, presentation.Tracks, test.expectedTrackCount)
			require.Equal(t, "/play/stream/"+test.expectedPath, presentation.Tracks[0].Segments[0].Path)
		})
	}
}
