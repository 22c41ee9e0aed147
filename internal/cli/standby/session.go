package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	pollInterval       = 200 * time.Millisecond
	checkpointInterval = 100 * time.Millisecond
	// idleCheckpointInterval separates the checkpoints that only renew the lease.
	idleCheckpointInterval = time.Second
	// defaultPendingCount bounds the transfers of the log, those of a comparison, and the videos whose settings have failed.
	defaultPendingCount = 1000
	maxListedIDs        = 1000
	// maxFailureBytes bounds the reasons in a checkpoint, which JSON can expand sixfold, and a gateway accepts up to 1 MiB.
	maxFailureBytes = 48 << 10
)

var errFinished = errors.New("the target has caught up")

// session mirrors while the sites keep their roles. Changes of the log are applied at once, apart from their bytes, which
// transfers copy. A comparison, and the changes for which there was no room, have transfers of their own.
type session struct {
	*Mirror
	// A merge copies from the target to the source.
	isMerge          bool
	sender, receiver Site
	source, target   *api.Site // at the start
	pools            transferPools
	maxPendingCount  int
	tasks            *errgroup.Group
	// Only mergeDeletedVideos uses deletesCursor.
	deletesCursor string

	mutex sync.Mutex
	// progress lacks the fields that copyProgress derives.
	progress api.MirrorProgress
	// ticket is the receiver's latest.
	ticket []byte
	// comparisonCount increases whenever the positions of a comparison and of the backlog are reset.
	comparisonCount int
	// isRequestedComparison means that the log has every takedown that the comparison could find, so the lease is renewed meanwhile.
	isRequestedComparison bool
	// omissionCount counts the transfers that followLog has left to the backlog.
	omissionCount  int
	transfers      map[string]*transfer
	transferCounts [laneCount]int
	unapplied      map[string]*failure
	// unreadable has, by ID, the versions that the target could not read at its last report.
	unreadable map[string][]string
	// hasUnreadableReport means that each such version has a transfer, or that one has been given up.
	hasUnreadableReport bool
	// goal is the source's time up to which a run without Follows copies.
	goal time.Time
}

// failure is the last error of a video. Each is a new value.
type failure struct {
	reason       string
	attemptCount int
}

func newSession(mirror *Mirror, source, target *api.Site) *session {
	s := &session{
		Mirror: mirror, isMerge: target.NeedsMerge, sender: mirror.Source, receiver: mirror.Target, source: source, target: target, ticket: target.Ticket,
		maxPendingCount: cmp.Or(mirror.MaxPendingCount, defaultPendingCount),
		pools:           newTransferPools(mirror.Parallel), transfers: map[string]*transfer{}, unapplied: map[string]*failure{}, goal: source.Time,
		progress: api.MirrorProgress{SourceID: source.ClusterID, TargetID: target.ClusterID, Epoch: target.Epoch, ShardIndex: mirror.ShardIndex, ShardCount: mirror.ShardCount},
	}
	if s.isMerge {
		s.sender, s.receiver, s.ticket, s.progress.Phase = mirror.Target, mirror.Source, source.Ticket, api.PhaseMergeTarget
	}
	for _, stored := range s.listCheckpoints(target) {
		if stored.ShardIndex == mirror.ShardIndex && stored.Phase.IsMerge() == s.isMerge {
			for _, id := range stored.Pending {
				s.unapplied[id] = &failure{}
			}
			// v0.8.0 has omitted replaced versions, and the takedowns of deleted videos.
			if s.progress = stored; !s.isMerge && (mirror.Compares || stored.TargetIncarnation == "" && s.areSitesUpgraded()) {
				s.isRequestedComparison = stored.Cursor != "" && stored.Phase != api.PhaseTakedowns
				s.progress.BacklogCursor, s.progress.Phase, s.progress.ComparedID, s.progress.ComparedAt = "", api.PhaseTakedowns, "", source.Time
			}
		}
	}
	if s.progress.TargetIncarnation, s.progress.LeaseSeconds, s.progress.IsSourceDemoted = "", 0, false; s.areSitesUpgraded() {
		s.progress.TargetIncarnation, s.progress.LeaseSeconds, s.progress.IsSourceDemoted = target.Incarnation, target.LeaseSeconds, source.Role == api.RoleStandby
	}
	return s
}

