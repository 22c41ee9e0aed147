package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	planInterval, stepInterval = time.Second, 100 * time.Millisecond
	stepTimeout                = 2 * time.Second
	// outdatedElectionCount is how many election timeouts a replica waits for a leader to send it the changes that it lacks.
	outdatedElectionCount = 5
)

var (
	errOutdated   = errors.New("the replica has no leader, and lacks a change of the shard's members")
	errSuperseded = errors.New("the replica has started on an old disk, and another member has a later one")
)

// followPlan moves the shards that this member leads towards the plan, until ctx ends. It keeps no
// state, so the next leader continues after a crash.
func (m *member) followPlan(ctx context.Context) {
	for delay := planInterval; wait.Sleep(ctx, delay); {
		delay = planInterval
		readContext, cancel := context.WithTimeout(ctx, stepTimeout)
		plan, revision, err := membership.ReadPlan(readContext, m.store.Store)
		cancel()
		if err != nil || plan == nil {
			continue
		}
		m.plan.Store(plan)
		if err := m.saveContacts(plan); err != nil {
			m.node.Logger.Error("save "+contactsFile, "error", err)
			continue
		}
		if plan.IsUnrecorded && m.replicas[0].getStatus().IsLeader {
			if err := m.recordPlan(ctx, *plan, revision); err != nil {
				m.node.Logger.Warn("the change of members waits for the storage nodes", "error", err)
			} else {
				delay = 0
			}
		}
		getSurvey := sync.OnceValue(func() *kv.Survey { return m.surveyMembers(ctx) })
		var steps sync.WaitGroup
		for _, replica := range m.replicas {
			if status := replica.getStatus(); status.IsLeader && !status.IsUnconfirmed && !plan.IsReached(replica.shardIndex, status.Configuration) {
				delay = stepInterval
				steps.Go(func() { replica.takeStep(ctx, plan, getSurvey()) })
			}
		}
		steps.Wait()
	}
}

// recordPlan allows the steps of plan, once the storage nodes would refuse to confirm a disk from before it.
func (m *member) recordPlan(ctx context.Context, plan membership.Plan, revision int64) error {
	fence, err := m.store.GetFence(ctx)
	if err != nil {
		return err
	}
	nodes, err := listStorageNodes(ctx, m.store.Registry)
	if err != nil {
		return err
	} else if err := recordCommit(ctx, m.node.Credentials, selectActiveNodes(nodes), control.Commit{Incarnation: fence.Incarnation, Revision: revision}); err != nil {
		return err
	}
	plan.IsUnrecorded = false
	_, err = m.store.Shards[0].Txn(ctx).If(kv.HasRevision(schema.MemberPlanKey, revision)).Then(clientv3.OpPut(schema.MemberPlanKey, schema.EncodeValue(plan))).Commit()
	return err
}

func (r *replica) takeStep(ctx context.Context, plan *membership.Plan, survey *kv.Survey) {
	server := r.server.Load()
	if server == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	configuration := server.GetConfiguration()
	step := plan.FindStep(r.shardIndex, configuration, survey)
	var err error
	switch {
	case step.Action == membership.ActionAdd:
		err = server.AddLearner(ctx, configuration, step.Replica.Member)
	case step.Action == membership.ActionPromote:
		err = server.PromoteLearner(ctx, step.Replica.ID)
	case step.Action == membership.ActionRemove && step.Replica.Name == r.member.config.Name: // Its successor needs no election.
		successors := plan.Shards[r.shardIndex]
		step.Detail += " after a transfer of its leadership"
		err = server.TransferLeadership(ctx, configuration.FindReplica(successors[r.shardIndex%len(successors)]).ID)
	case step.Action == membership.ActionRemove:
		err = server.RemoveReplica(ctx, step.Replica.ID)
	default:
		return
	}
	if err == nil { // A log stores the commit of a change only with its next entry. After a crash, the voters would otherwise need this one's disk.
		err = server.CommitProbe(ctx)
	}
	r.logger.Info("change of members", "step", step.Detail, "error", err)
}

func (m *member) isLeaving(shardIndex int) bool {
	plan := m.plan.Load()
	return plan != nil && !slices.Contains(plan.Shards[shardIndex], m.config.Name)
}

// checkConfiguration returns the error with which the running replica, which last had a leader at servedAt, must start again.
func (r *replica) checkConfiguration(survey *kv.Survey, servedAt time.Time) error {
	own := r.getStatus()
	if slices.Contains(own.Configuration.RemovedIDs, own.ReplicaID) {
		return etcdadapter.ErrRemoved
	} else if survey == nil || survey.FindConfiguration(r.shardIndex) == nil {
		return nil
	}
	if own.IsUnconfirmed {
		if _, reports := r.collectReports(survey); isSuperseded(r.member.config.Name, reports) {
			return errSuperseded
		}
	}
	newest := survey.FindConfiguration(r.shardIndex)
	servingCount, voterCount := survey.CountServingVoters(r.shardIndex)
	if servingCount > 0 && slices.Contains(newest.RemovedIDs, own.ReplicaID) {
		return etcdadapter.ErrRemoved
	}
	// It stays while a voter is unreachable, because it could then not start again.
	isForced := time.Now().UnixNano() < r.member.forcedUntil.Load()
	reachable := slices.DeleteFunc(survey.ListVoters(r.shardIndex), func(voter kv.MemberStatus) bool { return voter.Err != nil })
	if newest.CountSteps() > own.Configuration.CountSteps() && (servingCount > 0 || len(reachable) == voterCount || isForced) &&
		time.Since(servedAt) > outdatedElectionCount*r.member.config.ElectionTimeout {
		return errOutdated
	}
	return nil
}

// waitUntilAssigned returns when the member may have a replica of the shard, or ctx ends. Meanwhile it deletes a removed one.
func (r *replica) waitUntilAssigned(ctx context.Context) {
	for wait.Sleep(ctx, stepInterval) {
		survey := r.member.survey.Load()
		if survey == nil {
			continue
		}
		configuration := survey.FindConfiguration(r.shardIndex)
		if configuration == nil {
			continue
		} else if configuration.FindReplica(r.member.config.Name) != nil {
			return
		}
		if slices.Contains(configuration.RemovedIDs, r.getStatus().ReplicaID) && membership.AreCurrent(configuration.ListVoters(), r.shardIndex, configuration, survey) {
			r.removeFiles()
		}
	}
}

func (r *replica) removeFiles() {
	err := r.files.Remove()
	for _, suffix := range []string{incarnationSuffix, forcedRecoverySuffix, unconfirmedSuffix, lateNodesSuffix} {
		if removalErr := os.Remove(r.files.Directory + suffix); !errors.Is(removalErr, fs.ErrNotExist) {
			err = errors.Join(err, removalErr)
		}
	}
	r.logger.Info("deleted the removed replica", "error", err)
	r.forcedRecovery.Store(nil)
	r.mutex.Lock()
	r.status.Incarnation, r.status.Damage, r.status.IsUnconfirmed, r.isDamaged = 0, "", false, false
	r.status.RestartPosition, r.status.HasOldDisks, r.status.IsEmptied = control.LogPosition{}, false, false
	r.mutex.Unlock()
	r.loadPosition()
	debug.FreeOSMemory()
}
