package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// If a voter starts from its own disk, the disks of a whole majority may be old. The shard then elects a leader, but each
// replica refuses clients until it has compared itself with the storage nodes (journal/old-catalog-disks.md).

// unconfirmedSuffix names a file that exists while the replica's log may have entries of a history that began on old disks.
const unconfirmedSuffix = ".unconfirmed"

// restart is the content of that file. See control.ShardStatus.
type restart struct {
	Position    control.LogPosition `json:"position"`
	HasOldDisks bool                `json:"has_old_disks"`
	IsEmptied   bool                `json:"is_emptied,omitempty"`
	Discard     *discard            `json:"discard,omitempty"`
}

const recoveryAdvice = "run `vodstore catalog recover --accept-data-loss`, which rebuilds the catalog from the storage nodes"

var (
	errOldDisks    = errors.New("the metadata members have started on old disks")
	errUnconfirmed = errors.New("the catalog has restarted, and has not yet been compared with the storage nodes")
	// errComparing needs no operator, so the member stays unready.
	errComparing = fmt.Errorf("%w", errUnconfirmed)
)

// getRefusal returns why the running replica answers no client, or nil.
func (r *replica) getRefusal() error {
	if r.forcedRecovery.Load() != nil {
		return errors.New("a forced recovery is in progress")
	} else if !r.isConfirmed.Load() {
		return *cmp.Or(r.confirmationErr.Load(), &errComparing)
	}
	return nil
}

// readState decodes the replica's file with suffix into value, and reports whether the file may exist.
func (r *replica) readState(suffix string, value any) (exists bool) {
	text, err := os.ReadFile(r.files.Directory + suffix)
	if errors.Is(err, fs.ErrNotExist) {
		return false
	} else if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, value)
	}
	if err != nil {
		r.logger.Error("ignoring the content of "+r.files.Directory+suffix, "error", err)
	}
	return true
}

// writeState durably replaces the replica's file with suffix by value, or removes it.
func (r *replica) writeState(suffix string, value any, exists bool) error {
	path := r.files.Directory + suffix
	if exists {
		return writeJSON(filepath.Dir(path), filepath.Base(path), value)
	} else if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fsync.SyncPaths(filepath.Dir(path))
}

func (r *replica) loadConfirmation() {
	var saved restart
	r.status.IsUnconfirmed = r.readState(unconfirmedSuffix, &saved)
	r.status.RestartPosition, r.status.HasOldDisks, r.status.IsEmptied = saved.Position, saved.HasOldDisks, saved.IsEmptied
}

