package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestSkippedImportPublishesNoFileThatIsHiddenUnderItsOtherID(t *testing.T) {
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	bucket := f.startBucket(t, "", nil)
	for _, directory := range []string{"growing", "shrinking", "unhidden"} {
		bucket.putEpisode(directory, "ep1")
		bucket.putObject("library/"+directory+"/ep1.txt", []byte("notes"))
	}
	bucket.putEpisode("shrinking", "ep2")
	bucket.runImport(0, "4 uploaded", "--public=*")
	for _, id := range []string{"growing", "shrinking-ep1"} {
		f.requireSuccess(t, "files", "hide", id, "--pattern=ep1.txt")
	}
	bucket.putEpisode("growing", "ep2")
	bucket.putEpisode("unhidden", "ep2")
	bucket.removeEpisode("shrinking", "ep2")
	bucket.runImport(0, "5 uploaded")
	bucket.runImport(0, "5 already stored", "--public=*")
	for id, expected := range map[string]bool{"growing-ep1": false, "shrinking": false, "unhidden-ep1": true} {
		files, err := f.client.GetPublicFiles(t.Context(), id)
		require.NoError(t, err)
		require.Len(t, files.Unreferenced, 1, id)
		require.Equal(t, expected, files.Unreferenced[0].Public, id)
	}
}