func (s *session) areSitesUpgraded() bool {
	return s.source.Incarnation != "" && s.target.Incarnation != ""
}

// hasSameRole reports whether two responses describe one installation in one role.
func hasSameRole(first, second *api.Site) bool {
	return first.ClusterID == second.ClusterID && first.Revision == second.Revision && first.Incarnation == second.Incarnation && first.Since.Equal(second.Since)
}

// listCheckpoints returns those of the processes that divide the videos with this one.
func (s *session) listCheckpoints(target *api.Site) []api.MirrorProgress {
	return slices.DeleteFunc(slices.Clone(target.Mirrors), func(stored api.MirrorProgress) bool {
		isOfOtherIncarnation := stored.TargetIncarnation != "" && target.Incarnation != "" && stored.TargetIncarnation != target.Incarnation
		return isOfOtherIncarnation || stored.SourceID != s.source.ClusterID || stored.TargetID != target.ClusterID || stored.Epoch != target.Epoch || stored.ShardCount != s.ShardCount
	})
}

func (s *session) run(ctx context.Context) (failureCount int, err error) {
	if !s.isMerge && s.progress.Cursor == "" {
		if err := s.startComparison(ctx, s.source.Time); err != nil {
			return 0, err
		}
	}
	var tasksContext context.Context
	s.tasks, tasksContext = errgroup.WithContext(ctx)
	s.repeatStep(tasksContext, pollInterval, s.followLog)
	s.repeatStep(tasksContext, checkpointInterval, s.compareNextVideos)
	s.repeatStep(tasksContext, pollInterval, s.readBacklog)
	s.repeatStep(tasksContext, retryInterval, s.retryUnapplied)
	if s.needsUnreadableReport() {
		s.repeatStep(tasksContext, unreadableInterval, s.copyUnreadableVersions)
	}
	for _, site := range []Site{s.Target, s.Source} {
		s.repeatStep(tasksContext, checkpointInterval, s.newCheckpointWriter(site))
	}
	err = s.tasks.Wait()
	final := s.copyProgress()
	if errors.Is(err, errFinished) {
		err = errors.Join(s.Target.PutMirrorProgress(ctx, final), s.Source.PutMirrorProgress(ctx, final))
	}
	return s.countFailures(), err
}

// countFailures counts those too that a checkpoint has no room for.
func (s *session) countFailures() int {
	hasFailed := map[string]bool{}
	for id, pending := range s.transfers {
		hasFailed[id] = pending.reason != ""
	}
	for id, last := range s.unapplied {
		hasFailed[id] = hasFailed[id] || last.reason != ""
	}
	maps.DeleteFunc(hasFailed, func(_ string, hasFailed bool) bool { return !hasFailed })
	return len(hasFailed)
}

// repeatStep calls step until the session ends, and waits for interval unless it has more work.
func (s *session) repeatStep(ctx context.Context, interval time.Duration, step func(context.Context) (hasMore bool, _ error)) {
	s.tasks.Go(func() error {
		for ctx.Err() == nil {
			hasMore, err := step(ctx)
			switch {
			case ctx.Err() != nil:
			case err != nil && (errors.Is(err, errFinished) || s.isFatal(err)):
				return err
			case err != nil:
				s.OnWarning("retrying: " + err.Error())
				wait.Sleep(ctx, retryInterval)
			case !hasMore:
				wait.Sleep(ctx, interval)
			}
		}
		return ctx.Err()
	})
}

