package gateway

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxReportedBadCopies bounds one report. Reads and scrubs find a dropped bad copy again.
const maxReportedBadCopies = 1024

// badCopyQueue collects the bad copies for the controller's next poll.
type badCopyQueue struct {
	mutex  sync.Mutex
	copies []control.BadCopy
}

func (g *gateway) handlePoll(ctx context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
	if _, err := g.handleNotification(ctx, poll); err != nil {
		return nil, err
	}
	var report control.GatewayReport
	report.HasSecretsError = g.secrets.Load().HasReloadError
	report.UploadRefusal = g.videos.GetRecentRefusal()
	report.ReachableNodes = g.describeReachableNodes(poll.UnreachableNodes)
	g.playback.FillReport(&report)
	g.metrics.demandEntries.Add(float64(len(report.Demand.Videos)))
	g.badCopies.mutex.Lock()
	defer g.badCopies.mutex.Unlock()
	report.BadCopies, g.badCopies.copies = g.badCopies.copies, nil
	return &report, nil
}

func (g *gateway) describeReachableNodes(ids []video.NodeID) map[video.NodeID]control.NodeObservation {
	reachable := map[video.NodeID]control.NodeObservation{}
	for _, id := range ids {
		if state := g.reader.GetServerState(id); !state.Suspected && !state.AreDisksStuck {
			reachable[id] = control.NodeObservation{AgeSeconds: time.Since(state.ReportedAt).Seconds(), Utilization: state.Utilization, BacklogSeconds: state.BacklogSeconds}
		}
	}
	return reachable
}

func (g *gateway) handleNotification(ctx context.Context, poll *control.GatewayPoll) (*control.Empty, error) {
	if poll.Fence.Incarnation > g.fence.GetNewest().Incarnation {
		if err := g.catalog.ConfirmIncarnation(ctx, poll.Fence.Incarnation); err != nil {
			return nil, err
		}
	}
	return &control.Empty{}, g.fence.RunIfCurrent(poll.Fence, func() { g.applyNotification(poll) })
}

func (g *gateway) applyNotification(poll *control.GatewayPoll) {
	if poll.Plan != nil {
		g.planTime.Store(new(time.Now()))
		g.plan.Store(poll.Plan)
		g.reader.SetPlan(poll.Plan)
		g.playback.SetPlan(poll.Plan)
	}
	for _, change := range poll.Changes {
		g.versions.MarkStale(change.Version, change.Generation)
	}
}

// reportBadCopy handles a corrupt or missing copy, which may also have moved.
func (g *gateway) reportBadCopy(reference video.Reference, bad video.Copy) {
	g.versions.MarkStale(reference.Version, math.MaxUint64)
	g.badCopies.mutex.Lock()
	defer g.badCopies.mutex.Unlock()
	if len(g.badCopies.copies) < maxReportedBadCopies {
		g.badCopies.copies = append(g.badCopies.copies, control.BadCopy{Reference: reference, Copy: bad})
	}
}
