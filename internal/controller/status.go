package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/audit"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/repair"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// The limits of the warnings. The list of nodes has every disk.
const (
	maxDiskWarnings = 50
	maxWarnedVideos = 20
)

func (l *leader) serveStatus(context.Context, *control.Empty) (*api.Status, error) {
	return l.getStatus(), nil
}

func (l *leader) serveVideosAtRisk(ctx context.Context, request *control.RiskRequest) (*api.RiskList, error) {
	hasUncountedNodes := l.auditor.GetReport().HasUncountedNodes(l.fleet.GetView())
	list, err := l.repairer.ListVideosAtRisk(ctx, request)
	if err == nil && hasUncountedNodes {
		list.Stale = true
	}
	return list, err
}

func (l *leader) getStatus() *api.Status {
	now, view, report := time.Now(), l.fleet.GetView(), l.auditor.GetReport()
	status := &api.Status{
		Time: now, Controller: l.name, Policy: l.settings.Policy.Name,
		Storage:    api.StorageStatus{NodeCount: len(view.Registered), UpCount: view.UpCount},
		Playback:   l.playback.summarize(now),
		Shedding:   l.getSheddingStatus(),
		Durability: l.repairer.GetDurability(),
		Replicas:   l.replicas.GetStatus(),
		Garbage:    l.collector.GetStatus(),
	}
	status.Playback.AdmissionUsage = l.planning.planner.GetStatistics().AdmissionUsage
	status.Repairs, status.Moves = l.mover.GetProgress(l.repairer.CountPendingCopies())
	status.Durability.UnauditedNodes, status.Garbage.UnknownCopies = report.UnauditedNodeCount, report.UnknownCopyCount
	status.Durability.Stale = status.Durability.Stale || report.HasUncountedNodes(view)
	var diskWarnings []string
	for _, server := range view.Registered {
		status.Storage.UsedBytes += server.Status.StoredBytes
		if server.IsUp() {
			status.Storage.FreeBytes += server.Status.FreeBytes
			status.Storage.MeanUtilization += server.Status.Utilization / float64(view.UpCount)
			status.Storage.MaxUtilization = max(status.Storage.MaxUtilization, server.Status.Utilization)
			for _, disk := range server.Status.Disks {
				if disk.State.IsUnavailable() {
					status.Storage.UnavailableDisks++
				}
				if disk.State.IsUnavailable() || disk.State == api.DiskReadOnly {
					diskWarnings = append(diskWarnings, fmt.Sprintf("disk %s of %s is %s", disk.Path, server.Name, disk.State))
				}
			}
		}
		if server.IsInMaintenance(view.GetClusterTime()) {
			status.Storage.MaintenanceCount++
		}
		if server.Mode == cluster.ModeDraining {
			status.Storage.DrainingCount++
			if detail, isBlocked := describeDrain(view, report.Drains[server.ID]); isBlocked {
				status.Warnings = append(status.Warnings, fmt.Sprintf("the drain of %s %s", server.Name, detail))
			}
		}
	}
	status.Warnings = slices.Concat(status.Warnings, listWarnings(status, view), l.clocks.listWarnings(), diskWarnings[:min(len(diskWarnings), maxDiskWarnings)])
	if names := l.publisher.ListAbsentNodes(); len(names) > 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the storage nodes %s have not returned since the last rebuild: start them, or run vodstore node remove", strings.Join(names, ", ")))
	}
	status.Rebuild = l.rebuilder.GetStatus()
	conditions, uncounted := control.ConditionList(l.assessHealth(status, view, report).Conditions), l.publisher.ListUncountedNodes(view)
	const advice = "only once 5 earlier nodes answer, so writes fail: start those, or drain and remove them"
	conditions.Add(len(uncounted), "new storage node counts "+advice, "new storage nodes count "+advice, api.Condition{Level: api.HealthCritical, Nodes: uncounted})
	status.Health = control.NewHealth(conditions)
	return status
}

