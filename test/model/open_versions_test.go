package model_test

import (
	"errors"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// openVersions stands for a versions.Table without manifests.
type openVersions struct{ references sync.Map }

func (o *openVersions) listReferences(yield func(video.Reference) bool) {
	o.references.Range(func(reference, _ any) bool { return yield(reference.(video.Reference)) })
}

func (o *openVersions) closeVersion(reference video.Reference) { o.references.Delete(reference) }

// isVersionRemoved opens a version as a request of a running stream does.
func (c client) isVersionRemoved(reference video.Reference) (bool, error) {
	if _, isOpen := c.openVersions.references.Load(reference); isOpen {
		return false, nil
	}
	lookupStartedAt, err := time.Now(), c.takedowns.CheckRemovals(reference)
	if !errors.Is(err, kv.ErrNotFound) {
		_, err = c.catalog.GetVersion(c.ctx, reference)
	}
	if err == nil {
		c.openVersions.references.Store(reference, nil)
		err = c.takedowns.Track(reference, lookupStartedAt)
	}
	if errors.Is(err, kv.ErrNotFound) {
		return true, nil
	}
	return false, err
}
