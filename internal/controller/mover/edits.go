package mover

import (
	"context"
	"errors"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// ReplicaEditsPerShard bounds the concurrent transactions that add read replicas. A fill runs thousands of tasks, and with
// small files all of them would wait in the catalog, ahead of takedowns and uploads.
const ReplicaEditsPerShard = 64

type pendingEdit struct {
	catalog.Edit
	done      chan struct{}
	placement *video.Placement
	err       error
}

// applyEdit applies one edit and returns the resulting placement. Edits of a version that arrive during
// a transaction share the next one, so hundreds of extra copies of one video do not conflict.
func (m *Mover) applyEdit(ctx context.Context, reference video.Reference, edit catalog.Edit) (*video.Placement, error) {
	if edit.Kind == catalog.SetRuns || edit.Copy.IsReplica() && (edit.Kind == catalog.BeginCopy || edit.Kind == catalog.CommitExtra) {
		if err := m.replicaEdits.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer m.replicaEdits.Release(1)
	}
	pending := &pendingEdit{Edit: edit, done: make(chan struct{})}
	m.mutex.Lock()
	queued, isCommitting := m.waiting[reference.Version]
	m.waiting[reference.Version] = append(queued, pending)
	m.mutex.Unlock()
	if !isCommitting {
		go m.commitEdits(ctx, reference)
	}
	<-pending.done
	return pending.placement, pending.err
}

// takeEdits returns the version's next batch. An empty one ends the caller's turn as committer.
func (m *Mover) takeEdits(version video.Version) []*pendingEdit {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	queued := m.waiting[version]
	count := min(len(queued), catalog.MaxEditCount)
	if m.waiting[version] = queued[count:]; count == 0 {
		delete(m.waiting, version)
	}
	return queued[:count]
}

func (m *Mover) commitEdits(ctx context.Context, reference video.Reference) {
	for batch := m.takeEdits(reference.Version); len(batch) > 0; batch = m.takeEdits(reference.Version) {
		edits := make([]catalog.Edit, len(batch))
		isChange, isUrgent := false, false
		for index, pending := range batch {
			edits[index] = pending.Edit
			isChange = isChange || pending.Kind != catalog.BeginCopy && pending.Kind != catalog.SetRuns
			isUrgent = isUrgent || pending.Kind == catalog.CommitExtra && !pending.Copy.IsReplica()
		}
		placement, results, err := m.config.Catalog.EditPlacement(ctx, reference, edits, m.config.MoveGrace)
		if errors.Is(err, kv.ErrNotFound) {
			m.config.Observer.ForgetVersion(reference.Version)
		}
		if err == nil {
			if isChange {
				m.config.Observer.PublishChange(placement, isUrgent)
			}
			// Also after BeginCopy: it reveals an earlier commit whose outcome was unknown.
			m.config.Observer.SetPlacement(placement)
		}
		for index, pending := range batch {
			if pending.placement, pending.err = placement, err; err == nil {
				pending.err = results[index]
			}
			close(pending.done)
		}
	}
}
