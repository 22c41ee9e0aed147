package server

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const catchUpRetryDelay = 10 * time.Millisecond

// replica is this member's part of one shard.
type replica struct {
	member     *member
	shardIndex int
	files      *etcdadapter.Files
	logger     *slog.Logger
	server     atomic.Pointer[etcdadapter.Server] // nil unless etcd is running
	// isCaughtUp is set once the running replica has applied the commits from before its start.
	isCaughtUp atomic.Bool
	// forcedRecovery is set from its request until this replica has seen the shard closed.
	forcedRecovery atomic.Pointer[control.ForceRecoveryRequest]
	// previousRevision is the revision at the shard's previous turn for compaction.
	previousRevision int64

	mutex  sync.Mutex
	status control.ShardStatus // only Started, Detail, Position and Incarnation are kept here
}

func openReplica(self *member, shardIndex int) (*replica, error) {
	files, err := etcdadapter.NewFiles(self.node.Credentials, self.index, shardIndex, self.config.DataDir)
	if err != nil {
		return nil, err
	}
	opened := &replica{member: self, shardIndex: shardIndex, files: files, logger: self.node.Logger.With("shard", shardIndex)}
	opened.loadPosition()
	opened.status.Incarnation, err = readIncarnation(files.Directory + incarnationSuffix)
	return opened, err
}

func (r *replica) loadPosition() {
	position, err := r.files.ReadPosition()
	if err != nil {
		r.logger.Error("the log is unreadable; the replica counts as empty", "directory", r.files.Directory, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.Position = position
}

func (r *replica) getStatus() control.ShardStatus {
	r.mutex.Lock()
	status := r.status
	r.mutex.Unlock()
	if server := r.server.Load(); server != nil {
		state := server.GetState()
		status.HasLeader, status.IsLeader = state.LeaderIndex >= 0 && r.isCaughtUp.Load() && !r.refusesClients(), state.IsLeader
		status.AppliedIndex, status.DatabaseBytes = state.AppliedIndex, state.DatabaseBytes
		switch {
		case status.IsLeader:
			status.Detail = "leader"
		case status.HasLeader:
			status.Detail = "follower"
		case state.LeaderIndex >= 0:
			status.Detail = "catching up"
		default:
			status.Detail = "no leader"
		}
	}
	return status
}

func (r *replica) setState(isStarted bool, detail string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if detail != r.status.Detail {
		r.logger.Info("start-up", "state", detail, "term", r.status.Position.Term, "index", r.status.Position.Index)
	}
	r.status.Started, r.status.Detail = isStarted, detail
}

// run serves until ctx ends, once the replica's files are safe to use.
func (r *replica) run(ctx context.Context) error {
	if err := r.prepareFiles(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	return r.serve(ctx)
}

// waitUntilCaughtUp repeats a linearizable read, which waits for every earlier commit.
func (r *replica) waitUntilCaughtUp(ctx context.Context, server *etcdadapter.Server) {
	for server.WaitForCommits(ctx) != nil {
		if !wait.Sleep(ctx, catchUpRetryDelay) {
			return
		}
	}
	r.isCaughtUp.Store(true)
}

// prepareFiles follows decideStart until the files are safe to use or ctx ends.
func (r *replica) prepareFiles(ctx context.Context) error {
	waits := backoff.ExponentialBackOff{InitialInterval: 10 * time.Millisecond, Multiplier: 1.25, MaxInterval: 200 * time.Millisecond}
	failures := backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, Multiplier: 2, MaxInterval: 5 * time.Second}
	for {
		isForced := time.Now().UnixNano() < r.member.forcedUntil.Load()
		decision := decideStart(r.member.index, r.collectReports(ctx), isForced)
		// The other members must count this one as started from here on, also during a copy.
		r.setState(decision.action != actionWait, decision.detail)
		var delay time.Duration
		switch decision.action {
		case actionUseDisk:
			return r.files.UpdateAddresses()
		case actionStartEmpty:
			return r.files.Install(nil)
		case actionCopy:
			source := r.member.node.Credentials.Members[decision.sources[rand.N(len(decision.sources))]]
			err := r.copyFrom(ctx, source)
			r.loadPosition()
			if err == nil {
				return nil
			}
			r.setState(false, fmt.Sprintf("copy from %s failed: %v", source.Name, err))
			delay = failures.NextBackOff()
		case actionWait:
			delay = waits.NextBackOff()
		}
		if !wait.Sleep(ctx, delay) {
			return nil
		}
	}
}

func (r *replica) collectReports(ctx context.Context) []report {
	identity := r.member.node.Credentials
	reports := make([]report, len(identity.Members))
	for index, status := range catalog.GetMemberStatuses(ctx, r.member.node.Client, identity.Identity) {
		reports[index].name = identity.Members[index].Name
		if status.Err == nil {
			reports[index].isReachable, reports[index].ShardStatus = true, status.Shards[r.shardIndex]
		}
	}
	reports[r.member.index].isReachable, reports[r.member.index].ShardStatus = true, r.getStatus()
	return reports
}
