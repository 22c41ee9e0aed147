package storage

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// deletingFileSystem deletes each copy once it is open for reading.
type deletingFileSystem struct{ fragmentstore.OSFileSystem }

func (f deletingFileSystem) Open(path string) (fragmentstore.File, error) {
	file, err := f.OSFileSystem.Open(path)
	if err == nil && strings.Contains(path, "/copies/") {
		err = os.Remove(path)
	}
	return file, err
}

func TestCopyThatIsDeletedWhileItIsOpenIsDescribedAsAbsent(t *testing.T) {
	config := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", t.TempDir())
	target, uploaded := launchNode(t, config, deletingFileSystem{}).waitUntilReady(t), newVideo(t, 1, 1000)
	require.NoError(t, uploaded.uploadFragment(t.Context(), target, 0))
	description, err := call(t.Context(), target, control.DescribeCopy, uploaded.getKey(0))
	require.NoError(t, err)
	require.Empty(t, description.VideoID)
}
