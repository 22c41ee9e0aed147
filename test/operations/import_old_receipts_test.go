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
	list[0].Endpoint, list[0].EntryURLs = "", nil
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
