package localcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func createCredentials(t *testing.T, directory, namePrefix, host string) *credentials.Credentials {
	var members []credentials.Member
	for index := range 3 {
		members = append(members, credentials.Member{Name: fmt.Sprint(namePrefix, index), Address: fmt.Sprint(host, ":", 7000+10*index)})
	}
	created, err := credentials.Create(filepath.Join(directory, "credentials"), 1, members)
	require.NoError(t, err)
	return created
}

func TestCredentialsOfAnotherClusterAreNotChanged(t *testing.T) {
	for namePrefix, host := range map[string]string{"m": "127.0.0.1", "metadata-": "127.0.0.2"} {
		directory := t.TempDir()
		created := createCredentials(t, directory, namePrefix, host)
		_, startErr := localcluster.Start(t.Context(), localcluster.Config{Executable: "/bin/false", Directory: directory, BasePort: testcluster.ReservePorts(t)})
		loaded, err := credentials.Load(created.Directory)
		require.NoError(t, err)
		require.Equal(t, created.Members, loaded.Members)
		require.ErrorContains(t, startErr, "choose another --dir")
	}
}

func TestFirstStartContinuesAfterItHasCreatedOnlyTheCredentials(t *testing.T) {
	directory := t.TempDir()
	createCredentials(t, directory, "metadata-", "127.0.0.1")
	require.Empty(t, testcluster.Start(t, localcluster.Config{Directory: directory, StorageNodes: 12}).DescribeExits())
}

func TestStorageNodesAfterAGapInTheIndexesStart(t *testing.T) {
	config := localcluster.Config{Directory: t.TempDir(), StorageNodes: 14}
	testcluster.Start(t, config).Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(config.Directory, "data", "storage-12")))
	config.StorageNodes = 12
	var names []string
	for _, process := range testcluster.Start(t, config).Processes {
		if process.Role == cluster.RoleStorage {
			names = append(names, process.Name)
		}
	}
	require.Equal(t, []string{"storage-11", "storage-13"}, names[11:])
}

func TestLostCatalogIsNamedBeforeAnyProcessStarts(t *testing.T) {
	directory := t.TempDir()
	createCredentials(t, directory, "metadata-", "127.0.0.1")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data", "storage-0"), 0o700))
	_, err := localcluster.Start(t.Context(), localcluster.Config{Executable: "/bin/false", Directory: directory, BasePort: testcluster.ReservePorts(t)})
	require.ErrorContains(t, err, "catalog init --restore")
}
