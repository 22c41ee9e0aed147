package server

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// A restore initializes the members as an installation does. Only the credentials directory outlasts the data
// directories, so an initialization record in it distinguishes the two.

// replacementFile, in the data directory, means that the member had an initialization record when Initialize found it empty.
const replacementFile = "replacement"

func getInitializationRecordPath(identity *credentials.Credentials, name string) string {
	return identity.Path("initialized-" + url.PathEscape(name))
}

// hasInitializationRecord ignores the record of another cluster, whose credentials have been overwritten.
func hasInitializationRecord(identity *credentials.Credentials, name string) bool {
	content, err := os.ReadFile(getInitializationRecordPath(identity, name))
	return err == nil && string(content) == identity.ClusterID+"\n"
}

// writeInitializationRecord ignores errors, because the credentials directory may be read-only.
func writeInitializationRecord(identity *credentials.Credentials, name string) {
	if !hasInitializationRecord(identity, name) {
		_ = writeClusterID(getInitializationRecordPath(identity, name), identity)
	}
}

// RemoveInitializationRecord makes the next Initialize of the member name that of a new cluster.
func RemoveInitializationRecord(identity *credentials.Credentials, name string) error {
	if err := os.Remove(getInitializationRecordPath(identity, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func writeClusterID(path string, identity *credentials.Credentials) error {
	if err := renameio.WriteFile(path, []byte(identity.ClusterID+"\n"), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return fsync.SyncPaths(filepath.Dir(path))
}
