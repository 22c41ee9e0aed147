package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func (l *leader) serveStatus(context.Context, *control.Empty) (*api.Status, error) {
	return l.getStatus(), nil
}

func (l *leader) getStatus() *api.Status {
	now, view, report := time.Now(), l.fleet.getView(), l.lastSurvey.Load()
	repairCount, moveCount := l.queue.countCopies()
	status := &api.Status{
		Time: now, Controller: l.name, Policy: l.settings.Policy.Name,
		Storage:    api.StorageStatus{NodeCount: len(view.registered), UpCount: view.upCount},
		Playback:   l.playback.summarize(now),
		Durability: l.degraded.summarize(),
		Repairs:    l.repairProgress.summarize(now, repairCount+report.droppedRepairs),
		Moves:      l.moveProgress.summarize(now, moveCount+report.droppedMoves),
		Garbage: api.GarbageStatus{
			DeletedCopies: l.garbage.deletedCount.Load(), UnknownCopies: report.unknownCount, DeletionSuspended: l.garbage.isSuspended(),
		},
	}
	status.Durability.UnauditedNodes = report.unauditedCount
	for index := range l.garbage.shards {
		status.Garbage.PendingCopies += int(l.garbage.shards[index].pendingCount.Load())
	}
	for _, server := range view.registered {
		status.Storage.UsedBytes += server.status.StoredBytes
		if server.isUp() {
			status.Storage.FreeBytes += server.status.FreeBytes
			status.Storage.MeanUtilization += server.status.Utilization / float64(view.upCount)
			status.Storage.MaxUtilization = max(status.Storage.MaxUtilization, server.status.Utilization)
		}
		if server.Mode == cluster.ModeDraining {
			status.Storage.DrainingCount++
			if detail, isBlocked := describeDrain(view, report.leaving[server.ID]); isBlocked {
				status.Warnings = append(status.Warnings, fmt.Sprintf("the drain of %s %s", server.Name, detail))
			}
		}
	}
	status.Warnings = append(status.Warnings, listWarnings(status, view)...)
	return status
}

func listWarnings(status *api.Status, view *fleetView) (warnings []string) {
	if view.isMostlyDown() {
		warnings = append(warnings, fmt.Sprintf("%d of %d storage nodes do not answer the controller: only videos with %d or more missing fragments are repaired",
			view.failingCount, len(view.registered), endangeredMissingCount))
	}
	if writableCount, _ := countPlaceable(view, 0); writableCount < video.TotalFragments {
		warnings = append(warnings, fmt.Sprintf("%d storage nodes accept copies: uploads and complete repairs need %d", writableCount, video.TotalFragments))
	}
	if count := status.Durability.UnreadableVideos; count > 0 {
		warnings = append(warnings, fmt.Sprintf("%d video versions have fewer than %d available fragments", count, video.DataFragments))
	}
	if status.Garbage.DeletionSuspended {
		warnings = append(warnings, "deletion is suspended after a restore until the inventories of all storage nodes are reconciled")
	}
	return warnings
}

// describeDrain says what a drain is waiting for, and whether that needs an operator.
func describeDrain(view *fleetView, references *nodeReferences) (detail string, isBlocked bool) {
	writableCount, _ := countPlaceable(view, 0)
	switch {
	case references == nil || *references == nodeReferences{}:
		return "is comparing the node's files with the catalog", false
	case references.copyCount > 0 && writableCount < video.TotalFragments:
		return fmt.Sprintf("cannot finish: %d copies remain and %d other storage nodes accept copies, expected at least %d",
			references.copyCount, writableCount, video.TotalFragments), true
	case references.blockedVideoID != "":
		return fmt.Sprintf("may not finish: video %q has fewer than %d available fragments", references.blockedVideoID, video.DataFragments), true
	}
	return fmt.Sprintf("has %d copies to move, %d open writes to resolve and %d copies to delete",
		references.copyCount, references.intentCount, references.retiredCount), false
}

func (l *leader) serveNodes(context.Context, *control.Empty) (*api.NodeList, error) {
	view, report := l.fleet.getView(), l.lastSurvey.Load()
	list := &api.NodeList{}
	for _, server := range view.registered {
		described := describeNode(server.Node, &server.status, server.liveness)
		if server.Mode == cluster.ModeDraining {
			detail, _ := describeDrain(view, report.leaving[server.ID])
			described.Detail = strings.TrimSuffix("the drain "+detail+"; "+described.Detail, "; ")
		}
		list.Nodes = append(list.Nodes, described)
	}
	l.peers.mutex.Lock()
	for _, entry := range l.peers.byName {
		described := describeNode(entry.Node, &control.StorageStatus{}, entry.liveness)
		described.Leader = entry.Name == l.name
		list.Nodes = append(list.Nodes, described)
	}
	l.peers.mutex.Unlock()
	// Comparing lengths first puts storage-2 before storage-10.
	slices.SortFunc(list.Nodes, func(a, b api.Node) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return list, nil
}

func describeNode(registration cluster.Node, status *control.StorageStatus, observed liveness) api.Node {
	if observed.health == healthUp {
		return control.DescribeNode(registration, status)
	}
	described := control.DescribeNode(registration, nil)
	// The last count remains, so that a sum over the nodes does not drop when one is paused.
	described.FragmentReads = status.FragmentReads
	if observed.health != healthUnknown {
		described.Detail = fmt.Sprintf("no answer for %s: %v", time.Since(observed.lastAnswerAt.Time).Round(time.Second), observed.lastError)
	} else if described.State == api.NodeDown {
		described.State = api.NodeStarting
	}
	return described
}
