package controller

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	surveyCheckInterval = 250 * time.Millisecond
	// While work is outstanding, surveys repeat after minSurveyInterval or scanCostFactor times
	// their cost, whichever is longer. Without progress the interval doubles.
	minSurveyInterval     = time.Second
	maxIdleSurveyInterval = 4 * time.Second
	// All nodes are audited after auditCostFactor times the cost of the last such audit.
	minAuditInterval = time.Minute
	auditCostFactor  = 200
)

// surveyReport is the immutable outcome of the last survey.
type surveyReport struct {
	leaving                      map[video.NodeID]*nodeReferences
	droppedRepairs, droppedMoves int
	unauditedCount, unknownCount int
}

// nodeCondition is the part of a node's state whose change calls for a survey.
type nodeCondition struct {
	health      health
	mode        cluster.Mode
	session     uint64
	zone        string
	isWritable  bool
	isConfirmed bool
	isSettling  bool
}

// surveyor decides when to survey, and acts on the outcome. One goroutine uses it.
type surveyor struct {
	*leader
	audits     map[video.NodeID]*auditState
	conditions map[video.NodeID]nodeCondition // at the start of the last survey
	rebalance  rebalanceState

	finishedAt, nextAuditAt time.Time
	cost                    time.Duration // of the last survey; see estimateScanCost
	idleInterval            time.Duration
	isOutstanding           bool
	isAuditRequested        bool  // of all nodes, before nextAuditAt
	completedCount          int64 // effectiveTaskCount at the start of the last survey
}

func (l *leader) runSurveys(ctx context.Context) {
	s := &surveyor{leader: l, audits: map[video.NodeID]*auditState{}}
	wait.Repeat(ctx, surveyCheckInterval, func() {
		view := l.fleet.getView()
		conditions := make(map[video.NodeID]nodeCondition, len(view.registered))
		for _, server := range view.registered {
			conditions[server.ID] = nodeCondition{
				server.health, server.Mode, server.session, server.Zone, server.canStore(0), server.confirmedRevision == server.Revision, view.isSettling,
			}
		}
		rebalancer := s.rebalance.plan(l, view)
		if s.isDue(conditions, rebalancer != nil) {
			s.conditions = conditions
			l.logFailure(ctx, "survey", s.runSurvey(ctx, view, rebalancer))
		}
	})
}

func (s *surveyor) isAuditDue() bool { return s.isAuditRequested || time.Now().After(s.nextAuditAt) }

func (s *surveyor) isDue(conditions map[video.NodeID]nodeCondition, isRebalancing bool) bool {
	elapsed := time.Since(s.finishedAt)
	if !maps.Equal(conditions, s.conditions) || s.isAuditDue() {
		return elapsed >= s.cost/2
	}
	if !s.isOutstanding && !isRebalancing && !s.surveyRequested.Load() {
		return false
	}
	if s.effectiveTaskCount.Load() == s.completedCount {
		return elapsed >= max(s.idleInterval, s.cost*scanCostFactor)
	}
	if s.queue.getLength() == 0 {
		return elapsed >= max(minSurveyInterval, s.cost)
	}
	return elapsed >= max(minSurveyInterval, s.cost*scanCostFactor)
}

