package console_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
)

func (f *fixture) testReplacement(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"index.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":       {Data: []byte("G")}, "<b>poster.jpg": {Data: []byte("image")},
	}))
	archive, err := client.OpenArchive(directory)
	require.NoError(t, err)
	const name = "日本語.mp4"
	id := video.DeriveID("", name, false)
	original, err := f.client.UploadStream(t.Context(), id, io.NewSectionReader(archive, 0, archive.Size()), client.UploadOptions{})
	require.NoError(t, err)

	browser, path := f.openConsole(t, f.cluster.Gateways[0]), filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, media.GenerateDemo(), 0o600))
	browser.Do(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{path}), chromedp.Click(`//dialog//button[.="Replace"]`))
	browser.WaitForText("It replaced the version")
	browser.Do(chromedp.Click(chromedp.CSS(".upload a")), chromedp.Click(`//td//button[.="Roll back"]`), chromedp.Click(`//dialog//button[.="Roll back"]`))
	browser.WaitForText("<b>poster.jpg")
	browser.WaitForText("1 retained")
	browser.Do(chromedp.SendKeys(chromedp.CSS("textarea"), "*.jpg"), chromedp.Click(`//button[.="Save"]`))
	browser.WaitForText("Viewers can fetch 1 of 1")
	browser.Do(chromedp.Click(`//button[.="Purge all"]`), chromedp.Click(`//dialog//button[.="Purge all"]`))
	browser.WaitForText("Purged the retained versions")

	list, err := f.client.ListVersions(t.Context(), id)
	require.NoError(t, err)
	require.Len(t, list.Versions, 1)
	require.Equal(t, original.Version, list.Versions[0].Version)
	found, err := f.client.SearchVideos(t.Context(), "日本", "", 100)
	require.NoError(t, err)
	require.Len(t, found.Videos, 1, "the rollback must keep the source name of the console's upload")
	files, err := f.client.GetPublicFiles(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, []api.UnreferencedFile{{Path: "<b>poster.jpg", Size: 5, Public: true}}, files.Unreferenced)
	require.NoError(t, f.client.DeleteVideoIf(t.Context(), id, client.Precondition{IfVersion: original.Version}))
}
