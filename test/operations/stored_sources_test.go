package operations_test

import (
	"archive/tar"
	"bytes"
	"net/http"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestRestoreAcceptsASourceOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	source := slices.Concat(media.GenerateDemo(), []byte("\x00\x00\x00\x0cftypisom\x00\x00\x00\x08moov"))
	_, err := f.source.client.Upload(t.Context(), "joined", bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
	require.True(t, client.HasStatus(err, http.StatusUnsupportedMediaType), "%v", err)
	f.upload("joined", source, client.UploadOptions{Period: api.RestoringPeriod})
	_, err = f.source.client.SetPeriod(t.Context(), "joined", api.Period{})
	require.NoError(t, err)
	f.mirror("1 copied, 0 failed")
	f.run(f.target, 0, "0 failed", "import", "s3://archive/site")
	f.requireSameSettings("joined")
}

func TestEditKeepsTheSettingsOfASubdirectory(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(fstest.MapFS{
		"film/film.mp4": {Data: media.GenerateDemo()}, "film/signs.vtt": {Data: []byte("WEBVTT\n")},
		"film/" + media.SettingsPath: {Data: []byte(`{"version": 1, "tracks": [{"part": "signs.vtt", "label": "Exit signs"}]}`)},
	}))
	require.NoError(t, writer.Close())
	_, err := f.client.Upload(t.Context(), "film", bytes.NewReader(archive.Bytes()), int64(archive.Len()), client.UploadOptions{})
	require.NoError(t, err)
	for _, language := range []string{"de", "fr"} {
		f.requireSuccess(t, "tracks", "set", "film", "film/signs.vtt", "--language="+language)
		require.Contains(t, f.requireSuccess(t, "tracks", "list", "film"), "Exit signs")
	}
}