func (s *surveyor) runSurvey(ctx context.Context, view *fleetView, rebalancer *rebalancer) error {
	startedAt, completedCount := time.Now(), s.effectiveTaskCount.Load()
	if s.idleInterval = min(max(2*s.idleInterval, minSurveyInterval), maxIdleSurveyInterval); completedCount != s.completedCount {
		s.idleInterval = minSurveyInterval
	}
	s.completedCount, s.isOutstanding = completedCount, true
	s.surveyRequested.Store(false)
	isFullAudit := s.isAuditDue()
	s.isAuditRequested = false
	s.updateAudits(view, isFullAudit)
	s.findings.removeExpired(view)
	s.degraded.startSurvey()
	current := s.newSurvey(view, s.startAudit(ctx, view, s.audits, maxInventoryKeys), rebalancer)
	defer func() {
		duration := time.Since(startedAt)
		s.metrics.surveySeconds.Observe(duration.Seconds())
		s.finishedAt, s.cost = time.Now(), estimateScanCost(duration, current.recordCount, len(view.registered))
		if isFullAudit {
			s.nextAuditAt = s.finishedAt.Add(min(max(s.cost*auditCostFactor, minAuditInterval), s.settings.AuditInterval))
		}
	}()

	err := current.run(ctx)
	s.rebalance.finishSurvey(rebalancer, s.settings.MoveGrace)
	s.loadPlacements(ctx, current.versionsWithExtras)
	if err != nil {
		return err
	}
	s.degraded.finishSurvey()
	current.audit.finish()
	s.deleteCopies(ctx, current.reappeared)

	report := &surveyReport{leaving: current.leaving, droppedRepairs: current.droppedRepairs, droppedMoves: current.droppedMoves}
	isReconciled, isDraining := true, false
	for _, server := range view.registered {
		state := s.audits[server.ID]
		report.unknownCount += state.unknownCount
		if server.isAvailable() && state.countBuckets() > 0 {
			report.unauditedCount++
		}
		isReconciled = isReconciled && (server.health == healthLost || server.isUp() && state.isReconciled)
		if server.Mode == cluster.ModeDraining {
			isDraining = true
			s.logFailure(ctx, "finishing a drain", s.finishDrain(ctx, server, current.leaving[server.ID]))
		}
	}
	s.lastSurvey.Store(report)
	s.isOutstanding = current.taskCount > 0 || report.unauditedCount > 0 || isDraining || s.garbage.isSuspended()
	if isReconciled && len(view.registered) > 0 {
		return s.resumeDeletion(ctx)
	}
	return nil
}

// updateAudits starts an audit of each node that is new or has returned, or of all nodes.
func (s *surveyor) updateAudits(view *fleetView, includesAll bool) {
	maps.DeleteFunc(s.audits, func(id video.NodeID, _ *auditState) bool { return view.get(id).Name == "" })
	for _, server := range view.registered {
		state, isKnown := s.audits[server.ID]
		if !isKnown {
			state = &auditState{}
			s.audits[server.ID] = state
		}
		if !isKnown || includesAll || state.session != server.session {
			state.restart(server.session)
		}
	}
}

// finishDrain marks the node drained if a survey that began after the node started to refuse
// writes found no reference to it. A node that is down accepts no writes and serves no reads.
func (s *surveyor) finishDrain(ctx context.Context, server *server, references *nodeReferences) error {
	if references.copyCount+references.intentCount > 0 {
		return nil
	}
	// After a restore, an unreferenced file may be the only copy of a fragment.
	if server.isAvailable() && (server.confirmedRevision != server.Revision || references.retiredCount > 0 || !s.audits[server.ID].isReconciled) {
		return nil
	}
	_, err := s.catalog.UpdateNode(ctx, server.Name, func(stored *cluster.Node) error {
		if stored.Mode != cluster.ModeDrained && stored.Revision != server.Revision {
			return fmt.Errorf("node %q changed to revision %d during the survey of revision %d", server.Name, stored.Revision, server.Revision)
		}
		stored.Mode = cluster.ModeDrained
		return nil
	})
	if err == nil {
		s.logger.Info("storage node drained", "storage_node", server.Name)
	}
	return err
}

func (s *surveyor) resumeDeletion(ctx context.Context) error {
	for shardIndex := range s.garbage.shards {
		if !s.garbage.shards[shardIndex].isSuspended.Load() {
			continue
		}
		if err := s.catalog.ResumeDeletion(ctx, shardIndex); err != nil {
			return err
		}
		s.logger.Info("inventories reconciled; deletion resumes", "shard", shardIndex)
		s.garbage.shards[shardIndex].isSuspended.Store(false)
		s.isAuditRequested = true // finds the files of deleted versions that were kept meanwhile
	}
	return nil
}
