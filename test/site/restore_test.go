package site_test

import (
	"bytes"
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestRepeatedRestoreAfterPurgeAndFailover(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{})
	source, backend := startSite(t, localcluster.Config{StorageNodes: 12}), s3mem.New()
	require.NoError(t, backend.CreateBucket("archive"))
	server := httptest.NewServer(gofakes3.New(backend).Server())
	t.Cleanup(server.Close)
	uploadVideo := func(id, content string) {
		must(source.client.Upload(t.Context(), id, bytes.NewReader([]byte(content)), int64(len(content)), client.UploadOptions{SegmentBytes: 1000}))
	}
	restoreExport := func(target *site) {
		source.requireCommand("mirror", "--to=s3://archive/export", "--endpoint="+server.URL)
		target.requireCommand("import", "s3://archive/export", "--replace", "--endpoint="+server.URL)
	}
	uploadVideo("purged", "first")
	uploadVideo("undeleted", "first")
	restoreExport(primary)
	uploadVideo("purged", "second")
	source.requireCommand("purge", "purged")
	source.requireCommand("delete", "undeleted")
	restoreExport(primary)
	require.Len(t, must(primary.client.ListVersions(t.Context(), "purged")).Versions, 1)

	primary.requireCommand(standby.listMirrorArguments()...)
	standby.requireCommand("site", "promote")
	source.requireCommand("undelete", "undeleted")
	restoreExport(standby)
	require.Nil(t, must(standby.client.GetVideo(t.Context(), "undeleted")).Availability)
}
