// Package site applies a cluster's role to its gateway, and is both ends of a mirror between two clusters (docs/second-site.md).
package site

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
)

// comparisonMargin exceeds the difference between the order of a write and the time of its commit.
const comparisonMargin = 15 * time.Second

// mirror has the checkpoints of the processes that divide one copy.
type mirror []api.MirrorProgress

func formatProgressName(progress *api.MirrorProgress) string {
	return fmt.Sprintf("%s/%d-of-%d", progress.TargetID, progress.ShardIndex, progress.ShardCount)
}

// listProgress skips the checkpoints that it cannot decode, which their processes replace.
func listProgress(ctx context.Context, store *catalog.Catalog) (list []api.MirrorProgress, _ error) {
	values, err := store.ListMirrorProgress(ctx)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		var progress api.MirrorProgress
		if json.Unmarshal(values[name], &progress) == nil {
			list = append(list, progress)
		}
	}
	return list, err
}

// groupMirrors returns the mirrors that have a checkpoint which isSelected accepts. One without progress stands for the absent processes of each.
func groupMirrors(list []api.MirrorProgress, isSelected func(*api.MirrorProgress) bool) (mirrors []mirror) {
	groups := map[string]mirror{}
	for _, progress := range list {
		if key := fmt.Sprint(progress.SourceID, progress.TargetID, progress.Epoch, progress.ShardCount); isSelected(&progress) {
			groups[key] = append(groups[key], progress)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		processes := groups[key]
		if uint64(len(processes)) < processes[0].ShardCount {
			processes = append(processes, api.MirrorProgress{Phase: api.PhaseTakedowns})
		}
		mirrors = append(mirrors, processes)
	}
	return mirrors
}

// findLatestTime returns the latest time that all processes of any one mirror have reached, or zero.
func findLatestTime(mirrors []mirror, getTime func(*api.MirrorProgress) time.Time) (latest time.Time) {
	for _, processes := range mirrors {
		slowest := slices.MinFunc(processes, func(a, b api.MirrorProgress) int { return getTime(&a).Compare(getTime(&b)) })
		if getTime(&slowest).After(latest) {
			latest = getTime(&slowest)
		}
	}
	return latest
}

// listIncoming returns the mirrors that a standby follows.
func listIncoming(list []api.MirrorProgress, clusterID string, state *catalog.SiteState) []mirror {
	return groupMirrors(list, func(progress *api.MirrorProgress) bool {
		return progress.TargetID == clusterID && progress.SourceID == state.PeerID && progress.Epoch == state.Epoch
	})
}

func getSourceTime(progress *api.MirrorProgress) time.Time   { return progress.SourceTime }
func getCaughtUpTime(progress *api.MirrorProgress) time.Time { return progress.CaughtUpAt }

// getTakedownTime returns a time of the target's clock, unlike the other two.
func getTakedownTime(progress *api.MirrorProgress) time.Time { return progress.TakedownsAt }

// selectActiveMirrors returns, by target, the mirror of the present role that has advanced last. Those of other shard counts have stopped.
func selectActiveMirrors(list []api.MirrorProgress, clusterID string, state *catalog.SiteState) map[string]mirror {
	mirrors, active := listIncoming(list, clusterID, state), map[string]mirror{}
	if !state.IsStandby {
		mirrors = groupMirrors(list, func(progress *api.MirrorProgress) bool {
			return progress.SourceID == clusterID && progress.Epoch >= state.Epoch
		})
	}
	for _, processes := range mirrors {
		if other := active[processes[0].TargetID]; other == nil || processes.isAheadOf(other) {
			active[processes[0].TargetID] = processes
		}
	}
	return active
}

// selectLatestMirror returns the one that has advanced last, or nil.
func selectLatestMirror(mirrors map[string]mirror) (latest mirror) {
	for _, processes := range mirrors {
		if latest == nil || processes.isAheadOf(latest) {
			latest = processes
		}
	}
	return latest
}

func (m mirror) isAheadOf(other mirror) bool {
	return findLatestTime([]mirror{m}, getSourceTime).After(findLatestTime([]mirror{other}, getSourceTime))
}

// getLeaseStart returns the time before which a standby has every takedown.
func getLeaseStart(list []api.MirrorProgress, clusterID string, state *catalog.SiteState) time.Time {
	currentAt := findLatestTime(listIncoming(list, clusterID, state), getTakedownTime)
	return slices.MaxFunc([]time.Time{currentAt, state.Since}, time.Time.Compare)
}

// getLeaseEnd returns the time from which a standby may have missed a takedown for too long.
func getLeaseEnd(list []api.MirrorProgress, clusterID string, state *catalog.SiteState) time.Time {
	return getLeaseStart(list, clusterID, state).Add(state.Lease)
}

// mayPeerAcceptWrites reports whether the site was promoted, and no mirror has seen its predecessor as a standby since.
func mayPeerAcceptWrites(list []api.MirrorProgress, state *catalog.SiteState) bool {
	return state.AwaitsMerge() && state.PeerID != "" && !slices.ContainsFunc(list, func(progress api.MirrorProgress) bool {
		return progress.TargetID == state.PeerID && progress.Epoch >= state.Epoch || progress.SourceID == state.PeerID && progress.IsSourceDemoted && progress.Epoch+1 >= state.Epoch
	})
}

// hasMirrored reports whether the target has the writes of a video from before cursor. The last of them was made at writtenAt.
func (m mirror) hasMirrored(id string, writtenAt time.Time, cursor string, shardCount int) bool {
	return !slices.ContainsFunc(m, func(progress api.MirrorProgress) bool {
		isCompared := progress.Phase == "" || progress.Phase == api.PhaseCopy && progress.ComparedID >= id ||
			!progress.ComparedAt.IsZero() && writtenAt.After(progress.ComparedAt.Add(comparisonMargin))
		return !isCompared || slices.Contains(progress.Pending, id) || !changelog.HasPassed(cmp.Or(progress.BacklogCursor, progress.Cursor), cursor, shardCount)
	})
}
