package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// If all voters of a shard have restarted, all their disks may be old. The shard then elects a leader, but refuses clients
// until a majority of the storage nodes has confirmed that it lacks no write and no plan (journal/old-catalog-disks.md).

// unconfirmedSuffix names a file that exists while the replica's log may have entries of a history that began on old disks.
const unconfirmedSuffix = ".unconfirmed"

const recoveryAdvice = "run `vodstore catalog recover --accept-data-loss`, which rebuilds the catalog from the storage nodes"

var (
	errOldDisks    = errors.New("the metadata members have started on old disks")
	errUnconfirmed = errors.New("the catalog has restarted, and has not yet been compared with the storage nodes")
)

// getRefusal returns why the running replica answers no client, or nil.
func (r *replica) getRefusal() error {
	if r.forcedRecovery.Load() != nil {
		return errors.New("a forced recovery is in progress")
	} else if !r.isConfirmed.Load() {
		return *cmp.Or(r.confirmationErr.Load(), &errUnconfirmed)
	}
	return nil
}

// saveConfirmation updates the file with unconfirmedSuffix, and the status.
func (r *replica) saveConfirmation(isConfirmed bool) (err error) {
	path := r.files.Directory + unconfirmedSuffix
	if isConfirmed {
		err = os.Remove(path)
	} else {
		err = os.WriteFile(path, nil, 0o600)
	}
	if err == nil {
		err = fsync.SyncPaths(filepath.Dir(path))
	}
	if err != nil && (!isConfirmed || !errors.Is(err, fs.ErrNotExist)) {
		return err
	}
	r.isConfirmed.Store(isConfirmed)
	r.confirmationErr.Store(nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.IsUnconfirmed = !isConfirmed
	return nil
}

// hasConfirmedVoter reports whether a member of configuration serves clients, which proves that its history is the present one.
func hasConfirmedVoter(configuration *control.ShardConfiguration, survey *kv.Survey, shardIndex int) bool {
	return slices.ContainsFunc(configuration.ListVoters(), func(voter control.Replica) bool {
		status := survey.GetStatus(voter.Name)
		if status.Err != nil {
			return false
		}
		other := report{ShardStatus: status.Shards[shardIndex]}
		return other.HasLeader && !other.IsUnconfirmed && (other.Configuration == nil || other.Configuration.CountSteps() == configuration.CountSteps())
	})
}

// confirmHistory returns when the replica is confirmed or ctx ends.
func (r *replica) confirmHistory(ctx context.Context, server *etcdadapter.Server) {
	delays := backoff.ExponentialBackOff{InitialInterval: catchUpRetryDelay, Multiplier: 1.25, MaxInterval: checkInterval}
	for delay := catchUpRetryDelay; !r.isConfirmed.Load() && wait.Sleep(ctx, delay); {
		if r.caughtUpAt.Load() == nil {
			continue
		}
		delay = delays.NextBackOff()
		var err error
		if survey := r.member.survey.Load(); survey == nil || !hasConfirmedVoter(server.GetConfiguration(), survey, r.shardIndex) {
			err = r.checkHistory(ctx, server)
		}
		if err == nil {
			err = r.saveConfirmation(true)
		}
		if err == nil {
			r.logger.Info("the history is confirmed")
		} else if previous := r.confirmationErr.Swap(&err); errors.Is(err, errOldDisks) && (previous == nil || !errors.Is(*previous, errOldDisks)) {
			r.logger.Error("refusing clients", "error", err)
		}
	}
}

// checkHistory returns nil if the shard lacks no write and no change of its members.
func (r *replica) checkHistory(ctx context.Context, server *etcdadapter.Server) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	own, store := &kv.Shard{KV: server.NewLocalClient(), Index: r.shardIndex}, r.member.store.Store
	if stored, err := own.ReadKeys(ctx, schema.ReconcileKey); err != nil || registry.IsShardClosed(stored) {
		return err
	}
	if first := r.member.replicas[0]; r == first {
		store = &kv.Store{Shards: slices.Concat([]*kv.Shard{own}, store.Shards[1:])}
	} else if first.server.Load() != nil && !first.isConfirmed.Load() {
		return first.getRefusal()
	}
	nodeRegistry := registry.New(store, nil)
	state, err := nodeRegistry.ReadControlState(ctx)
	if err != nil {
		return err
	} else if commit, err := readLastCommit(ctx, own); err != nil || state.AwaitsRebuild(commit.Incarnation) {
		return err
	}
	nodes, err := listActiveStorageNodes(ctx, nodeRegistry)
	if err != nil {
		return err
	}
	if len(nodes) > 0 {
		// The reports precede the read, because another voter may already accept writes.
		reportedCount, latest := r.member.storageReports.collect(ctx, nodes, r.shardIndex)
		if commit, err := readLastCommit(ctx, own); err != nil {
			return err
		} else if commit.Compare(latest.Commit) < 0 {
			return fmt.Errorf("%w: shard %d has incarnation %d and revision %d, but %s knows incarnation %d and revision %d: start the members with the present disks, or %s",
				errOldDisks, r.shardIndex, commit.Incarnation, commit.Revision, latest.nodeName, latest.Incarnation, latest.Revision, recoveryAdvice)
		} else if reportedCount <= len(nodes)/2 {
			return fmt.Errorf("%w: %d of %d have answered, expected a majority: start more of them, or if they are lost %s", errUnconfirmed, reportedCount, len(nodes), recoveryAdvice)
		}
	}
	return r.checkPlannedVoters(ctx, store, server.GetConfiguration())
}

func readLastCommit(ctx context.Context, shard *kv.Shard) (control.Commit, error) {
	response, err := shard.Get(ctx, schema.FenceKey)
	if err != nil {
		return control.Commit{}, err
	}
	var fence cluster.Fence
	_, err = schema.DecodeOptionalValue(response.Kvs, &fence)
	return control.Commit{Incarnation: fence.Incarnation, Revision: response.Header.Revision}, err
}

// checkPlannedVoters detects disks that have the last plan, but lack some of its steps.
func (r *replica) checkPlannedVoters(ctx context.Context, store *kv.Store, configuration *control.ShardConfiguration) error {
	plan, _, err := membership.ReadPlan(ctx, store)
	if err != nil || plan == nil || plan.IsReached(r.shardIndex, configuration) {
		return err
	}
	survey := r.member.surveyMembers(ctx)
	survey.Extend(ctx, r.member.node.Client, plan.Members)
	if newest := survey.FindConfiguration(r.shardIndex); newest != nil && newest.CountSteps() > configuration.CountSteps() {
		return fmt.Errorf("another member has a later configuration of shard %d: start all of its members", r.shardIndex)
	}
	for _, name := range plan.Shards[r.shardIndex] {
		if !configuration.HasVoter(name) && survey.GetStatus(name).Err != nil {
			return fmt.Errorf("the catalog has restarted while %s was being added to shard %d: start that member, or if it is lost %s", name, r.shardIndex, recoveryAdvice)
		}
	}
	return nil
}
