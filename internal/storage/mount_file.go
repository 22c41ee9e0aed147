package storage

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

// mountFile has the mounted data directories outside the disks and the catalog, which can both be missing at a start.
type mountFile struct {
	Incarnation uint64                           `json:"incarnation"`
	ByPath      map[string]cluster.DataDirectory `json:"mounted_directories"`
}

// getMountFilePath prefers systemd's StateDirectory, because its unit makes the credentials read-only.
func (s *server) getMountFilePath() string {
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return filepath.Join(cmp.Or(stateDirectory, s.Credentials.Directory), ".mounts-"+s.Credentials.ClusterID+"-"+url.PathEscape(s.Name))
}

// readMountFile returns nil unless the file is of an earlier catalog. The present one lacks a node only after its removal.
func (s *server) readMountFile(incarnation uint64) map[string]cluster.DataDirectory {
	var stored mountFile
	content, err := os.ReadFile(s.getMountFilePath())
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Logger.Warn("the mount points of the last start are unknown", "error", err)
	}
	if err != nil || stored.Incarnation == incarnation {
		return nil
	}
	s.Logger.Info("the catalog lacks the mount points, so those of the last start apply", "path", s.getMountFilePath())
	return stored.ByPath
}

func (s *server) writeMountFile(record directoryRecord) error {
	path, stored := s.getMountFilePath(), mountFile{record.incarnation, maps.Clone(record.byPath)}
	maps.DeleteFunc(stored.ByPath, func(_ string, directory cluster.DataDirectory) bool { return directory.MountPoint == "" })
	if _, err := os.Stat(path); len(stored.ByPath) == 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, _ := json.Marshal(stored) // Strings and integers cannot fail.
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return fsync.SyncPaths(filepath.Dir(path))
}
