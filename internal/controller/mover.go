package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// purpose is why a copy is created. It labels metrics and logs.
type purpose string

const (
	purposeRepair    purpose = "repair"
	purposeDrain     purpose = "drain"
	purposeRebalance purpose = "rebalance"
	purposeOptimizer purpose = "optimizer"
	purposeExtra     purpose = "extra"
)

// commitRetryLimit keeps a short outage of the metadata store from discarding finished copies.
const commitRetryLimit = time.Minute

// getTransferTimeout bounds a pull or a verification of one copy at the lowest background rate. A
// node that is down ends the call much earlier.
func getTransferTimeout(objectCount int) time.Duration {
	return 2*time.Minute + time.Duration(objectCount)*2*time.Second
}

// copyJob creates target: an extra copy for purposeExtra, and otherwise a new home.
type copyJob struct {
	purpose   purpose
	placement *video.Placement
	target    video.Copy
	// strays are unreferenced copies that may serve as sources.
	strays                 []video.Copy
	isUrgent, isEndangered bool
	// avoidsHome makes the target decode the fragment although its home is readable.
	avoidsHome bool
}

// mover is the only code that changes a placement. A copy goes through these steps:
//
//  1. Register its intent.
//  2. The target node pulls, verifies and fsyncs it.
//  3. One transaction, conditional on the intent and the fence, references the copy, removes the
//     intent and retires the replaced copy.
//  4. After the grace period, the collector deletes the retired copy by its unique ID.
//
// There is no rollback code. The collector aborts every intent that is not in active, whether this
// mover gave up on it or an earlier controller left it.
type mover struct {
	*leader
	mutex  sync.Mutex
	active map[video.CopyKey]bool
	// waiting holds the edits of versions that have a transaction in progress.
	waiting map[video.Version][]*pendingEdit
	// homeVerifications lets the copies of one fragment share a verification of its home.
	homeVerifications singleflight.Group
}

type pendingEdit struct {
	catalog.Edit
	done      chan struct{}
	placement *video.Placement
	err       error
}

func newMover(l *leader) *mover {
	return &mover{leader: l, active: map[video.CopyKey]bool{}, waiting: map[video.Version][]*pendingEdit{}}
}

func (m *mover) setActive(key video.CopyKey, isActive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isActive {
		m.active[key] = true
	} else {
		delete(m.active, key)
	}
}

func (m *mover) isActive(intent catalog.CopyIntent) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.active[intent.Copy.Key(intent.Reference.Version)]
}

// createCopy runs steps 1 to 3. After an error the copy is either committed or will be collected.
func (m *mover) createCopy(ctx context.Context, job copyJob) error {
	key := job.target.Key(job.placement.Version)
	m.setActive(key, true)
	defer m.setActive(key, false)
	progress := &m.moveProgress
	if job.purpose == purposeRepair {
		progress = &m.repairProgress
	}
	progress.start()
	err := m.runSteps(ctx, job)
	byteCount := job.placement.FragmentBytes
	if !job.target.Range.IsWhole() {
		byteCount = byteCount * int64(job.target.Range.Count) / int64(max(1, job.placement.ObjectCount))
	}
	progress.finish(time.Now(), byteCount, err)
	m.metrics.recordCopy(job.purpose, byteCount, err)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) && ctx.Err() == nil {
		m.logger.Warn("copy failed", "purpose", job.purpose, "video_id", job.placement.ID, "copy", key.String(), "error", err)
	}
	return err
}

