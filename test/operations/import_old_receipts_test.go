package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/receipts"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// downgradeReceipt removes the fields that v0.6.0 did not write.
func (f *importFixture) downgradeReceipt(id string) {
	list, err := receipts.Open(f.workDirectory, "").List(id)
	require.NoError(f.t, err)
	require.Len(f.t, list, 1)
	list[0].Endpoint, list[0].EntryURLs, list[0].MemberHashes = "", nil, nil
	require.NoError(f.t, receipts.Open(f.workDirectory, list[0].ClusterID).Put(id, list[0]))
}

func TestOldReceiptAllowsOnlyTheStoredPlaylistToReplaceAVideo(t *testing.T) {
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	bucket := f.startBucket(t, "", nil)
	bucket.putEpisode("show", "ep1")
	bucket.runImport(0, "1 uploaded")
	bucket.downgradeReceipt("show")
	bucket.removeEpisode("show", "ep1")
	for _, name := range []string{"ep2", "prep1", "master"} {
		bucket.putEpisode("show", name)
		bucket.runImport(1, "may be another title", "--replace")
		bucket.removeEpisode("show", name)
	}

	bucket.putEpisode("show", "ep1")
	bucket.putObject("library/show/ep1.ts", []byte("corrected"))
	bucket.runImport(0, "1 replaced", "--replace")
}

func (f *fixture) testOldReceiptKeepsOtherEndpointsVideo(t *testing.T) {
	first, second := f.startBucket(t, "old-", nil), f.startBucket(t, "old-", nil)
	second.workDirectory = first.workDirectory
	first.putObject("library/intro.mp4", generateClip(0))
	second.putObject("library/intro.mp4", generateClip(1))
	first.runImport(0, "1 uploaded")
	first.downgradeReceipt("old-intro")
	second.runImport(1, "may come from another endpoint", "--replace")
	first.requireClip("old-intro", 0)

	first.runImport(0, "1 already stored")
	first.putObject("library/intro.mp4", generateClip(2))
	first.runImport(0, "1 replaced", "--replace")
}

func (f *fixture) testImportKeepsVideoWithoutReceipt(t *testing.T) {
	bucket := f.startBucket(t, "unknown-", nil)
	bucket.putEpisode("show", "ep1")
	bucket.putObject("library/edited.mp4", generateClip(0))
	bucket.putObject("library/film.mp4", generateClip(1))
	bucket.runImport(0, "3 uploaded")
	require.Zero(t, f.runCommand(t, generateClip(2), "upload", "--replace", "unknown-edited", "-").exitCode)

	bucket = f.startBucket(t, "unknown-", nil)
	bucket.putEpisode("show", "ep2")
	bucket.putObject("library/edited.mp4", generateClip(0))
	bucket.putObject("library/film.mov", generateClip(3))
	bucket.runImport(1, "0 uploaded, 0 already stored, 3 failed", "--replace")
	require.Contains(t, f.requireSuccess(t, "download", "unknown-show", "-"), "ep1.ts")
	bucket.requireClip("unknown-edited", 2)
	bucket.requireClip("unknown-film", 1)
	bucket.runImport(0, "3 replaced", "--replace", "--reimport")
}
