package metadata

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

const maintenanceTimeout = 10 * time.Second

// getCompactionDelay returns the time until the shard's next turn. The shards' turns are spread
// evenly over the interval by the wall clock, so they stay apart across restarts.
func (r *replica) getCompactionDelay(now time.Time) time.Duration {
	interval := r.member.config.CompactionInterval
	offset := interval / time.Duration(len(r.member.replicas)) * time.Duration(r.shardIndex)
	return interval - (time.Duration(now.UnixNano())-offset)%interval
}

// compact makes the leader discard the revisions that were already old at its previous turn.
func (r *replica) compact(ctx context.Context, server *etcdserver.EtcdServer) {
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	revision := r.previousRevision
	r.previousRevision = server.KV().Rev()
	if revision > server.KV().FirstRev() && revision > 1 && server.Leader() == server.MemberID() {
		if _, err := server.Compact(ctx, &pb.CompactionRequest{Revision: revision}); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			r.logger.Warn("compact", "revision", revision, "error", err)
		}
	}
}

// clearQuotaAlarm lets writes resume once this replica, which had exceeded the quota, has been
// defragmented by a restart.
func (r *replica) clearQuotaAlarm(ctx context.Context, server *etcdserver.EtcdServer) {
	for _, alarm := range server.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE && alarm.MemberID == uint64(server.MemberID()) && server.Backend().Size() < quotaBytes*9/10 {
			ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
			_, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			cancel()
			r.logger.Warn("clear quota alarm", "error", err)
		}
	}
}

// advanceAppliedIndex commits an empty entry after etcd has applied a Raft snapshot, which does not
// update its applied index. Until the next entry the replica would refuse writes as overloaded, and
// a starting one would retry its own first write in a busy loop.
func (r *replica) advanceAppliedIndex(ctx context.Context, server *etcdserver.EtcdServer) {
	committedIndex := server.CommittedIndex()
	select {
	case <-server.ApplyWait(committedIndex):
		if server.AppliedIndex() < committedIndex {
			ctx, cancel := context.WithTimeout(ctx, checkInterval)
			defer cancel()
			_ = r.raftNode.Propose(ctx, nil) // the next check repeats a dropped proposal
		}
	default:
	}
}

// registerMetrics exports the replica's state. etcd's own metrics are global to the process, so
// they would mix the shards.
func (r *replica) registerMetrics() {
	register := func(name, help string, read func(*etcdserver.EtcdServer) int64) {
		r.member.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vodstore_metadata_" + name, Help: help, ConstLabels: prometheus.Labels{"shard": strconv.Itoa(r.shardIndex)},
		}, func() float64 {
			if server := r.server.Load(); server != nil {
				return float64(read(server))
			}
			return 0
		}))
	}
	type server = *etcdserver.EtcdServer
	register("has_leader", "1 if the replica is running and has a leader.", func(s server) int64 { return convertBool(s.Leader() != 0) })
	register("is_leader", "1 if the replica is the leader.", func(s server) int64 { return convertBool(s.Leader() == s.MemberID()) })
	register("term", "Raft term; it increases with each election.", func(s server) int64 { return int64(s.Term()) })
	register("applied_index", "Index of the last applied Raft entry.", func(s server) int64 { return int64(s.AppliedIndex()) })
	register("revision", "Current revision.", func(s server) int64 { return s.KV().Rev() })
	register("compacted_revision", "Oldest retained revision; -1 before the first compaction.", func(s server) int64 { return s.KV().FirstRev() })
	register("database_bytes", "Size of the database file.", func(s server) int64 { return s.Backend().Size() })
	register("database_used_bytes", "Size of the database without its free pages.", func(s server) int64 { return s.Backend().SizeInUse() })
	register("quota_bytes", "Database size at which writes are refused.", func(server) int64 { return quotaBytes })
	register("alarms", "Number of active etcd alarms, which block writes.", func(s server) int64 { return int64(len(s.Alarms())) })
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
