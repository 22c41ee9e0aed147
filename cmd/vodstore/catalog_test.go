//go:build linux

package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestCatalogStatusNamesAFullShard(t *testing.T) {
	member := control.MemberStatus{Name: "m0", Shards: []control.ShardStatus{{HasLeader: true, Detail: "follower"}, {HasLeader: true, Detail: "leader", IsOverQuota: true}}}
	var output strings.Builder
	require.NoError(t, new(catalogStatusCommand).printStatuses(&output, []kv.MemberStatus{{MemberStatus: member}}))
	require.Contains(t, output.String(), "follower\n")
	require.Contains(t, output.String(), "leader; is near its quota")
}

func TestCatalogBackupKeepsSymbolicLink(t *testing.T) {
	store, directory := memoryetcd.Start(t, 1).Connect(), t.TempDir()
	require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("pilot", 1)))
	require.NoError(t, os.MkdirAll(directory+"/remote/daily", 0o700))
	require.NoError(t, os.WriteFile(directory+"/remote/existing", nil, 0o600))
	require.NoError(t, os.Symlink("remote/daily", directory+"/daily"))
	require.NoError(t, os.Symlink("../chained", directory+"/daily/latest"))
	require.NoError(t, syscall.Mkfifo(directory+"/remote/pipe", 0o600))
	// An empty expectedPath means that the backup must fail.
	for name, test := range map[string]struct{ target, expectedPath string }{
		"Existing":         {directory + "/remote/existing", "remote/existing"},
		"Dangling":         {"remote/new", "remote/new"},
		"Chained":          {"daily/latest", "remote/chained"},
		"MissingDirectory": {target: "unmounted/new"},
		"Pipe":             {target: "remote/pipe"},
		"Cycle":            {target: "Cycle"},
	} {
		t.Run(name, func(t *testing.T) {
			command := catalogBackupCommand{File: filepath.Join(directory, name)}
			require.NoError(t, os.Symlink(test.target, command.File))
			backupErr := command.writeBackup(t.Context(), store, "cluster")
			_, err := os.Readlink(command.File)
			require.NoError(t, err)
			if test.expectedPath == "" {
				require.Error(t, backupErr)
				return
			}
			require.NoError(t, backupErr)
			content, err := os.ReadFile(filepath.Join(directory, test.expectedPath))
			require.NoError(t, err)
			require.NotEmpty(t, content)
		})
	}
}

func TestCatalogBackupRefusesStandardOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	command := catalogBackupCommand{File: "-"}
	require.ErrorContains(t, command.writeBackup(t.Context(), memoryetcd.Start(t, 1).Connect(), "cluster"), "standard output")
}
