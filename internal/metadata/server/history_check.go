package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/membership"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// reportDelay is how long a replica that has a majority of the reports waits for the rest.
const reportDelay = 500 * time.Millisecond

// historyCheck compares one running replica with the storage nodes.
type historyCheck struct {
	*replica
	own *kv.Shard // bypasses the refusal
	// nodes were listed and first asked at listedAt.
	nodes     []cluster.Node
	listedAt  time.Time
	lateNodes []lateNodes
}

// checkHistory returns nil if no restarted shard lacks a write, an election or a change of nodes or members.
func (c *historyCheck) checkHistory(ctx context.Context, restartedAt time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout) // A survey may wait for a silent member.
	defer cancel()
	commit, _, err := readLastCommit(ctx, c.own)
	if err != nil {
		return err
	}
	c.lastCommit.Store(&commit)
	if stored, err := c.own.ReadKeys(ctx, schema.ReconcileKey); err != nil || registry.IsShardClosed(stored) {
		return err
	}
	store := c.member.store.Store
	if first := c.member.replicas[0]; c.replica == first {
		store = &kv.Store{Shards: slices.Concat([]*kv.Shard{c.own}, store.Shards[1:])}
	} else if first.server.Load() != nil && !first.isConfirmed.Load() {
		return first.getRefusal()
	}
	nodeRegistry := registry.New(store, nil)
	state, err := nodeRegistry.ReadControlState(ctx)
	if err != nil || state.AwaitsRebuild(commit.Incarnation) {
		return err
	}
	if c.nodes, err = listStorageNodes(ctx, nodeRegistry); err != nil {
		return err
	} else if c.listedAt.Before(restartedAt) {
		c.listedAt = time.Now()
	}
	// The reports precede the survey and the read, because another voter may already accept writes.
	reports := c.member.storageReports.collect(ctx, c.nodes, restartedAt, 0)
	survey := c.member.surveyMembers(ctx)
	late := lateNodes{ComparedAt: time.Now(), Names: listSilentNodes(c.nodes, reports)}
	var fence cluster.Fence
	if late.Commit, fence, err = readLastCommit(ctx, c.own); err != nil {
		return err
	}
	if len(c.nodes) > 0 {
		err = c.compareShard(reports, late.Commit, fence)
		for shardIndex := 0; err == nil && shardIndex < len(store.Shards); shardIndex++ {
			if shardIndex != c.shardIndex {
				err = compareOtherShard(reports, survey, shardIndex, state.AwaitsRebuild)
			}
		}
	}
	if err != nil {
		return err
	} else if err := c.checkReportCount(reports); err != nil {
		return err
	} else if err := c.checkPlannedVoters(ctx, store, survey); err != nil {
		return err
	} else if err := c.checkLeader(survey); err != nil || len(late.Names) == 0 {
		return err
	}
	return c.addLateNodes(late)
}

func readLastCommit(ctx context.Context, shard *kv.Shard) (commit control.Commit, fence cluster.Fence, err error) {
	response, err := shard.Get(ctx, schema.FenceKey)
	if err != nil {
		return commit, fence, err
	}
	_, err = schema.DecodeOptionalValue(response.Kvs, &fence)
	return control.Commit{Incarnation: fence.Incarnation, Revision: response.Header.Revision}, fence, err
}

func listSilentNodes(nodes []cluster.Node, reports map[string]storageReport) (names []string) {
	for _, node := range nodes {
		if _, isReported := reports[node.Name]; !isReported {
			names = append(names, node.Name)
		}
	}
	return names
}

func newOldDisksError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s: start the members with the present disks, or %s", errOldDisks, fmt.Sprintf(format, arguments...), recoveryAdvice)
}

// compareShard returns errOldDisks if a report is later than the replica's commit or fence, which were read after it.
func (c *historyCheck) compareShard(reports map[string]storageReport, commit control.Commit, fence cluster.Fence) error {
	if err := compareCommits(reports, c.shardIndex, commit); err != nil || c.shardIndex > 0 { // Only shard 0 holds elections.
		return err
	}
	for name, report := range reports {
		if fence.Precedes(report.Fence) {
			return newOldDisksError("the catalog has the controller's fence %+v, but %s knows %+v", fence, name, report.Fence)
		}
	}
	return nil
}

