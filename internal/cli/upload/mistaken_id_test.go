package upload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
)

func TestIDThatNamesAnotherSourceIsRefused(t *testing.T) {
	files := map[string]string{"ep1/index.m3u8": oneSegmentPlaylist, "ep2/index.m3u8": oneSegmentPlaylist, "nested/hls/index.m3u8": oneSegmentPlaylist, "notes": "text", "ep1.mp4": "", "film.mp4": ""}
	archive, err := os.ReadFile(writeArchive(t, files))
	require.NoError(t, err)
	files["a.tar"], files["b.tar"], files["raw"] = string(archive), string(archive), string(media.GenerateDemo())
	t.Chdir(writeDirectory(t, files))
	for arguments, isExpected := range map[[2]string]bool{
		{"ep1", "ep2"}: true, {"nested", "ep2"}: true, {"ep1", "film.mp4"}: true, {"a.tar", "b.tar"}: true, {"raw", "film.mp4"}: true, {"ep1.mp4", "film.mp4"}: true,
		{"ep1", "ep1/"}: false, {"ep1", "ep1.mp4"}: false, {"nested", "nested/hls"}: false, {"nested", "film.mp4"}: false, {"notes", "film.mp4"}: false, {"absent", "ep2"}: false,
	} {
		info, err := os.Stat(arguments[1])
		require.NoError(t, err)
		require.Equal(t, isExpected, (&Command{IDOrPath: arguments[0], Path: arguments[1]}).isOtherSource(t.Context(), info), arguments)
	}
}
