package etcdadapter

import (
	"cmp"
	"context"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// probeKey never exists. Deleting it is a commit that changes nothing and works over the quota.
const probeKey = "c/probe"

// State is what a replica can report without waiting for its database.
type State struct {
	ReplicaID          uint64
	LeaderID           uint64 // 0 without a leader
	IsLeader           bool
	Term, AppliedIndex uint64
	DatabaseBytes      int64
	IsOverQuota        bool // at the last ClearQuotaAlarm
}

// GetState does not block.
func (s *Server) GetState() State {
	leader := s.etcd.Leader()
	return State{
		ReplicaID: uint64(s.etcd.MemberID()), LeaderID: uint64(leader),
		IsLeader: leader == s.etcd.MemberID(), Term: s.etcd.Term(), AppliedIndex: s.etcd.AppliedIndex(), DatabaseBytes: s.etcd.Backend().Size(),
		IsOverQuota: s.isOverQuota.Load(),
	}
}

// Statistics are the values of a replica's metrics.
type Statistics struct {
	State
	Revision, CompactedRevision, UsedBytes int64
	AlarmCount                             int
}

// GetStatistics may wait for a write to the database.
func (s *Server) GetStatistics() Statistics {
	return Statistics{
		State: s.GetState(), Revision: s.etcd.KV().Rev(), CompactedRevision: s.etcd.KV().FirstRev(),
		UsedBytes: s.etcd.Backend().SizeInUse(), AlarmCount: len(s.etcd.Alarms()),
	}
}

// WaitForCommits returns once the replica has applied every commit from before the call.
func (s *Server) WaitForCommits(ctx context.Context) error {
	startedAt := time.Now()
	err := s.etcd.LinearizableReadNotify(ctx)
	if err == nil {
		s.currentAt.Store(&startedAt)
	}
	return err
}

// TransferLeadership asks the leader to transfer the leadership to the voter replicaID.
func (s *Server) TransferLeadership(ctx context.Context, replicaID uint64) error {
	return s.etcd.MoveLeader(ctx, s.etcd.Lead(), replicaID)
}

// ReadLocalKey returns the replica's possibly stale entry of key, or nil.
func (s *Server) ReadLocalKey(key string) (*mvccpb.KeyValue, error) {
	result, err := s.etcd.KV().Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{})
	if err = cmp.Or(s.GetDamage(), err); err != nil || len(result.KVs) == 0 {
		return nil, err
	}
	return result.KVs[0], nil
}

// SyncDatabase makes the applied entries durable in the database.
func (s *Server) SyncDatabase() { s.etcd.KV().Commit() }

// CommitProbe returns once a majority has committed, and this replica has applied, a write that changes nothing.
func (s *Server) CommitProbe(ctx context.Context) error {
	_, err := s.etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(probeKey)})
	return err
}

// Snapshot is a consistent copy of the database, which Files.Install accepts.
type Snapshot interface {
	io.WriterTo
	io.Closer
	Size() int64
}

// OpenSnapshot includes every applied entry. The caller must close the result.
func (s *Server) OpenSnapshot() Snapshot { return s.etcd.Backend().Snapshot() }
