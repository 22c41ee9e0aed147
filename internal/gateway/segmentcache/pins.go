package segmentcache

import (
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Pin caches key until Unpin has been called as often as Pin, or for lifetime. Only newer pins can
// evict it earlier. source is the entry of key, or of the whole object.
func (c *Cache) Pin(key Key, source *Entry, lifetime time.Duration) {
	if key != source.key {
		part := c.Find(key)
		if part == nil {
			part = &Entry{key: key, buffer: buffer.Copy(source.Bytes()[key.Offset:][:key.Length]), limit: c.reading}
			part.references.Store(1)
		}
		defer part.Release()
		source = part
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getTime()
	found := c.findSlot(key)
	if found == nil {
		c.insert(slot{entry: source, pinnedUntil: now + lifetime, pinCount: 1})
		return
	}
	if now >= found.pinnedUntil {
		found.pinCount = 0
	}
	found.pinCount, found.pinnedUntil = found.pinCount+1, now+lifetime
}

// Unpin reports whether key was pinned.
func (c *Cache) Unpin(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.findSlot(key)
	if found == nil || found.getWait(c.getTime()) >= 0 {
		return false
	}
	found.pinCount--
	return true
}

// IsPinnedOrReading reports whether a request for key would find it pinned, or a read of it in progress.
func (c *Cache) IsPinnedOrReading(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.findSlot(key)
	return c.flights[key] != nil || found != nil && found.getWait(c.getTime()) < 0
}
