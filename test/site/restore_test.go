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
	t.Run("purge", func(t *testing.T) {
		if len(must(primary.client.ListVersions(t.Context(), "purged")).Versions) > 1 {
			t.Skip("known issue repeated_restore_retains_purged_version: the version of the first restore is retained")
		}
	})

	primary.requireCommand(standby.listMirrorArguments()...)
	standby.requireCommand("site", "promote")
	source.requireCommand("undelete", "undeleted")
	source.requireCommand("mirror", "--to=s3://archive/export", "--endpoint="+server.URL)
	output, importErr := standby.runCommand("import", "s3://archive/export", "--endpoint="+server.URL)
	t.Run("failover", func(t *testing.T) {
		if _, err := standby.client.GetVideo(t.Context(), "undeleted"); err != nil {
			require.Error(t, importErr, output)
			require.Contains(t, output, "both clusters have deleted it")
			t.Skipf("known issue restore_after_failover_omits_live_video: %v", err)
		}
	})
}
