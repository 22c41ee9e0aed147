package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestAuditOverItsKeyBudgetNarrowsToTheDifferingBuckets(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	var records []*video.Record
	for index := range 30 {
		records = append(records, c.upload(fmt.Sprint("video-", index), 1))
	}
	for _, id := range []video.NodeID{3, 4} {
		delete(c.getNode(id).isCorrupt, records[7].Homes[id-1].Key(records[7].Version))
	}
	c.getNode(5).isCorrupt[records[7].Homes[4].Key(records[7].Version)] = true
	c.getNode(6).isCorrupt[video.CopyKey{Version: records[7].Version, ID: video.NewCopyID()}] = true
	c.getNode(5).hasUnreadableHeaders, c.getNode(6).hasUnreadableHeaders = true, true
	s := &surveyor{leader: c.newIdleLeader(), audits: map[video.NodeID]*auditState{}}
	view := s.fleet.getView()
	s.updateAudits(view, true)
	runAudit := func() int {
		audit := s.startAudit(t.Context(), view, s.audits, 0)
		require.NoError(t, s.newSurvey(view, audit, nil).run(t.Context()))
		audit.finish()
		return len(audit.entries)
	}
	require.Zero(t, runAudit(), "no node lists its keys")
	for id, state := range s.audits {
		expected := control.BucketSet{}
		if 3 <= id && id <= 6 {
			expected.Add(control.GetInventoryBucket(records[7].Version))
		}
		require.Equal(t, expected, state.buckets, "node %d", id)
	}
	s.queue = newTaskQueue(maxQueuedTasks)
	for _, id := range []video.NodeID{4, 5, 6} {
		s.audits[id].buckets = control.BucketSet{}
	}
	runAudit()
	require.Equal(t, []video.Copy{records[7].Homes[2]}, s.queue.pop(func(priority) bool { return true }).absent)
}

// Files of deleted versions are kept while deletion is suspended, and only an audit finds them again.
func TestAuditThatResumesDeletionIsFollowedByAnother(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	s := &surveyor{leader: c.newIdleLeader(), audits: map[video.NodeID]*auditState{}}
	s.garbage.shards[0].isSuspended.Store(true)
	for _, expected := range []bool{true, false} {
		require.NoError(t, s.runSurvey(t.Context(), s.fleet.getView(), nil))
		require.Equal(t, expected, s.isAuditDue())
	}
}

func TestSurveyThatWaitedDoesNotDelayTheNextOne(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	c.drain(1)
	s := &surveyor{leader: c.newIdleLeader(), audits: map[video.NodeID]*auditState{}}
	view := s.fleet.getView()
	c.mutex.Lock() // delays the inventories
	time.AfterFunc(2*maxIdleSurveyInterval/scanCostFactor, c.mutex.Unlock)
	require.NoError(t, s.runSurvey(t.Context(), view, nil))
	s.finishedAt = s.finishedAt.Add(-maxIdleSurveyInterval)
	require.True(t, s.isDue(nil, false))
}
