package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
)

// downgradeReceipt removes the fields that v0.6.0 did not write.
func (f *importFixture) downgradeReceipt(id string) {
	list, err := checkpoint.Open(f.workDirectory, "").List(id)
	require.NoError(f.t, err)
	require.Len(f.t, list, 1)
	list[0].Endpoint, list[0].EntryURLs, list[0].MemberHashes = "", nil, nil
	require.NoError(f.t, checkpoint.Open(f.workDirectory, list[0].ClusterID).Put(id, list[0]))
}

func (f *fixture) testOldReceiptAllowsNoReplacement(t *testing.T) {
	bucket := f.startBucket(t, "old-", nil)
	bucket.putObject("library/intro.mp4", generateClip(0))
	bucket.runImport(0, "1 uploaded")
	bucket.downgradeReceipt("old-intro")
	bucket.putObject("library/intro.mp4", generateClip(1))
	bucket.runImport(1, "no record of its source", "--replace")
	bucket.requireClip("old-intro", 0)

	bucket.putObject("library/intro.mp4", generateClip(0))
	bucket.runImport(0, "1 already stored")
	bucket.putObject("library/intro.mp4", generateClip(2))
	bucket.runImport(0, "1 replaced", "--replace")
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
