package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// forcedRecoverySuffix names the file with the Incarnation of replica.forcedRecovery. After a forced
// election the empty members have the survivor's log, so a restart would otherwise open the shard.
const forcedRecoverySuffix = ".recovery"

// forceRecovery keeps running gateways from reading a shard that lacks commits: no replica answers
// between the shard's election and the commit that closes it.
func (m *member) forceRecovery(_ context.Context, request *control.ForceRecoveryRequest) (*control.Empty, error) {
	var writes errgroup.Group
	for _, replica := range m.replicas {
		if status := replica.getStatus(); (!status.HasLeader || status.IsUnconfirmed) && (!status.IsNonVoter || status.Started) {
			writes.Go(func() error { return replica.saveForcedRecovery(request) })
		}
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	if !request.IsPreparation {
		m.node.Logger.Warn("forced recovery requested", "duration", forcedRecoveryDuration)
		m.forcedUntil.Store(time.Now().Add(forcedRecoveryDuration).UnixNano())
	}
	return &control.Empty{}, nil
}

func (r *replica) saveForcedRecovery(request *control.ForceRecoveryRequest) error {
	r.forcedRecoveryMutex.Lock()
	defer r.forcedRecoveryMutex.Unlock()
	if saved := r.forcedRecovery.Load(); saved != nil && saved.Incarnation == request.Incarnation {
		return nil
	}
	path := r.files.Directory + forcedRecoverySuffix
	if err := renameio.WriteFile(path, fmt.Appendln(nil, request.Incarnation), 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	} else if err := fsync.SyncPaths(filepath.Dir(path)); err != nil {
		return err
	}
	r.forcedRecovery.Store(request)
	return nil
}

func (r *replica) loadForcedRecovery() {
	path := r.files.Directory + forcedRecoverySuffix
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	incarnation, err := readIncarnation(path)
	if err != nil {
		r.logger.Error("the incarnation of an interrupted forced recovery is unknown; the shard will be closed", "error", err)
		incarnation = math.MaxUint64
	}
	r.forcedRecovery.Store(&control.ForceRecoveryRequest{Incarnation: incarnation})
}

func (r *replica) closeForcedShard(ctx context.Context, server *etcdadapter.Server) {
	request := r.forcedRecovery.Load()
	if request == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryCallTimeout)
	defer cancel()
	if registry.CloseShard(ctx, server.NewLocalClient(), request.Incarnation) != nil { // It fails until there is a leader.
		return
	}
	r.forcedRecoveryMutex.Lock()
	defer r.forcedRecoveryMutex.Unlock()
	_ = os.Remove(r.files.Directory + forcedRecoverySuffix) // A remaining file has no effect in a later incarnation.
	r.forcedRecovery.Store(nil)
}
