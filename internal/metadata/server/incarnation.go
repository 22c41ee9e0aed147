package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

// A replica's incarnation is kept in a file beside its directory, because the start-up procedure
// needs it before etcd has loaded the database.
const incarnationSuffix = ".incarnation"

func readIncarnation(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	incarnation, parseErr := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err = errors.Join(err, parseErr); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	return incarnation, nil
}

// saveIncarnation stores the incarnation that the running replica has applied, if it is new.
func (r *replica) saveIncarnation(server *etcdadapter.Server) error {
	entry, err := server.ReadLocalKey(catalog.FenceKey)
	if err != nil || entry == nil {
		return err
	}
	fence, err := catalog.DecodeFence(entry)
	if err != nil || fence.Incarnation <= r.getStatus().Incarnation {
		return err
	}
	path := r.files.Directory + incarnationSuffix
	if err := renameio.WriteFile(path, fmt.Appendln(nil, fence.Incarnation), 0o600); err != nil {
		return err
	}
	r.mutex.Lock()
	r.status.Incarnation = fence.Incarnation
	r.mutex.Unlock()
	return fsync.SyncPaths(filepath.Dir(path))
}