func listWarnings(status *api.Status, view *health.View) (warnings []string) {
	if view.IsMostlyDown() {
		warnings = append(warnings, fmt.Sprintf("%d of %d storage nodes do not answer the controller: only videos with %d or more missing fragments are repaired",
			view.FailingCount, view.ExpectedCount, repair.EndangeredMissingCount))
	}
	if writableCount := view.CountWritable(); writableCount < video.TotalFragments {
		warnings = append(warnings, fmt.Sprintf("%d storage nodes accept copies: uploads and complete repairs need %d", writableCount, video.TotalFragments))
	}
	if count, ids := status.Durability.UnreadableVideos, status.Durability.UnreadableVideoIDs; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d video versions have fewer than %d available fragments, among them %s",
			count, video.DataFragments, strings.Join(ids[:min(len(ids), maxWarnedVideos)], ", ")))
	}
	if count := status.Durability.ZoneExcessVideos; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d video versions have more than %d fragments in one zone, and are unreadable while that zone is down", count, optimizer.MaxPerZone))
	}
	if status.Garbage.DeletionSuspended {
		warnings = append(warnings, "the catalog is being rebuilt: deletion is suspended until every storage node has answered or has been down for the repair delay")
	} else if count := status.Garbage.UnknownCopies; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d files belong to no record: see vodstore catalog ambiguous", count))
	}
	return warnings
}

// describeDrain says what a drain is waiting for, and whether that needs an operator.
func describeDrain(view *health.View, drain *audit.DrainProgress) (detail string, isBlocked bool) {
	writableCount := view.CountWritable()
	switch {
	case drain == nil || *drain == audit.DrainProgress{}:
		return "is comparing the node's files with the catalog", false
	case drain.CopyCount > 0 && writableCount < video.TotalFragments:
		return fmt.Sprintf("cannot finish: %d copies remain and %d other storage nodes accept copies, expected at least %d",
			drain.CopyCount, writableCount, video.TotalFragments), true
	case drain.BlockedVideoID != "":
		return fmt.Sprintf("may not finish: video %q has fewer than %d available fragments", drain.BlockedVideoID, video.DataFragments), true
	}
	return fmt.Sprintf("has %d copies to move, %d open writes to resolve and %d copies to delete",
		drain.CopyCount, drain.IntentCount, drain.RetiredCount), false
}

func (l *leader) serveNodes(context.Context, *control.Empty) (*api.NodeList, error) {
	return &api.NodeList{Nodes: l.describeNodes(l.fleet.GetView(), l.auditor.GetReport())}, nil
}

func (l *leader) describeNodes(view *health.View, report *audit.Report) (nodes []api.Node) {
	for _, server := range view.Registered {
		described := describeNode(server.Node, &server.Status, server.Liveness)
		if server.Mode == cluster.ModeDraining {
			detail, _ := describeDrain(view, report.Drains[server.ID])
			described.Detail = strings.TrimSuffix("the drain "+detail+"; "+described.Detail, "; ")
		}
		nodes = append(nodes, described)
	}
	l.peers.mutex.Lock()
	for _, entry := range l.peers.byName {
		described := describeNode(entry.Node, &control.StorageStatus{}, entry.Liveness)
		described.Leader = entry.Name == l.name
		nodes = append(nodes, described)
	}
	l.peers.mutex.Unlock()
	control.SortNodes(nodes)
	return nodes
}

func describeNode(registration cluster.Node, status *control.StorageStatus, observed health.Liveness) api.Node {
	if observed.Level == health.Up {
		return control.DescribeNode(registration, status)
	}
	// What is not a rate remains as last reported, so a sum over the nodes does not drop when one is paused.
	described, last := control.DescribeNode(registration, nil), control.DescribeNode(registration, status)
	described.FragmentReads, described.DiskOperations, described.DiskReadBytes = last.FragmentReads, last.DiskOperations, last.DiskReadBytes
	described.CopyCount, described.Disks, described.ServiceModel, described.Quantiles = last.CopyCount, last.Disks, last.ServiceModel, last.Quantiles
	if described.Down = observed.Level != health.Unknown; described.Down {
		described.DownSince = observed.LastAnswerAt.UTC().Truncate(time.Second)
		described.Detail = fmt.Sprintf("no answer for %s: %v", time.Since(observed.LastAnswerAt.Time).Round(time.Second), observed.LastError)
	} else if described.State == api.NodeDown {
		described.State = api.NodeStarting
	}
	return described
}
