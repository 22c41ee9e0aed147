package operations_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

const exportURL = "s3://archive/site"

func (f *exportFixture) getHides(cluster *fixture, id string) []api.HideEntry {
	stored, err := cluster.client.GetRestrictions(f.t.Context(), id)
	require.NoError(f.t, err)
	return stored.Hides
}

func (f *exportFixture) uploadPackage(id string) {
	f.upload(id, buildIrregularArchive(f.t), client.UploadOptions{EntryPath: "two.m3u8", PublicPatterns: []string{"*"}})
}

// removeField makes a record one of v0.8.0.
func (f *exportFixture) removeField(id, name string) {
	target, fields := f.endpoint+"/archive/site/records/"+id+".json", map[string]any{}
	require.NoError(f.t, json.Unmarshal(sendRequest(f.t, http.MethodGet, target, nil, nil).body, &fields))
	require.Contains(f.t, fields, name)
	delete(fields, name)
	encoded, err := json.Marshal(fields)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, sendRequest(f.t, http.MethodPut, target, nil, encoded).status)
}

func TestRestoreHasEveryTakedownOfTheExport(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	hiddenIDs := []string{"wildcards", "exception", "old-record", "expired", "never-exported"}
	for _, id := range hiddenIDs {
		f.uploadPackage(id)
		f.source.requireSuccess(t, "files", "hide", id, "--pattern=stills")
	}
	var wildcards api.Restrictions
	for index := range 150 {
		wildcards.Hides = append(wildcards.Hides, api.HideEntry{Pattern: fmt.Sprintf("absent%d/*.jpg", index)})
	}
	_, err := f.source.client.AddRestrictions(t.Context(), "wildcards", wildcards)
	require.NoError(t, err)
	f.source.requireSuccess(t, "files", "publish", "exception", "old-record", "--pattern=stills/secret.jpg")
	for index, id := range []string{"deleted", "purged", "replaced", "reimported"} {
		f.upload(id, generateClip(byte(index)), client.UploadOptions{})
	}
	f.source.requireSuccess(t, "delete", "never-exported")
	f.mirror("0 failed")
	f.source.requireSuccess(t, "delete", "expired", "never-exported")
	f.mirror("0 failed", "--retention=0s")
	require.Empty(t, f.listKeys("videos/expired/"))
	f.removeField("old-record", "hides")

	f.source.requireSuccess(t, "delete", "deleted")
	for index, id := range []string{"deleted", "purged", "replaced"} {
		f.upload(id, generateClip(byte(10+index)), client.UploadOptions{})
	}
	f.source.requireSuccess(t, "purge", "purged")
	f.refusedName.Store("/video.mp4")
	f.run(f.source, 1, "3 failed", "mirror", "--to="+exportURL)
	f.run(f.target, 1, "7 copied, 0 failed", "import", exportURL)
	require.Equal(t, "deleted: withdrawn\npurged: withdrawn\nreplaced: available\n", f.target.requireSuccess(t, "availability", "deleted", "purged", "replaced"))
	for _, id := range hiddenIDs {
		require.Equal(t, f.getHides(f.source, id), f.getHides(f.target, id), id)
	}
	f.requireSameSettings("wildcards", "exception", "old-record")

	f.target.requireSuccess(t, "delete", "reimported")
	f.run(f.target, 1, "copied\treimported", "import", exportURL, "--reimport")
	require.Equal(t, "reimported: withdrawn\n", f.target.requireSuccess(t, "availability", "reimported"))
}

func TestDelayedWriteOfAFormerExporterIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{})
	f.mirror("1 copied")
	f.upload("film", generateClip(2), client.UploadOptions{})
	content := generateClip(3)
	_, err := f.target.client.Upload(t.Context(), "film", bytes.NewReader(content), int64(len(content)), client.UploadOptions{})
	require.NoError(t, err)

	isWriting, mayWrite := make(chan struct{}), make(chan struct{})
	f.beforeRequest.Store(new(func(request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/film.json") {
			f.beforeRequest.Store(nil)
			close(isWriting)
			<-mayWrite
		}
	}))
	var formerExporter sync.WaitGroup
	formerExporter.Go(func() {
		result := f.source.runCommand(t, nil, "mirror", "--follow", "--to="+exportURL, "--endpoint="+f.endpoint)
		assert.Contains(t, result.stderr, "another cluster has taken over the export")
	})
	<-isWriting
	result := f.target.runCommand(t, nil, "mirror", "--take-over", "--to="+exportURL, "--endpoint="+f.endpoint)
	close(mayWrite)
	formerExporter.Wait()
	require.Zero(t, result.exitCode, result.stderr)

	f.run(f.target, 1, "film: a former owner", "mirror", "verify", "--to="+exportURL)
	f.run(f.target, 0, "1 copied", "mirror", "--to="+exportURL)
	f.run(f.target, 0, "1 verified", "mirror", "verify", "--to="+exportURL)
	f.run(f.target, 0, "1 unchanged", "import", exportURL)
}

func TestExpiryAbortsTheUploadsOfAKilledExport(t *testing.T) {
	t.Parallel()
	f := startExportFixture(t)
	f.upload("film", generateClip(1), client.UploadOptions{})
	f.mirror("1 copied")
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodPost, f.endpoint+"/archive/"+f.listKeys("videos/film/")[0]+"?uploads", nil, nil).status)
	f.source.requireSuccess(t, "delete", "film")
	f.mirror("1 deleted", "--retention=0s")
	require.NotContains(t, string(sendRequest(t, http.MethodGet, f.endpoint+"/archive?uploads", nil, nil).body), "video.mp4")
}
