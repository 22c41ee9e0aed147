package etcdadapter

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	maintenanceTimeout = 10 * time.Second
	proposalTimeout    = 200 * time.Millisecond
)

// CompactIfLeader discards the revisions before revision.
func (s *Server) CompactIfLeader(ctx context.Context, revision int64) error {
	if revision <= max(1, s.etcd.KV().FirstRev()) || s.etcd.Leader() != s.etcd.MemberID() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	if _, err := s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: revision}); !errors.Is(err, mvcc.ErrCompacted) {
		return err
	}
	return nil
}

func (s *Server) isInTakedownReserve() bool {
	return kv.IsInTakedownReserve(s.etcd.Backend().SizeInUse(), s.etcd.Cfg.QuotaBackendBytes)
}

// ClearQuotaAlarm lets writes resume once this replica, which had exceeded the quota, has been
// defragmented by a restart. The leader also clears the alarm of a removed replica, which nobody else would.
func (s *Server) ClearQuotaAlarm(ctx context.Context) (err error) {
	alarms := s.etcd.Alarms()
	s.isOverQuota.Store(s.isInTakedownReserve() || slices.ContainsFunc(alarms, func(alarm *pb.AlarmMember) bool { return alarm.Alarm == pb.AlarmType_NOSPACE }))
	for _, alarm := range alarms {
		isOrphaned := s.etcd.Leader() == s.etcd.MemberID() && s.etcd.Cluster().Member(types.ID(alarm.MemberID)) == nil
		if alarm.Alarm == pb.AlarmType_NOSPACE && (isOrphaned || alarm.MemberID == uint64(s.etcd.MemberID()) && s.etcd.Backend().Size() < QuotaBytes*9/10) {
			ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
			_, err = s.etcd.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			cancel()
		}
	}
	return err
}

// AdvanceAppliedIndex commits an empty entry after etcd has applied a Raft snapshot, which does not
// update its applied index. Until the next entry the replica would refuse writes as overloaded, and
// a starting one would retry its own first write in a busy loop. Call it periodically.
func (s *Server) AdvanceAppliedIndex(ctx context.Context) {
	committedIndex, memberID := s.etcd.CommittedIndex(), uint64(s.etcd.MemberID())
	select {
	case <-s.etcd.ApplyWait(committedIndex):
		if s.etcd.AppliedIndex() < committedIndex {
			ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
			defer cancel()
			// The next call repeats a dropped proposal.
			_ = s.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(memberID), To: new(memberID), Entries: []*raftpb.Entry{{}}})
		}
	default:
	}
}
