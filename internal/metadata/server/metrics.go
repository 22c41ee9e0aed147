package server

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
)

// registerMetrics exports the replica's state. etcd's own metrics are global to the process, so
// they would mix the shards.
func (r *replica) registerMetrics() {
	registerGauge := func(name, help string, read func() int64) {
		r.member.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vodstore_metadata_" + name, Help: help, ConstLabels: prometheus.Labels{"shard": strconv.Itoa(r.shardIndex)},
		}, func() float64 { return float64(read()) }))
	}
	registerGauge("damaged", "1 while the database is damaged, and for 10 minutes after its replacement.", func() int64 { return convertBool(r.getStatus().Damage != "") })
	register := func(name, help string, read func(etcdadapter.Statistics) int64) {
		registerGauge(name, help, func() int64 {
			if server := r.server.Load(); server != nil {
				return read(server.GetStatistics())
			}
			return 0
		})
	}
	type statistics = etcdadapter.Statistics
	register("has_leader", "1 if the replica has a leader and completes reads.", func(statistics) int64 { return convertBool(r.getStatus().HasLeader) })
	register("is_leader", "1 if the replica is the leader.", func(statistics) int64 { return convertBool(r.getStatus().IsLeader) })
	register("is_voter", "1 if the replica runs and votes; 0 for a learner, and for a shard that is not on this member.", func(statistics) int64 { return convertBool(!r.getStatus().IsNonVoter) })
	register("term", "Raft term; it increases with each election.", func(s statistics) int64 { return int64(s.Term) })
	register("applied_index", "Index of the last applied Raft entry.", func(s statistics) int64 { return int64(s.AppliedIndex) })
	register("revision", "Current revision.", func(s statistics) int64 { return s.Revision })
	register("compacted_revision", "Oldest retained revision; -1 before the first compaction.", func(s statistics) int64 { return s.CompactedRevision })
	register("database_bytes", "Size of the database file.", func(s statistics) int64 { return s.DatabaseBytes })
	register("database_used_bytes", "Size of the database without its free pages.", func(s statistics) int64 { return s.UsedBytes })
	register("quota_bytes", "Database size at which writes are refused.", func(statistics) int64 { return etcdadapter.QuotaBytes })
	register("alarms", "Number of active etcd alarms, which block writes.", func(s statistics) int64 { return int64(s.AlarmCount) })
}

func convertBool(value bool) int64 {
	if value {
		return 1
	}
	return 0
}