func (m *mover) runSteps(ctx context.Context, job copyJob) error {
	reference := job.placement.Reference()
	placement, err := m.edit(ctx, reference, catalog.Edit{Kind: catalog.BeginCopy, Copy: job.target})
	if err != nil {
		return fmt.Errorf("register intent: %w", err)
	}
	timeout := getTransferTimeout(cmp.Or(int(job.target.Range.Count), placement.ObjectCount))
	if _, err := callStorage(ctx, m.leader, job.target.Node, timeout, control.PullCopy, m.buildPullRequest(placement, job)); err != nil {
		return fmt.Errorf("pull: %w", err)
	}
	commit := catalog.Edit{Kind: catalog.CommitHome, Copy: job.target, Home: job.placement.Homes[job.target.Fragment]}
	if job.purpose == purposeExtra {
		commit.Kind = catalog.CommitExtra
	}
	_, err = backoff.Retry(ctx, func() (*video.Placement, error) {
		placement, err := m.edit(ctx, reference, commit)
		if err != nil && !errors.Is(err, catalog.ErrUnavailable) {
			err = backoff.Permanent(err)
		}
		return placement, err
	}, backoff.WithMaxElapsedTime(commitRetryLimit))
	if err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	return nil
}

// buildPullRequest lists as sources the homes, the strays, and the extra copies in the target's range.
func (m *mover) buildPullRequest(placement *video.Placement, job copyJob) *control.PullRequest {
	request := &control.PullRequest{
		Fence: m.catalog.Fence, Placement: video.Placement{Record: placement.Record}, Target: job.target,
		Urgent: job.isUrgent, Endangered: job.isEndangered,
	}
	if job.avoidsHome {
		request.Placement.Homes[job.target.Fragment].Node = 0
	}
	needed := job.target.Range
	for _, extra := range slices.Concat(placement.Extras, job.strays) {
		if needed.Contains(int(extra.Range.First)) || extra.Range.Contains(int(needed.First)) {
			request.Placement.Extras = append(request.Placement.Extras, extra)
		}
	}
	view, isListed := m.fleet.getView(), map[video.NodeID]bool{}
	for _, source := range request.Placement.ListCopies() {
		if server := view.get(source.Node); server.Name != "" && !isListed[source.Node] {
			isListed[source.Node] = true
			request.Sources = append(request.Sources, server.Node)
		}
	}
	return request
}

// edit applies one edit and returns the resulting placement. Edits of a version that arrive during
// a transaction share the next one, so hundreds of extra copies of one video do not conflict.
func (m *mover) edit(ctx context.Context, reference video.Reference, edit catalog.Edit) (*video.Placement, error) {
	pending := &pendingEdit{Edit: edit, done: make(chan struct{})}
	m.mutex.Lock()
	queued, isCommitting := m.waiting[reference.Version]
	m.waiting[reference.Version] = append(queued, pending)
	m.mutex.Unlock()
	if !isCommitting {
		m.goroutines.Go(func() { m.commitEdits(ctx, reference) })
	}
	<-pending.done
	return pending.placement, pending.err
}

// takeEdits returns the version's next batch. An empty one ends the caller's turn as committer.
func (m *mover) takeEdits(version video.Version) []*pendingEdit {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queued := m.waiting[version]
	count := min(len(queued), catalog.MaxEditCount)
	if m.waiting[version] = queued[count:]; count == 0 {
		delete(m.waiting, version)
	}
	return queued[:count]
}

func (m *mover) commitEdits(ctx context.Context, reference video.Reference) {
	for batch := m.takeEdits(reference.Version); len(batch) > 0; batch = m.takeEdits(reference.Version) {
		edits := make([]catalog.Edit, len(batch))
		isChange, isUrgent := false, false
		for index, pending := range batch {
			edits[index] = pending.Edit
			isChange = isChange || pending.Kind != catalog.BeginCopy
			isUrgent = isUrgent || pending.Kind == catalog.CommitExtra
		}
		placement, results, err := m.catalog.EditPlacement(ctx, reference, edits, m.settings.MoveGrace)
		if errors.Is(err, catalog.ErrNotFound) {
			m.planner.Forget(reference.Version)
		}
		if err == nil {
			if isChange {
				m.peers.publishChange(placement, isUrgent)
			}
			// Also after BeginCopy: it reveals an earlier commit whose outcome was unknown.
			m.planner.SetPlacement(placement)
		}
		for index, pending := range batch {
			if pending.placement, pending.err = placement, err; err == nil {
				pending.err = results[index]
			}
			close(pending.done)
		}
	}
}
