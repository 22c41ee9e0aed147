package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func TestCopyThatIsDeletedWhileItIsOpenIsDescribedAsAbsent(t *testing.T) {
	config := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir())
	target, uploaded := launchNode(t, config, fragmentstore.OSFileSystem{}).waitUntilReady(t), newVideo(t, 1, 1000)
	require.NoError(t, uploaded.uploadFragment(t.Context(), target, 0))
	opened, err := target.store.DescribeCopy(uploaded.getKey(0))
	require.NoError(t, err)
	require.NoError(t, os.Remove(opened.Path))
	description, err := call(t.Context(), target, control.DescribeCopy, uploaded.getKey(0))
	require.NoError(t, err)
	require.Empty(t, description.VideoID)
}