func compareCommits(reports map[string]storageReport, shardIndex int, commit control.Commit) error {
	for name, report := range reports {
		if known, _ := report.getCommit(shardIndex); commit.Compare(known) < 0 {
			return newOldDisksError("shard %d has incarnation %d and revision %d, but %s knows incarnation %d and revision %d",
				shardIndex, commit.Incarnation, commit.Revision, name, known.Incarnation, known.Revision)
		}
	}
	return nil
}

// compareOtherShard returns an error while a shard that restarts is not known to be current. Its disks are those of this shard too, which
// has copies of its state, such as the site's role. A shard that lacks members or disks for a restart keeps no other closed.
func compareOtherShard(reports map[string]storageReport, survey *kv.Survey, shardIndex int, awaitsRebuild func(incarnation uint64) bool) error {
	var commits []control.Commit
	voters := survey.ListVoters(shardIndex)
	diskCount, isReachable := 0, true
	for _, voter := range voters {
		if voter.Err != nil {
			isReachable = false
			continue
		}
		shard := voter.Shards[shardIndex]
		if shard.HasLeader && shard.RestartPosition.IsZero() { // It is confirmed, or runs v0.8.0, which reports no commit.
			return nil
		} else if shard.Commit != nil {
			commits = append(commits, *shard.Commit)
		}
		if !shard.Position.IsZero() {
			diskCount++
		}
	}
	if len(commits) == 0 && isReachable && diskCount > len(voters)/2 {
		return fmt.Errorf("%w: waiting for shard %d to elect a leader", errComparing, shardIndex)
	} else if len(commits) == 0 {
		return nil
	}
	commit := slices.MaxFunc(commits, control.Commit.Compare)
	if awaitsRebuild(commit.Incarnation) {
		return nil
	}
	return compareCommits(reports, shardIndex, commit)
}

func (c *historyCheck) checkReportCount(reports map[string]storageReport) error {
	active := selectActiveNodes(c.nodes)
	reportedCount := len(active) - len(listSilentNodes(active, reports))
	if reportedCount <= len(active)/2 && len(active) > 0 {
		return fmt.Errorf("%w: %d of %d have answered, expected a majority: start more of them, or if they are lost %s", errUnconfirmed, reportedCount, len(active), recoveryAdvice)
	} else if len(listSilentNodes(c.nodes, reports)) > 0 && time.Since(c.listedAt) < reportDelay {
		return errComparing
	}
	return nil
}

// checkLeader keeps a replica with a present disk from serving as the follower of an old one.
func (c *historyCheck) checkLeader(survey *kv.Survey) error {
	if status := c.getStatus(); status.IsLeader || hasConfirmedVoter(status.Configuration, survey, c.shardIndex) {
		return nil
	}
	return errComparing
}

// checkPlannedVoters detects disks that have the last plan, but lack some of its steps.
func (c *historyCheck) checkPlannedVoters(ctx context.Context, store *kv.Store, survey *kv.Survey) error {
	configuration := c.getStatus().Configuration
	plan, _, err := membership.ReadPlan(ctx, store)
	if err != nil || plan == nil || plan.IsReached(c.shardIndex, configuration) {
		return err
	}
	survey.Extend(ctx, c.member.node.Client, plan.Members)
	if newest := survey.FindConfiguration(c.shardIndex); newest != nil && newest.CountSteps() > configuration.CountSteps() {
		return fmt.Errorf("another member has a later configuration of shard %d: start all of its members", c.shardIndex)
	}
	for _, name := range plan.Shards[c.shardIndex] {
		if !configuration.HasVoter(name) && survey.GetStatus(name).Err != nil {
			return fmt.Errorf("the catalog has restarted while %s was being added to shard %d: start that member, or if it is lost %s", name, c.shardIndex, recoveryAdvice)
		}
	}
	return nil
}
