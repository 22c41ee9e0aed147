package metadata

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	statusTimeout     = time.Second
	catchUpRetryDelay = 10 * time.Millisecond
)

// replica is this member's part of one shard.
type replica struct {
	member     *member
	shardIndex int
	files      *replicaFiles
	logger     *slog.Logger
	server     atomic.Pointer[etcdserver.EtcdServer] // nil unless etcd is running
	raftNode   raft.Node                             // set before server
	// isCaughtUp is set once the running replica has applied the commits from before its start.
	isCaughtUp atomic.Bool
	// previousRevision is the revision at the shard's previous turn for compaction.
	previousRevision int64

	mutex  sync.Mutex
	status control.ShardStatus // only Started, Detail, Position and Incarnation are kept here
}

func openReplica(self *member, shardIndex int) (*replica, error) {
	files, err := newReplicaFiles(self.node.Credentials, self.index, shardIndex, self.config.DataDir)
	if err != nil {
		return nil, err
	}
	opened := &replica{member: self, shardIndex: shardIndex, files: files, logger: self.node.Logger.With("shard", shardIndex)}
	opened.loadPosition()
	opened.status.Incarnation, err = files.readIncarnation()
	return opened, err
}

func (r *replica) loadPosition() {
	position, err := r.files.readPosition()
	if err != nil {
		r.logger.Error("the log is unreadable; the replica counts as empty", "directory", r.files.directory, "error", err)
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
		leader := server.Leader()
		status.HasLeader, status.IsLeader = leader != 0 && r.isCaughtUp.Load(), leader == server.MemberID()
		status.AppliedIndex, status.DatabaseBytes = server.AppliedIndex(), server.Backend().Size()
		switch {
		case status.IsLeader:
			status.Detail = "leader"
		case status.HasLeader:
			status.Detail = "follower"
		case leader != 0:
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
func (r *replica) waitUntilCaughtUp(ctx context.Context, server *etcdserver.EtcdServer) {
	for server.LinearizableReadNotify(ctx) != nil {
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
			_, err := r.files.prepareDatabase(r.files.directory)
			return err
		case actionStartEmpty:
			return r.files.install(nil)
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
	for index, status := range GetStatuses(ctx, r.member.node.Client, identity.Identity) {
		reports[index].name = identity.Members[index].Name
		if status.Err == nil {
			reports[index].isReachable, reports[index].ShardStatus = true, status.Shards[r.shardIndex]
		}
	}
	reports[r.member.index].isReachable, reports[r.member.index].ShardStatus = true, r.getStatus()
	return reports
}

// Status is the answer of one member, or the reason that there is none.
type Status struct {
	control.MemberStatus
	Err error
}

// GetStatuses asks all members concurrently and returns their statuses in the order of identity.
func GetStatuses(ctx context.Context, client *http.Client, identity credentials.Identity) []Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]Status, len(identity.Members))
	var group sync.WaitGroup
	for index, member := range identity.Members {
		group.Go(func() {
			status, err := control.GetMemberStatus.Call(ctx, client, member.Address, &control.Empty{})
			if err == nil && (status.Name != member.Name || len(status.Shards) != identity.ShardCount) {
				err = fmt.Errorf("%s is member %q with %d shards, expected %q with %d", member.Address, status.Name, len(status.Shards), member.Name, identity.ShardCount)
			}
			if statuses[index].Name, statuses[index].Err = member.Name, err; err == nil {
				statuses[index].MemberStatus = *status
			}
		})
	}
	group.Wait()
	return statuses
}
