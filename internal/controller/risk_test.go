package controller

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestVideosWithoutRedundancyAreCriticalAndListed(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 2)
	retained, current := c.upload("pilot", 1), c.upload("pilot", 1)
	term, _ := c.startLeader()
	c.setDown(true, 1, 2, 3)
	c.waitUntilDegraded(term, map[int]int{3: 2})
	c.waitUntil(func(t *assert.CollectT) { // a poll of a running node may have timed out
		require.Equal(t, "2 videos lack fragments", term.getStatus().Health.Conditions[2].Message)
	})

	c.setDown(true, 4)
	c.waitUntilDegraded(term, map[int]int{4: 2})
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, api.Condition{Level: api.HealthCritical, Message: "2 videos stop playing with one more failure", VideosAtRisk: true}, term.getStatus().Health.Conditions[0])
		list, err := term.serveVideosAtRisk(c.t.Context(), &control.RiskRequest{Limit: 2})
		require.NoError(t, err)
		down := []string{"storage-1", "storage-2", "storage-3", "storage-4"}
		require.ElementsMatch(t, []api.VideoAtRisk{
			{ID: "pilot", Version: retained.Version.String(), AvailableFragments: 8, UnavailableNodes: down},
			{ID: "pilot", Version: current.Version.String(), AvailableFragments: 8, UnavailableNodes: down, Current: true},
		}, list.Videos)
		require.Empty(t, list.NextAfter)
	})
}

func TestVideoThatDependsOnAZoneIsListedOnce(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 0, 1)
	for index := range video.TotalFragments {
		c.addNode(fmt.Sprint("zone-", index/7))
	}
	expected := api.VideoAtRisk{ID: "pilot", Version: c.upload("pilot", 1).Version.String(), Current: true, AvailableFragments: 12, RequiredZone: "zone-0"}
	term, _ := c.startLeader()
	checkList := func(collected *assert.CollectT) {
		list, err := term.serveVideosAtRisk(t.Context(), &control.RiskRequest{Limit: 10})
		require.NoError(collected, err)
		require.Equal(collected, &api.RiskList{Videos: []api.VideoAtRisk{expected}}, list)
	}
	c.waitUntil(checkList)
	c.setDown(true, 1)
	expected.AvailableFragments, expected.UnavailableNodes = 11, []string{"storage-1"}
	c.waitUntil(checkList)
}

func TestCountsAreStaleUntilANewLeaderHasScanned(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	c.setDown(true, 1)
	require.True(t, c.newIdleLeader().getStatus().Durability.Stale)
}

// A node that has lost its files answers every poll. Only its audit finds the loss.
func TestCountsAreStaleUntilEachSessionOfANodeIsAudited(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	for id := video.NodeID(1); id <= 5; id++ {
		clear(c.getNode(id).isCorrupt)
	}
	term := c.electLeader()
	nodes, err := c.catalog.ListNodes(t.Context())
	require.NoError(t, err)
	for _, polled := range term.fleet.SetNodes(t.Context(), nodes) {
		c.runUntilCleanup(func(context.Context) { term.fleet.RunPolls(polled, term.repairer.ReportDamaged) })
	}
	c.runUntilCleanup(term.repairer.Run)
	checkUnknown := func() {
		require.True(t, term.getStatus().Durability.Stale)
		list, err := term.serveVideosAtRisk(t.Context(), &control.RiskRequest{Limit: 1})
		require.NoError(t, err)
		require.True(t, list.Stale)
	}
	registry := prometheus.NewRegistry()
	newMetrics(registry, func() *leader { return term })
	listMetrics := func() (names []string) {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			names = append(names, family.GetName())
		}
		return names
	}
	c.waitUntil(func(t *assert.CollectT) { require.False(t, term.repairer.GetDurability().Stale) })
	checkUnknown()
	require.NotContains(t, listMetrics(), metricPrefix+"unreadable_videos")

	ctx, stopAudits := context.WithCancel(t.Context())
	var audits sync.WaitGroup
	audits.Go(func() { term.auditor.Run(ctx) })
	c.waitUntil(func(t *assert.CollectT) {
		durability := term.getStatus().Durability
		require.False(t, durability.Stale)
		require.Equal(t, 1, durability.UnreadableVideos)
	})
	require.Contains(t, listMetrics(), metricPrefix+"unreadable_videos")
	stopAudits()
	audits.Wait()

	session := term.fleet.GetView().Get(6).Session
	c.setDown(false, 6) // restarts it
	c.waitUntil(func(t *assert.CollectT) { require.NotEqual(t, session, term.fleet.GetView().Get(6).Session) })
	checkUnknown()
}

func TestUploadDuringAnAuditIsCountedOnlyAfterItsFilesAreChecked(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term := c.newIdleLeader()
	scan := term.repairer.StartScan(term.fleet.GetView(), nil)
	intact, lost := c.upload("intact", 1), c.upload("lost", 1)
	c.update(func() {
		for _, home := range lost.Homes[:5] {
			delete(c.getNode(home.Node).isCorrupt, home.Key(lost.Version))
		}
	})
	// The inventories preceded both uploads, so all their files look absent.
	for _, record := range []*video.Record{intact, lost} {
		scan.Visit(t.Context(), c.getPlacement(record), record.Homes[:], nil)
	}
	scan.Finish(true)
	require.Equal(t, map[int]int{5: 1}, term.repairer.GetDurability().ByMissingFragments)
	require.Equal(t, []string{"lost"}, term.repairer.GetDurability().UnreadableVideoIDs)
}

func TestAuditCountsAbsentFilesOfANewVideoWithConfirmedDamage(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term := c.newIdleLeader()
	view := term.fleet.GetView()
	lost := c.upload("lost", 1)
	server := *view.Get(lost.Homes[0].Node)
	server.Status.Damaged = []control.StoredCopy{{Key: lost.Homes[0].Key(lost.Version)}}
	term.repairer.ReportDamaged(&server)
	require.Equal(t, 1, term.repairer.StartScan(view, nil).Visit(t.Context(), c.getPlacement(lost), nil, nil))

	c.update(func() {
		for _, home := range lost.Homes[1:5] {
			delete(c.getNode(home.Node).isCorrupt, home.Key(lost.Version))
		}
	})
	require.Equal(t, 5, term.repairer.StartScan(view, nil).Visit(t.Context(), c.getPlacement(lost), lost.Homes[:5], nil))
	require.Equal(t, []string{"lost"}, term.repairer.GetDurability().UnreadableVideoIDs)
}

func TestHealthNamesStoppedDrainedNodesThatCanBreakAQuorum(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 17, 1)
	stoppedIDs := []video.NodeID{13, 14, 15, 16, 17}
	for _, id := range stoppedIDs {
		_, err := c.catalog.UpdateNode(t.Context(), c.getNode(id).Name, func(stored *cluster.Node) error {
			stored.Mode = cluster.ModeDrained
			return nil
		})
		require.NoError(t, err)
	}
	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { require.Empty(t, term.getStatus().Health.Conditions) })
	c.setDown(true, stoppedIDs...)
	c.waitUntil(func(t *assert.CollectT) {
		conditions := term.getStatus().Health.Conditions
		require.Len(t, conditions, 1)
		require.Contains(t, conditions[0].Message, "vodstore node remove")
		require.Len(t, conditions[0].Nodes, len(stoppedIDs))
	})
}
