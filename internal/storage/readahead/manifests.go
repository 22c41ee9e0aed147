package readahead

import (
	"bytes"
	"container/list"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Every gateway that a stream's requests reach reads the manifest, so a node keeps it for
// manifestLifetime after each use, in at most 1/manifestDivisor of its memory.
const (
	manifestLifetime = 30 * time.Second
	manifestDivisor  = 6
)

type heldManifest struct {
	key     video.CopyKey
	content []byte
	usedAt  time.Time
}

// manifestSet is guarded by Reader.mutex.
type manifestSet struct {
	elements  map[video.CopyKey]*list.Element
	byUse     list.List // of *heldManifest, the least recently used first
	heldBytes int64
}

// GetManifest returns nil unless the copy's manifest is in memory.
func (r *Reader) GetManifest(key video.CopyKey) *buffer.Buffer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	element := r.manifests.elements[key]
	if element == nil {
		return nil
	}
	held := element.Value.(*heldManifest)
	held.usedAt = r.config.Now()
	r.manifests.byUse.MoveToBack(element)
	return buffer.Copy(held.content)
}

// OfferManifest keeps a copy of a verified manifest, if it fits.
func (r *Reader) OfferManifest(key video.CopyKey, content []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size, now := int64(len(content)), r.config.Now()
	if r.manifests.elements[key] != nil || size > r.config.CapacityBytes/manifestDivisor {
		return
	}
	if r.evictManifests(size, now); r.memory.freeBytes(len(content)) {
		r.manifests.elements[key] = r.manifests.byUse.PushBack(&heldManifest{key, bytes.Clone(content), now})
		r.manifests.heldBytes += size
		r.memory.heldBytes += size
	}
}

// evictManifests removes the expired manifests, and others until neededBytes more fit.
func (r *Reader) evictManifests(neededBytes int64, now time.Time) {
	for set := &r.manifests; set.byUse.Len() > 0; {
		oldest := set.byUse.Front().Value.(*heldManifest)
		if now.Sub(oldest.usedAt) <= manifestLifetime && set.heldBytes+neededBytes <= r.config.CapacityBytes/manifestDivisor {
			return
		}
		set.byUse.Remove(set.byUse.Front())
		delete(set.elements, oldest.key)
		set.heldBytes -= int64(len(oldest.content))
		r.memory.heldBytes -= int64(len(oldest.content))
	}
}
