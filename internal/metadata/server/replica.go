package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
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
	// isConfirmed means that this process has seen the shard's present history. confirmationErr is why it has not, or nil.
	isConfirmed     atomic.Bool
	confirmationErr atomic.Pointer[error]
	// lastCommit is ShardStatus.Commit.
	lastCommit atomic.Pointer[control.Commit]
	// confirmationMutex guards the changes of isConfirmed and of its file, and restartedAt.
	confirmationMutex sync.Mutex
	// restartedAt is when the replica last became unconfirmed. Earlier reports and comparisons do not count.
	restartedAt time.Time
	// committed is the configuration with which prepareFiles has decided to start, or nil.
	committed *control.ShardConfiguration
	// previousRevision is the revision at the shard's previous turn for compaction.
	previousRevision int64
	// isIncarnationInvalid is set until the incarnation file has been rewritten.
	isIncarnationInvalid bool

	mutex  sync.Mutex
	status control.ShardStatus // without what getStatus reads from a running replica
	// isDamaged is set until the files have been replaced, at replacedAt.
	isDamaged  bool
	replacedAt time.Time
}

func openReplica(self *member, shardIndex int) (*replica, error) {
	files := etcdadapter.NewFiles(self.node.Credentials.Identity, self.config.Name, shardIndex, self.config.DataDir)
	opened := &replica{member: self, shardIndex: shardIndex, files: files, logger: self.node.Logger.With("shard", shardIndex)}
	if err := opened.resumeDiscard(); err != nil {
		return nil, err
	}
	opened.loadPosition()
	opened.loadForcedRecovery()
	opened.loadConfirmation()
	var err error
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
	state, err := r.files.ReadState()
	if err != nil {
		r.logger.Error("the log is unreadable; the replica counts as empty", "directory", r.files.Directory, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.HasCommits, r.status.ReplicaID, r.status.Configuration = state.HasCommits, state.ReplicaID, state.Configuration
	if !r.isDamaged {
		r.status.Position, r.status.LastWrite = state.Position, state.LastWrite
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
		status.Configuration, status.ReplicaID = server.GetConfiguration(), state.ReplicaID
		own := status.Configuration.FindReplica(r.member.config.Name)
		status.IsNonVoter = own == nil || own.IsLearner
		refusal := *cmp.Or(r.confirmationErr.Load(), new(error))
		// A replica that only waits for storage nodes counts as ready, because they may be started only then.
		status.HasLeader = state.LeaderID != 0 && caughtUpAt != nil && !isStalled && r.forcedRecovery.Load() == nil && !errors.Is(refusal, errOldDisks) && own != nil
		status.Commit = r.lastCommit.Load()
		status.IsLeader = state.IsLeader && !isStalled
		status.AppliedIndex, status.DatabaseBytes, status.IsOverQuota = state.AppliedIndex, state.DatabaseBytes, state.IsOverQuota
		status.HasCommits = status.HasCommits || caughtUpAt != nil
		if caughtUpAt != nil && status.Position.IsZero() { // It has started empty.
			status.Position = control.LogPosition{Term: state.Term, Index: state.AppliedIndex}
		}
		switch {
		case status.HasLeader && status.IsUnconfirmed && (refusal == nil || errors.Is(refusal, errComparing)):
			status.Detail = cmp.Or(refusal, errComparing).Error()
		case refusal != nil && state.LeaderID != 0 && !isStalled:
			status.Detail, status.Refusal = refusal.Error(), refusal.Error()
		case status.IsLeader:
			status.Detail = "leader"
		case status.HasLeader && status.IsNonVoter:
			status.Detail = "learner"
		case status.HasLeader:
			status.Detail = "follower"
		case state.LeaderID != 0 && isStalled:
			status.Detail = "stalled: no read completes; check the disk"
		case state.LeaderID != 0:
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
		if damage, isDamaged := errors.AsType[*etcdadapter.DamageError](err); isDamaged {
			r.recordDamage(damage)
		} else if errors.Is(err, etcdadapter.ErrRemoved) || errors.Is(err, errOutdated) || errors.Is(err, errSuperseded) {
			r.loadPosition()
			r.setState(false, err.Error())
		} else {
			return err
		}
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
		survey := r.member.surveyMembers(ctx)
		configuration, reports := r.collectReports(survey)
		decision := decideReplicaStart(r.member.config.Name, configuration, reports, isForced)
		if missing := r.findMissingContact(configuration, survey); missing != "" && decision.action == actionUseDisk && !isForced {
			decision = startDecision{detail: "no leader; waiting for " + missing}
		}
		if own := r.getStatus(); isSuperseded(r.member.config.Name, reports) && !own.HasOldDisks {
			if err := r.beginHistory(false, restart{Position: own.RestartPosition, HasOldDisks: true}); err != nil {
				return err
			}
		}
		restartPosition := findNewestPosition(reports)
		isNew := !slices.ContainsFunc(reports, func(member report) bool { return member.HasCommits }) // catalog.CheckNotReplaced guards an empty shard.
		if !isNew && (decision.action == actionUseDisk || decision.action == actionStartEmpty) {
			var err error
			if restartPosition, err = r.announceRestart(ctx, reports); err != nil && !isForced {
				decision = startDecision{detail: "no leader; " + err.Error()}
			}
		}
		isConfirmed := decision.action == actionUseDisk && isNew || decision.action == actionCopy && hasConfirmedVoter(configuration, survey, r.shardIndex)
		r.isConfirmed.Store(isConfirmed)
		r.mutex.Lock()
		r.status.IsNonVoter = !configuration.HasVoter(r.member.config.Name)
		hasOldDisks := r.status.HasOldDisks
		r.mutex.Unlock()
		// The other members must count this one as started from here on, also during a copy.
		r.setState(decision.action != actionWait && decision.action != actionIdle, decision.detail)
		var delay time.Duration
		switch decision.action {
		case actionUseDisk:
			r.committed = configuration
			return r.beginHistory(isConfirmed, restart{Position: restartPosition, HasOldDisks: hasOldDisks})
		case actionStartEmpty:
			return r.discardLog(configuration, restart{Position: restartPosition, IsEmptied: !isForced})
		case actionIdle:
			r.waitUntilAssigned(ctx)
			delay = waits.NextBackOff()
		case actionCopy:
			err := r.copyShard(ctx, reports)
			r.loadPosition()
			if err == nil {
				return r.beginHistory(isConfirmed, restart{Position: restartPosition})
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

// collectReports returns the shard's newest configuration, and a report for each of its replicas.
func (r *replica) collectReports(survey *kv.Survey) (configuration *control.ShardConfiguration, reports []report) {
	configuration = cmp.Or(survey.FindConfiguration(r.shardIndex), r.files.NewInitialConfiguration())
	for _, replica := range configuration.Replicas {
		status := survey.GetStatus(replica.Name)
		next := report{Member: credentials.Member{Name: replica.Name, Address: status.Address}, isReachable: status.Err == nil}
		if replica.Name == r.member.config.Name {
			next.isReachable, next.ShardStatus = true, r.getStatus()
		} else if next.isReachable {
			next.ShardStatus = status.Shards[r.shardIndex]
		}
		next.HasLeader = next.HasLeader && !next.isOutdated(configuration) // It may follow a leader of another history.
		reports = append(reports, next)
	}
	discardFormerHistories(configuration, reports)
	return configuration, reports
}
