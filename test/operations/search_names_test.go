package operations_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func (f *fixture) testSearchFindsSourceNames(t *testing.T) {
	const prefix = "names-"
	directory := writeFiles(t, map[string][]byte{
		"Łódź nocą.mp4": generateClip(0), "Фильм d.mp4": generateClip(0), "tree/Zażółć to.mp4": generateClip(0),
		"東京の夜/0.ts": {1}, "東京の夜/index.m3u8": []byte(formatMediaPlaylist("", "0.ts")),
	})
	for name, resumableBytes := range map[string]string{"Łódź nocą.mp4": "1GB", "Фильм d.mp4": "1", "tree": "1GB", "東京の夜": "1GB"} {
		f.requireSuccess(t, "upload", "--prefix="+prefix, "--resumable-bytes="+resumableBytes, filepath.Join(directory, name))
	}
	bucket := f.startBucket(t, prefix, nil)
	bucket.putObject("library/Города/Москва зимой.mp4", generateClip(0))
	bucket.runImport(0, "1 uploaded")
	// A version from standard input inherits the name.
	require.Zero(t, f.runCommand(t, generateClip(1), "upload", "--replace", video.DeriveID(prefix, "Łódź nocą", true), "-").exitCode)
	for text, expectedName := range map[string]string{
		"Lodz": "Łódź nocą", "Łódź": "Łódź nocą", "фильм": "Фильм d", "Zazolc": "Zażółć to", "東京": "東京の夜", "Москва города": "Города/Москва зимой",
	} {
		result, err := f.client.SearchVideos(t.Context(), prefix+" "+text, "", 100)
		require.NoError(t, err)
		if assert.Len(t, result.Videos, 1, "text=%q", text) {
			assert.Equal(t, video.DeriveID(prefix, expectedName, true), result.Videos[0].ID)
		}
	}
}
