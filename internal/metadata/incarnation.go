package metadata

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

// A replica's incarnation is kept in a file beside its directory, because the start-up procedure
// needs it before etcd has loaded the database.
const incarnationSuffix = ".incarnation"

func (f *replicaFiles) readIncarnation() (uint64, error) {
	text, err := os.ReadFile(f.directory + incarnationSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	incarnation, parseErr := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err = errors.Join(err, parseErr); err != nil {
		return 0, fmt.Errorf("read %s: %w", f.directory+incarnationSuffix, err)
	}
	return incarnation, nil
}

// saveIncarnation stores the incarnation that the running replica has applied, if it is new.
func (r *replica) saveIncarnation(ctx context.Context, server *etcdserver.EtcdServer) error {
	result, err := server.KV().Range(context.WithoutCancel(ctx), []byte(catalog.FenceKey), nil, mvcc.RangeOptions{})
	if err != nil || len(result.KVs) == 0 {
		return err
	}
	fence, err := catalog.DecodeFence(result.KVs[0])
	if err != nil || fence.Incarnation <= r.getStatus().Incarnation {
		return err
	}
	path := r.files.directory + incarnationSuffix
	if err := renameio.WriteFile(path, fmt.Appendln(nil, fence.Incarnation), 0o600); err != nil {
		return err
	}
	r.mutex.Lock()
	r.status.Incarnation = fence.Incarnation
	r.mutex.Unlock()
	return fsync.SyncPaths(filepath.Dir(path))
}
