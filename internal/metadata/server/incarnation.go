package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// A replica's incarnation is kept in a file beside its directory, because the start-up procedure
// needs it before etcd has loaded the database.
const incarnationSuffix = ".incarnation"

const incarnationTimeout = time.Minute

func readIncarnation(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	incarnation, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, &etcdadapter.DamageError{Cause: fmt.Errorf("read %s: %w", path, err)}
	}
	return incarnation, nil
}

// saveIncarnation stores the incarnation that the running replica has applied. The database holds it before
// the file does, so a greater one in the file is wrong. It must go without waiting for a leader: it makes the
// other members count as empty.
func (r *replica) saveIncarnation(server *etcdadapter.Server) error {
	var fence cluster.Fence
	entry, err := server.ReadLocalKey(schema.FenceKey)
	if entry != nil {
		fence, err = schema.DecodeFence(entry)
	}
	if err != nil || (fence.Incarnation == r.getStatus().Incarnation && !r.isIncarnationInvalid) {
		return err
	}
	server.SyncDatabase()
	r.isIncarnationInvalid = false
	path := r.files.Directory + incarnationSuffix
	if err := renameio.WriteFile(path, fmt.Appendln(nil, fence.Incarnation), 0o600); err != nil {
		return err
	}
	r.mutex.Lock()
	r.status.Incarnation = fence.Incarnation
	r.mutex.Unlock()
	return fsync.SyncPaths(filepath.Dir(path))
}

// WaitForIncarnation returns once a majority of each shard's replicas has stored the catalog's incarnation.
// If all members stopped with only a minority having done so, the other disks would count as empty.
func WaitForIncarnation(ctx context.Context, identity *credentials.Credentials) error {
	store, err := catalog.Open(identity)
	if err != nil {
		return err
	}
	defer store.Close()
	client := control.NewHTTPClient(identity.NewTLSConfig())
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
	defer cancel()
	fence, err := store.GetFence(ctx)
	for shardIndex := 0; err == nil && shardIndex < identity.ShardCount; {
		voters := kv.SurveyCluster(ctx, client, identity).ListVoters(shardIndex)
		holders := slices.DeleteFunc(slices.Clone(voters), func(status kv.MemberStatus) bool {
			return status.Err != nil || status.Shards[shardIndex].Incarnation < fence.Incarnation
		})
		if len(holders) > len(voters)/2 {
			shardIndex++
		} else if !wait.Sleep(ctx, checkInterval/4) {
			err = fmt.Errorf("incarnation %d has begun, but %d members have stored it for shard %d, expected a majority: %w", fence.Incarnation, len(holders), shardIndex, ctx.Err())
		}
	}
	return err
}
