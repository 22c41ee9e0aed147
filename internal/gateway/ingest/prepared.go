package ingest

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Prepared is an upload whose intent and copies are opened before its source exists (journal/s3-write-speed.md).
// Nothing renews the intent meanwhile, so a late upload fails with ErrUnavailable. It is not safe for concurrent use.
type Prepared struct {
	upload   *upload // nil once it has been taken
	isOpened chan struct{}
	cancel   context.CancelFunc
}

// Prepare returns at once. The caller must call Discard, also after an Upload with the result.
func (u *Uploader) Prepare(ctx context.Context, id string, expectedBytes int64) *Prepared {
	ctx, cancel := context.WithCancel(ctx)
	started := u.newUpload(id)
	p := &Prepared{upload: started, isOpened: make(chan struct{}), cancel: cancel}
	started.record.Size, started.startedAt, started.cancelPrepared = expectedBytes, time.Now(), cancel
	go func() {
		defer close(p.isOpened)
		_ = started.openWriters(ctx, started.listUnassigned()) // writeCopies repeats what has failed.
		started.releaseFailedTargets()
	}()
	return p
}

// take returns the upload once, or nil. p may be nil.
func (p *Prepared) take() (taken *upload) {
	if p != nil {
		<-p.isOpened
		taken, p.upload = p.upload, nil
	}
	return taken
}

// Discard aborts the upload unless Upload has taken it. p may be nil.
func (p *Prepared) Discard(ctx context.Context) {
	if p == nil {
		return
	}
	go func() {
		unused := p.take()
		if p.cancel(); unused != nil && unused.hasIntent.Load() {
			unused.abort(context.WithoutCancel(ctx))
		}
	}()
}

func (u *Uploader) newUpload(id string) *upload {
	return &upload{
		Uploader: u, record: video.Record{ID: id, Version: video.NewVersion(), Generation: 1},
		backlogs: map[video.NodeID]time.Duration{}, failureCounts: map[video.NodeID]int{},
	}
}
