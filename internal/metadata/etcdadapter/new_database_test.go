package etcdadapter

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The backend also commits on a timer, at any moment after it is opened.
func TestNewDatabaseCanCommitImmediately(t *testing.T) {
	database, _, err := newTestFiles(t, 0).openDatabase(filepath.Join(t.TempDir(), "db"))
	require.NoError(t, err)
	database.ForceCommit()
	require.NoError(t, database.Close())
}