// startComparison takes the cursor first, so each change is in a listing or in the log. sourceTime precedes the call.
func (s *session) startComparison(ctx context.Context, sourceTime time.Time) error {
	page, err := s.Source.ListChanges(ctx, client.ChangeOptions{After: api.CursorNow})
	if err != nil {
		return wrapSiteError("source", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.comparisonCount, s.isRequestedComparison = s.comparisonCount+1, false
	s.progress.Cursor, s.progress.BacklogCursor, s.progress.Phase, s.progress.ComparedID, s.progress.ComparedAt = page.Cursor, "", api.PhaseTakedowns, "", sourceTime
	return nil
}

// followLog checks the roles, renews the ticket, and applies a page of changes.
func (s *session) followLog(ctx context.Context) (hasMore bool, _ error) {
	source, target, err := s.readSites(ctx, s.isMerge)
	if err != nil {
		return false, err
	} else if !hasSameRole(source, s.source) || !hasSameRole(target, s.target) {
		return false, errRoleChanged
	} else if s.isMerge {
		return false, s.checkMerge(ctx, source, target)
	}
	s.mutex.Lock()
	cursor, wasCompared := s.progress.Cursor, s.progress.Phase == ""
	s.ticket = target.Ticket
	s.mutex.Unlock()
	page, err := s.Source.ListChanges(ctx, client.ChangeOptions{After: cursor})
	if client.HasStatus(err, http.StatusGone) {
		s.OnWarning("the change log has expired or was rebuilt, so all videos are compared")
		return true, s.startComparison(ctx, source.Time)
	} else if err != nil {
		return false, wrapSiteError("source", err)
	}
	isComplete, err := s.applyVideos(ctx, listChangedIDs(page), laneLog)
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.progress.Cursor = page.Cursor; !isComplete && s.progress.BacklogCursor == "" {
		s.progress.BacklogCursor = cursor
	}
	if !wasCompared {
		s.goal = source.Time
	}
	if page.HasMore || s.progress.Phase == api.PhaseTakedowns && !s.isRequestedComparison {
		return page.HasMore, nil
	} else if len(s.unapplied) == 0 {
		if s.progress.SourceTime = source.Time; source.Role == api.RolePrimary { // A demoted source may lack the takedowns of its successor.
			s.progress.TakedownsAt = target.Time
		}
	}
	if !s.Follows && wasCompared && s.progress.BacklogCursor == "" && !s.isBusy() && (s.hasUnreadableReport || !s.needsUnreadableReport()) {
		return false, errFinished
	}
	return false, nil
}

// isBusy reports whether a run without Follows has work left. The caller holds the mutex.
func (s *session) isBusy() bool {
	for _, pending := range s.transfers {
		if (s.isMerge || !pending.since.After(s.goal)) && pending.attemptCount < maxAttemptCount {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(s.unapplied)), func(last *failure) bool { return last.attemptCount < maxAttemptCount })
}

// checkMerge ends the merge once every process has completed its part.
func (s *session) checkMerge(ctx context.Context, source, target *api.Site) error {
	s.mutex.Lock()
	s.ticket = source.Ticket
	failureCount := len(s.transfers) + len(s.unapplied)
	hasFailed := !s.Follows && s.progress.Phase == api.PhaseMerged && failureCount > 0 && !s.isBusy()
	s.mutex.Unlock()
	if hasFailed {
		return fmt.Errorf("%d videos of the former primary could not be merged: run the mirror again, or give them up with --take-over", failureCount)
	}
	merged := slices.DeleteFunc(s.listCheckpoints(target), func(stored api.MirrorProgress) bool {
		return stored.Phase != api.PhaseMerged || len(stored.Pending) > 0
	})
	if uint64(len(merged)) < s.ShardCount {
		return nil
	} else if _, err := s.Target.DemoteSite(ctx, api.StandbyUpdate{Revision: target.Revision, IsMerged: true}); err != nil {
		return wrapSiteError("target", err)
	}
	return errRoleChanged
}

// listChangedIDs puts the changes that may be takedowns first.
func listChangedIDs(page *api.ChangeList) (ids []string) {
	changes := slices.Concat(page.Changes, page.PurgesAfterExpiry)
	for _, isUpload := range []bool{false, true} {
		for _, change := range changes {
			if isUpload == (change.Operation == "upload") {
				ids = append(ids, change.ID)
			}
		}
	}
	return ids
}

// hasRoom reports whether a page fits the transfers of laneBulk. The caller holds the mutex.
func (s *session) hasRoom() bool { return s.transferCounts[laneBulk] <= s.maxPendingCount*3/4 }

// getListLimit returns the size of a page, of which this process gets about a quarter of maxPendingCount.
func (s *session) getListLimit() int {
	return min(maxListedIDs, max(1, s.maxPendingCount/4)*int(s.ShardCount))
}

// readBacklog applies a page of the changes whose transfers did not fit.
func (s *session) readBacklog(ctx context.Context) (hasMore bool, _ error) {
	s.mutex.Lock()
	cursor, omissionCount, comparisonCount, hasRoom := s.progress.BacklogCursor, s.omissionCount, s.comparisonCount, s.hasRoom()
	s.mutex.Unlock()
	if cursor == "" || !hasRoom {
		return false, nil
	}
	page, err := s.Source.ListChanges(ctx, client.ChangeOptions{After: cursor, Limit: s.getListLimit()})
	if client.HasStatus(err, http.StatusGone) {
		return false, s.restartComparison(ctx)
	} else if err != nil {
		return false, wrapSiteError("source", err)
	} else if _, err := s.applyVideos(ctx, listChangedIDs(page), laneBulk); err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.comparisonCount == comparisonCount {
		if s.progress.BacklogCursor = page.Cursor; !page.HasMore && s.omissionCount == omissionCount {
			s.progress.BacklogCursor = ""
		}
	}
	return page.HasMore, nil
}

// restartComparison lists the source's videos again. followLog keeps its cursor, so no takedown is missed.
func (s *session) restartComparison(ctx context.Context) error {
	source, err := s.Source.GetSite(ctx, false)
	if err != nil {
		return wrapSiteError("source", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.comparisonCount++; s.progress.Phase != api.PhaseTakedowns && s.progress.Phase != api.PhaseDeleted {
		s.progress.Phase, s.progress.ComparedID = api.PhaseCopy, ""
	}
	s.progress.BacklogCursor, s.progress.ComparedAt = "", source.Time
	return nil
}

// compareNextVideos applies the next page of the present phase.
func (s *session) compareNextVideos(ctx context.Context) (hasMore bool, _ error) {
	s.mutex.Lock()
	phase, after, comparisonCount, hasRoom := s.progress.Phase, s.progress.ComparedID, s.comparisonCount, s.hasRoom()
	s.mutex.Unlock()
	listed, selected, nextPhase := s.Source, laneBulk, api.MirrorPhase("")
	switch phase {
	case api.PhaseMergeTarget:
		listed, nextPhase = s.Target, api.PhaseMergeDeleted
	case api.PhaseMergeDeleted:
		selected, nextPhase = laneDeletes, api.PhaseMergeSource
	case api.PhaseMergeSource:
		selected, nextPhase = laneDeletes, api.PhaseMerged
	case api.PhaseTakedowns:
		listed, selected, nextPhase, hasRoom = s.Target, laneNone, api.PhaseDeleted, true
	case api.PhaseDeleted:
		selected, nextPhase, hasRoom = laneDeletes, api.PhaseCopy, true
	case api.PhaseCopy:
	default:
		return false, nil
	}
	if !hasRoom {
		return false, nil
	}
	ids, nextAfter, err := s.listPage(ctx, phase, listed, after)
	if err != nil {
		return false, err
	} else if _, err := s.applyVideos(ctx, ids, selected); err != nil {
		return false, err
	} else if phase == api.PhaseMergeSource && nextAfter == "" {
		if err := s.mergeDeletedVideos(ctx); err != nil {
			return false, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.comparisonCount == comparisonCount && nextAfter != "" {
		s.progress.ComparedID = nextAfter
	} else if s.comparisonCount == comparisonCount {
		s.progress.Phase, s.progress.ComparedID = nextPhase, ""
	}
	return true, nil
}

// listPage returns an empty nextAfter at the end of phase.
func (s *session) listPage(ctx context.Context, phase api.MirrorPhase, listed Site, after string) (ids []string, nextAfter string, err error) {
	if phase != api.PhaseDeleted && phase != api.PhaseMergeDeleted {
		if ids, err = listIDs(ctx, listed, after, s.getListLimit()); len(ids) == s.getListLimit() {
			nextAfter = ids[len(ids)-1]
		}
		return ids, nextAfter, err
	} else if !s.areSitesUpgraded() {
		return nil, "", nil
	}
	page, err := s.sender.ListDeletedIDs(ctx, after, s.getListLimit())
	if err != nil {
		return nil, "", fmt.Errorf("list the deleted videos: %w", err)
	}
	return page.IDs, page.NextAfter, nil
}

// mergeDeletedVideos covers those that the new primary has deleted since its promotion, which neither site may list.
// Their undelete must not publish what the former primary has hidden or purged.
func (s *session) mergeDeletedVideos(ctx context.Context) error {
	for hasMore := true; hasMore; {
		page, err := s.Source.ListChanges(ctx, client.ChangeOptions{After: s.deletesCursor, Operations: []string{"delete"}, Since: s.source.Since, Limit: s.getListLimit()})
		if client.HasStatus(err, http.StatusGone) {
			s.deletesCursor = ""
		}
		if err != nil {
			return wrapSiteError("source", err)
		} else if _, err := s.applyVideos(ctx, listChangedIDs(page), laneDeletes); err != nil {
			return err
		}
		s.deletesCursor, hasMore = page.Cursor, page.HasMore
	}
	return nil
}

func listIDs(ctx context.Context, site Site, after string, limit int) (ids []string, _ error) {
	for listed, err := range site.ListVideos(ctx, client.ListOptions{After: after, Limit: limit}) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, listed.ID)
	}
	return ids, nil
}

func (s *session) retryUnapplied(ctx context.Context) (hasMore bool, _ error) {
	s.mutex.Lock()
	ids := slices.Sorted(maps.Keys(s.unapplied))
	s.mutex.Unlock()
	_, err := s.applyVideos(ctx, ids, laneBulk)
	return false, err
}

// selectOwnIDs returns each ID of this process once.
func (s *session) selectOwnIDs(ids []string) (selected []string) {
	isListed := map[string]bool{}
	for _, id := range ids {
		if !isListed[id] && discovery.IsInShard(id, s.ShardIndex, s.ShardCount) {
			selected, isListed[id] = append(selected, id), true
		}
	}
	return selected
}

// copyProgress returns the checkpoint of the present moment.
func (s *session) copyProgress() *api.MirrorProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress, caughtUpAt := s.progress, s.progress.SourceTime
	progress.Pending, progress.PendingBytes, progress.Failures = slices.Collect(maps.Keys(s.unapplied)), 0, map[string]string{}
	for id, pending := range s.transfers {
		if progress.Pending, progress.PendingBytes = append(progress.Pending, id), progress.PendingBytes+pending.result.MissingBytes; pending.reason != "" {
			progress.Failures[id] = pending.reason
		}
		if pending.since.Before(caughtUpAt) {
			caughtUpAt = pending.since
		}
	}
	for id, last := range s.unapplied {
		if last.reason != "" {
			progress.Failures[id] = last.reason
		}
	}
	byteCount := 0
	for _, id := range slices.Sorted(maps.Keys(progress.Failures)) {
		if byteCount += len(id) + len(progress.Failures[id]); byteCount > maxFailureBytes {
			delete(progress.Failures, id)
		}
	}
	slices.Sort(progress.Pending)
	if progress.Pending = slices.Compact(progress.Pending); progress.Phase == "" && progress.BacklogCursor == "" && len(s.unapplied) == 0 && caughtUpAt.After(progress.CaughtUpAt) {
		s.progress.CaughtUpAt, progress.CaughtUpAt = caughtUpAt, caughtUpAt
	}
	return &progress
}

// newCheckpointWriter returns the step that stores the progress on site.
func (s *session) newCheckpointWriter(site Site) func(context.Context) (bool, error) {
	var saved api.MirrorProgress
	var savedAt time.Time
	return func(ctx context.Context) (hasMore bool, _ error) {
		progress := s.copyProgress()
		compared := *progress
		compared.TakedownsAt, compared.SourceTime, compared.CaughtUpAt = time.Time{}, time.Time{}, time.Time{}
		// A checkpoint with many IDs is large, and the catalog keeps each for minutes.
		if age := time.Since(savedAt); age < idleCheckpointInterval && (reflect.DeepEqual(compared, saved) || age < time.Duration(len(progress.Pending))*time.Millisecond) {
			return false, nil
		} else if err := site.PutMirrorProgress(ctx, progress); err != nil {
			return false, fmt.Errorf("store the checkpoint: %w", err)
		}
		saved, savedAt = compared, time.Now()
		return false, nil
	}
}
