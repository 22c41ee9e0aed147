package s3_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// Each PUT follows another on its gateway at once, so it assumes that one's bucket.
func TestPutFollowsAChangeOfItsBucketOnAnotherGateway(t *testing.T) {
	h := startHarness(t, 12)
	put := func(name, key string) int {
		status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/"+name+"/"+key, h.Token, []byte("x"))
		return status
	}
	other, err := client.New(client.Config{Gateways: h.Gateways[1:], Token: h.Token})
	require.NoError(t, err)
	for _, isCreatedAgain := range []bool{false, true} {
		name := fmt.Sprint("created-again-", isCreatedAgain)
		_, err := other.PutBucket(t.Context(), name, api.BucketSettings{Rules: []string{"old/{id}/"}})
		require.NoError(t, err)
		require.Equal(t, http.StatusBadRequest, put(name, "new/a/1"))
		require.NoError(t, h.endpoints[1].RemoveBucket(t.Context(), name))
		if isCreatedAgain {
			_, err = other.PutBucket(t.Context(), name, api.BucketSettings{Rules: []string{"new/{id}/"}})
			require.NoError(t, err)
			require.Equal(t, http.StatusBadRequest, put(name, "old/a/1"))
			require.Equal(t, http.StatusOK, put(name, "new/a/1"))
			require.NoError(t, h.endpoints[1].RemoveObject(t.Context(), name, "new/a/1", minio.RemoveObjectOptions{}))
			require.NoError(t, h.endpoints[1].RemoveBucket(t.Context(), name))
			_, err = other.PutBucket(t.Context(), name, api.BucketSettings{})
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, put(name, "new/a/1"))
			_, err = h.endpoints[1].StatObject(t.Context(), name, "new/a/1", minio.StatObjectOptions{})
			require.NoError(t, err)
		} else {
			require.Equal(t, http.StatusNotFound, put(name, "old/a/1"))
		}
	}
}

func TestUnusedPreparedPackLeavesNoFile(t *testing.T) {
	h := startHarness(t, 12)
	objects := buildPackage("vod/a/", 30)
	for key, content := range objects {
		require.NoError(t, putObject(t, h.endpoints[0], key, content))
	}
	requireObjects(t, h.endpoints[1], "vod/a/", objects)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_ = filepath.WalkDir(filepath.Join(h.Directory, "data"), func(path string, entry fs.DirEntry, _ error) error {
			assert.False(t, filepath.Base(filepath.Dir(path)) == "copies" && strings.HasSuffix(entry.Name(), ".tmp"), path)
			return nil
		})
	}, waitTimeout, pollInterval)
}
