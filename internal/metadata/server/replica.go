package server

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	catchUpRetryDelay = 10 * time.Millisecond
	// A replica serves while it has completed a linearizable read within minProgressTimeout, or within
	// 4 election timeouts if that is longer. etcd's own state does not change while its disk hangs.
	progressInterval, minProgressTimeout = 500 * time.Millisecond, 5 * time.Second
)

// replica is this member's part of one shard.
type replica struct {
	member     *member
	shardIndex int
	files      *etcdadapter.Files
	logger     *slog.Logger
	server     atomic.Pointer[etcdadapter.Server] // nil unless etcd is running
	// caughtUpAt is when the running replica had last applied all earlier commits, or nil.
	caughtUpAt atomic.Pointer[time.Time]
	// forcedRecovery is set from its request until this replica has seen the shard closed.
	forcedRecovery atomic.Pointer[control.ForceRecoveryRequest]
	// forcedRecoveryMutex guards the changes of forcedRecovery and of its file.
	forcedRecoveryMutex sync.Mutex
	// previousRevision is the revision at the shard's previous turn for compaction.
	previousRevision int64
	// isIncarnationInvalid is set until the incarnation file has been rewritten.
	isIncarnationInvalid bool

	mutex  sync.Mutex
	status control.ShardStatus // only Started, Detail, Position, HasCommits, Incarnation and Damage are kept here
	// isDamaged is set until the files have been replaced, at replacedAt.
	isDamaged  bool
	replacedAt time.Time
}

func openReplica(self *member, shardIndex int) (*replica, error) {
	files, err := etcdadapter.NewFiles(self.node.Credentials, self.index, shardIndex, self.config.DataDir)
	if err != nil {
		return nil, err
	}
	opened := &replica{member: self, shardIndex: shardIndex, files: files, logger: self.node.Logger.With("shard", shardIndex)}
	opened.loadPosition()
	opened.loadForcedRecovery()
	opened.status.Incarnation, err = readIncarnation(files.Directory + incarnationSuffix)
	if damage, isDamaged := errors.AsType[*etcdadapter.DamageError](err); isDamaged {
		// With incarnation 0, the replica counts as empty only if another member has a greater one.
		opened.logger.Error("the incarnation is unknown until the database is loaded", "error", damage.Cause)
		opened.status.Damage, opened.replacedAt = damage.Cause.Error(), time.Now()
		opened.isIncarnationInvalid, err = true, nil
	}
	return opened, err
}

func (r *replica) loadPosition() {
	position, hasCommits, err := r.files.ReadPosition()
	if err != nil {
		r.logger.Error("the log is unreadable; the replica counts as empty", "directory", r.files.Directory, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.status.HasCommits = hasCommits; !r.isDamaged {
		r.status.Position = position
	}
}

func (r *replica) getStatus() control.ShardStatus {
	r.mutex.Lock()
	status := r.status
	if !r.isDamaged && time.Since(r.replacedAt) > damageReportDuration {
		status.Damage = ""
	}
	r.mutex.Unlock()
	if server := r.server.Load(); server != nil {
		state, caughtUpAt := server.GetState(), r.caughtUpAt.Load()
		isStalled := caughtUpAt != nil && time.Since(*caughtUpAt) > max(minProgressTimeout, 4*r.member.config.ElectionTimeout)
		status.HasLeader = state.LeaderIndex >= 0 && caughtUpAt != nil && !isStalled && !r.refusesClients()
		status.IsLeader = state.IsLeader && !isStalled
		status.AppliedIndex, status.DatabaseBytes, status.IsOverQuota = state.AppliedIndex, state.DatabaseBytes, state.IsOverQuota
		status.HasCommits = status.HasCommits || caughtUpAt != nil
		if caughtUpAt != nil && status.Position.IsZero() { // It has started empty.
			status.Position = control.LogPosition{Term: state.Term, Index: state.AppliedIndex}
		}
		switch {
		case status.IsLeader:
			status.Detail = "leader"
		case status.HasLeader:
			status.Detail = "follower"
		case state.LeaderIndex >= 0 && isStalled:
			status.Detail = "stalled: no read completes; check the disk"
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

// run serves until ctx ends, whenever the replica's files are safe to use.
func (r *replica) run(ctx context.Context) error {
	for {
		if err := r.prepareFiles(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		err := r.serve(ctx)
		damage, isDamaged := errors.AsType[*etcdadapter.DamageError](err)
		if !isDamaged {
			return err
		}
		r.recordDamage(damage)
	}
}

// trackProgress repeats a linearizable read, which waits for every earlier commit, until ctx ends.
func (r *replica) trackProgress(ctx context.Context, server *etcdadapter.Server) {
	defer r.caughtUpAt.Store(nil)
	for delay := time.Duration(0); wait.Sleep(ctx, delay); {
		if delay = catchUpRetryDelay; server.WaitForCommits(ctx) == nil {
			r.caughtUpAt.Store(new(time.Now()))
			delay = progressInterval
		}
	}
}

// prepareFiles follows decideStart until the files are safe to use or ctx ends.
func (r *replica) prepareFiles(ctx context.Context) error {
	waits := backoff.ExponentialBackOff{InitialInterval: 10 * time.Millisecond, Multiplier: 1.25, MaxInterval: 200 * time.Millisecond}
	failures := backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, Multiplier: 2, MaxInterval: 5 * time.Second}
	for {
		isForced := time.Now().UnixNano() < r.member.forcedUntil.Load()
		reports := r.collectReports(ctx)
		decision := decideStart(r.member.index, reports, isForced)
		// The other members must count this one as started from here on, also during a copy.
		r.setState(decision.action != actionWait, decision.detail)
		var delay time.Duration
		switch decision.action {
		case actionUseDisk:
			return nil
		case actionStartEmpty:
			return r.installFiles(nil, 0)
		case actionCopy:
			err := r.copyShard(ctx, reports, decision.sources)
			r.loadPosition()
			if err == nil {
				return nil
			}
			r.setState(false, err.Error())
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
	for index, status := range kv.GetMemberStatuses(ctx, r.member.node.Client, identity.Identity) {
		reports[index].name = identity.Members[index].Name
		if status.Err == nil {
			reports[index].isReachable, reports[index].ShardStatus = true, status.Shards[r.shardIndex]
		}
	}
	reports[r.member.index].isReachable, reports[r.member.index].ShardStatus = true, r.getStatus()
	return reports
}
