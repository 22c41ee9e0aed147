package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const checkInterval = 200 * time.Millisecond

// serve runs and maintains etcd until ctx ends, or returns an *etcdadapter.DamageError, etcdadapter.ErrRemoved, errOutdated or errSuperseded.
func (r *replica) serve(ctx context.Context) error {
	config := &r.member.config
	addresses, err := kv.GetShardAddresses(config.Listen, r.shardIndex)
	if err != nil {
		return err
	}
	r.setState(true, "loading the database")
	server, err := etcdadapter.StartServer(etcdadapter.Config{
		Node: r.member.node, Files: r.files, ShardIndex: r.shardIndex, Addresses: addresses, ElectionTimeout: config.ElectionTimeout, LogLevel: config.LogLevel,
		GetRefusal: r.getRefusal, Peers: r.member.peers, Committed: r.committed,
	})
	if err != nil {
		return err
	}
	isStopped := make(chan struct{})
	defer close(isStopped)
	go enforceStop(server, isStopped)
	defer server.Stop()
	r.server.Store(server)
	defer r.server.Store(nil)
	defer r.lastCommit.Store(nil)
	ctx, cancel := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	defer monitors.Wait()
	defer cancel()
	monitors.Go(func() { r.trackProgress(ctx, server) })
	monitors.Go(func() { r.confirmHistory(ctx, server) })
	monitors.Go(func() { scrubDatabase(ctx, server) })
	monitors.Go(func() { wait.Repeat(ctx, comparisonInterval, func() { r.compareWithMajority(ctx, server) }) })
	r.previousRevision = 0
	r.logger.Info("serving", "revision", server.GetStatistics().Revision)
	checkTicker, compactionTimer := time.NewTicker(checkInterval), time.NewTimer(r.getCompactionDelay(time.Now()))
	for servedAt := time.Now(); ; {
		select {
		case err := <-server.Failures(): // etcd stops when it learns of its removal.
			return cmp.Or(r.checkConfiguration(r.member.surveyMembers(ctx), time.Now()), err)
		case <-checkTicker.C:
			if err := server.GetDamage(); err != nil {
				return err
			}
			if status := r.getStatus(); status.HasLeader && !status.IsUnconfirmed {
				servedAt = time.Now()
			}
			if err := r.checkConfiguration(r.member.survey.Load(), servedAt); err != nil {
				return err
			}
			r.closeForcedShard(ctx, server)
			if err := server.ClearQuotaAlarm(ctx); err != nil {
				r.logger.Warn("clear quota alarm", "error", err)
			}
			server.AdvanceAppliedIndex(ctx)
			if err := r.saveIncarnation(server); err != nil {
				return err
			}
		case <-compactionTimer.C:
			r.compactRevisions(ctx, server)
			compactionTimer.Reset(r.getCompactionDelay(time.Now()))
		case <-ctx.Done():
			return nil
		}
	}
}

// getCompactionDelay returns the time until the shard's next compaction. The shards' compactions are spread
// evenly over the interval by the wall clock, so they stay apart across restarts.
func (r *replica) getCompactionDelay(now time.Time) time.Duration {
	interval := r.member.config.CompactionInterval
	offset := interval / time.Duration(len(r.member.replicas)) * time.Duration(r.shardIndex)
	return interval - (time.Duration(now.UnixNano())-offset)%interval
}

// compactRevisions discards the revisions that were already old at its previous call.
func (r *replica) compactRevisions(ctx context.Context, server *etcdadapter.Server) {
	revision := r.previousRevision
	r.previousRevision = server.GetStatistics().Revision
	if err := server.CompactIfLeader(ctx, revision); err != nil {
		r.logger.Warn("compact", "revision", revision, "error", err)
	}
}
