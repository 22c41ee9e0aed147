package localcluster_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// Nodes that wait for the catalog take CPU time from it, so none may start before it serves.
func TestOtherRolesDoNotStartWithoutMetadata(t *testing.T) {
	directory := t.TempDir()
	executable, rolesPath := filepath.Join(directory, "node.sh"), filepath.Join(directory, "roles")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\necho $1 >>"+rolesPath+"\nsleep 0.5\necho cannot start\n"), 0o700))
	_, err := localcluster.Start(t.Context(), localcluster.Config{Executable: executable, Directory: directory, BasePort: testcluster.ReservePorts(t)})
	require.ErrorContains(t, err, "metadata processes are running, expected at least 2")
	require.ErrorContains(t, err, "exited: cannot start")
	require.NotContains(t, err.Error(), "storage-0")
	roles, err := os.ReadFile(rolesPath)
	require.NoError(t, err)
	require.Subset(t, []string{"metadata"}, strings.Fields(string(roles)))
}

func TestPortCountLimitsTheCluster(t *testing.T) {
	config := localcluster.Config{Directory: t.TempDir(), BasePort: testcluster.ReservePorts(t), StorageNodes: 1800}
	_, err := localcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "at most 1000 ports")
	config.StorageNodes, config.PortCount = 16, 20
	_, err = localcluster.Start(t.Context(), config)
	require.ErrorContains(t, err, "a larger --port-count")
}

func TestProcessThatFindsItsPortBusyIsStartedAgain(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "node.sh")
	script := "#!/bin/sh\nif [ $3 = storage-3 ] && mkdir $0.failed; then echo bind: address already in use; exit 1; fi\n" +
		"exec " + testcluster.BuildExecutable(t) + ` "$@"`
	require.NoError(t, os.WriteFile(executable, []byte(script), 0o700))
	started := testcluster.Start(t, localcluster.Config{Executable: executable, StorageNodes: 12})
	require.DirExists(t, executable+".failed")
	require.Empty(t, started.DescribeExits())
}