// saveConfirmation updates the file with unconfirmedSuffix, and the status. It requires confirmationMutex.
func (r *replica) saveConfirmation(isConfirmed bool, state restart) error {
	if err := r.writeState(unconfirmedSuffix, state, !isConfirmed); err != nil {
		return err
	}
	if r.isConfirmed.Store(isConfirmed); isConfirmed {
		state = restart{}
		r.confirmationErr.Store(nil)
		r.lastCommit.Store(nil)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.IsUnconfirmed, r.status.RestartPosition, r.status.HasOldDisks = !isConfirmed, state.Position, state.HasOldDisks
	r.status.IsEmptied = state.IsEmptied
	return nil
}

// beginHistory records the state in which the replica starts or waits, and discards the comparisons that are in progress.
func (r *replica) beginHistory(isConfirmed bool, state restart) error {
	r.confirmationMutex.Lock()
	defer r.confirmationMutex.Unlock()
	r.restartedAt = time.Now()
	r.confirmationErr.Store(nil)
	return r.saveConfirmation(isConfirmed, state)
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

// announceRestart calls control.AnnounceRestart on the started replicas, and returns the end of the newest log.
func (r *replica) announceRestart(ctx context.Context, reports []report) (newest control.LogPosition, failures error) {
	newest = findNewestPosition(reports)
	for _, other := range reports {
		if !other.Started || other.Name == r.member.config.Name {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, stepTimeout)
		position, err := control.AnnounceRestart.Call(callContext, r.member.node.Client, other.Address, &control.RestartAnnouncement{ShardIndex: r.shardIndex, Position: newest})
		cancel()
		if err == nil {
			newest = selectLaterPosition(newest, *position)
		} else if connect.CodeOf(err) != connect.CodeUnimplemented { // v0.8.0 lacks the procedure.
			failures = errors.Join(failures, fmt.Errorf("waiting for %s: %w", other.Name, err))
		}
	}
	return newest, failures
}

// receiveRestart implements control.AnnounceRestart. A replica that has kept running may lack commits that only the others had.
func (m *member) receiveRestart(_ context.Context, request *control.RestartAnnouncement) (*control.LogPosition, error) {
	if request.ShardIndex < 0 || request.ShardIndex >= len(m.replicas) {
		return nil, fmt.Errorf("shard is %d, expected 0 to %d", request.ShardIndex, len(m.replicas)-1)
	}
	r := m.replicas[request.ShardIndex]
	r.confirmationMutex.Lock()
	defer r.confirmationMutex.Unlock()
	status := r.getStatus()
	next := restart{Position: selectLaterPosition(status.RestartPosition, request.Position), HasOldDisks: status.HasOldDisks, IsEmptied: status.IsEmptied}
	if server := r.server.Load(); r.isConfirmed.Load() && server == nil {
		return nil, errors.New("its replica is starting")
	} else if r.isConfirmed.Load() {
		state := server.GetState()
		next.Position = selectLaterPosition(next.Position, control.LogPosition{Term: state.Term, Index: state.AppliedIndex})
	} else if server == nil { // It has yet to load, and so to compare.
		return &request.Position, nil
	}
	r.restartedAt = time.Now()
	return &next.Position, r.saveConfirmation(false, next)
}

// confirmHistory compares the replica with the storage nodes, whenever it is unconfirmed or some have yet to answer, until ctx ends.
func (r *replica) confirmHistory(ctx context.Context, server *etcdadapter.Server) {
	check := &historyCheck{replica: r, own: &kv.Shard{KV: server.NewLocalClient(), Index: r.shardIndex}}
	r.readState(lateNodesSuffix, &check.lateNodes)
	delays := backoff.ExponentialBackOff{InitialInterval: catchUpRetryDelay, Multiplier: 1.25, MaxInterval: checkInterval}
	for delay := catchUpRetryDelay; wait.Sleep(ctx, delay); {
		if r.caughtUpAt.Load() == nil {
			continue
		}
		if delay = delays.NextBackOff(); r.isConfirmed.Load() {
			if err := check.checkLateNodes(ctx); err != nil {
				r.logger.Debug("compare with the late storage nodes", "error", err)
			}
		} else if r.forcedRecovery.Load() == nil {
			restartedAt := r.getRestartTime()
			r.recordComparison(restartedAt, check.checkHistory(ctx, restartedAt))
		}
	}
}

func (r *replica) getRestartTime() time.Time {
	r.confirmationMutex.Lock()
	defer r.confirmationMutex.Unlock()
	return r.restartedAt
}

// recordComparison applies the result of checkHistory, unless another replica has restarted after restartedAt.
func (r *replica) recordComparison(restartedAt time.Time, result error) {
	r.confirmationMutex.Lock()
	defer r.confirmationMutex.Unlock()
	if !r.restartedAt.Equal(restartedAt) {
		return
	}
	if status := r.getStatus(); errors.Is(result, errOldDisks) && !status.HasOldDisks {
		r.logger.Error("refusing clients", "error", result)
		result = errors.Join(result, r.saveConfirmation(false, restart{Position: status.RestartPosition, HasOldDisks: true}))
	} else if result == nil {
		result = r.saveConfirmation(true, restart{})
	}
	if result == nil {
		r.logger.Info("the history is confirmed")
	} else {
		r.confirmationErr.Store(&result)
	}
}
