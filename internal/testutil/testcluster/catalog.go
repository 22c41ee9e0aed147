package testcluster

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// RunCatalogCommand runs a subcommand of vodstore catalog and returns its combined output.
func (c *Cluster) RunCatalogCommand(t testing.TB, subcommand string, arguments ...string) (string, error) {
	arguments = slices.Concat([]string{"catalog", subcommand, "--credentials", c.CredentialsDirectory}, arguments)
	output, err := exec.CommandContext(t.Context(), c.Processes[0].Arguments[0], arguments...).CombinedOutput()
	return string(output), err
}

// RequireCatalogCommand is RunCatalogCommand for a command that must succeed.
func (c *Cluster) RequireCatalogCommand(t testing.TB, subcommand string, arguments ...string) string {
	t.Helper()
	output, err := c.RunCatalogCommand(t, subcommand, arguments...)
	require.NoError(t, err, output)
	return output
}

// ReplaceCatalog is EraseCatalog followed by the restore of backupPath, or by a rebuild if that is empty.
func (c *Cluster) ReplaceCatalog(t testing.TB, backupPath string, runningNames ...string) (stopped []string) {
	t.Helper()
	if stopped = c.EraseCatalog(t, runningNames...); backupPath == "" {
		c.RequireCatalogCommand(t, "rebuild")
	} else {
		c.RequireCatalogCommand(t, "restore", backupPath)
	}
	return stopped
}

// EraseCatalog kills every process but runningNames, and starts the metadata members on empty directories.
// It returns the names of the processes that are still stopped.
func (c *Cluster) EraseCatalog(t testing.TB, runningNames ...string) (stopped []string) {
	t.Helper()
	for _, process := range c.Processes {
		if slices.Contains(runningNames, process.Name) {
			continue
		} else if c.Kill(process.Name); process.Role != cluster.RoleMetadata {
			stopped = append(stopped, process.Name)
		}
	}
	for _, name := range c.ListNames(cluster.RoleMetadata) {
		directory := c.GetProcess(name).DataDirectory
		require.NoError(t, os.RemoveAll(directory))
		c.RequireCatalogCommand(t, "init", "--name", name, "--data-dir", directory)
		require.NoError(t, c.Restart(name))
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := c.RunCatalogCommand(t, "status")
		require.NoError(collector, err, output)
	}, time.Minute, 200*time.Millisecond)
	return stopped
}
