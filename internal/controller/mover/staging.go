package mover

import (
	"context"
	"errors"
	"sync"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// BeginStaging registers the intents of the copies for a Job.Staged. They are never committed, so
// the collector deletes the copies after release, which the caller must call after an error too.
func (m *Mover) BeginStaging(ctx context.Context, reference video.Reference, staged []video.Copy) (release func(), _ error) {
	failures := make([]error, len(staged))
	var edits sync.WaitGroup
	for index, stored := range staged {
		m.setActive(stored.Key(reference.Version), true)
		edits.Go(func() {
			_, failures[index] = m.applyEdit(ctx, reference, catalog.Edit{Kind: catalog.BeginCopy, Copy: stored})
		})
	}
	edits.Wait()
	return func() {
		for _, stored := range staged {
			m.setActive(stored.Key(reference.Version), false)
		}
	}, errors.Join(failures...)
}
