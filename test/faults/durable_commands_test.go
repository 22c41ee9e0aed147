package faults_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestFilesOfCommandsSurviveAPowerLoss(t *testing.T) {
	runWithPartitions(t, func(executable, _ string) {
		mountPoint := filepath.Join(t.TempDir(), "disk")
		if os.Getenv(namespaceVariable) == "" || createFileSystem(t, mountPoint) != nil {
			t.Skip("a power loss needs root, mkfs.ext4 and loop devices")
		}
		started := testcluster.Start(t, localcluster.Config{Executable: executable, StorageNodes: 12, Gateways: 1})
		credentials, backupPath := filepath.Join(mountPoint, "credentials"), filepath.Join(mountPoint, "backup")
		for _, step := range []struct {
			path      string
			arguments []string
		}{
			{backupPath, []string{"catalog", "backup", "--credentials", started.CredentialsDirectory, backupPath}},
			{filepath.Join(credentials, "identity.json"), []string{"init", "--credentials", credentials, "--metadata", "m=127.0.0.1:1"}},
			{filepath.Join(credentials, "node.crt"), []string{"credentials", "renew", "--credentials", credentials}},
		} {
			require.NoError(t, runCommand(os.Getenv(namespaceVariable), step.arguments...)) // executable is a wrapper for nodes.
			expected, err := os.ReadFile(step.path)
			require.NoError(t, err)
			require.NoError(t, discardUnsyncedWrites(&localcluster.Process{DataDirectory: credentials}))
			actual, err := os.ReadFile(step.path)
			assert.Equal(t, expected, actual, "%s after a power loss: %v", step.path, err)
		}
	})
}
