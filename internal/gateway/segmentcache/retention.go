package segmentcache

import (
	"time"

	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Find returns a cached entry, which the caller must release, or nil.
func (c *Cache) Find(key Key) *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retain(key)
}

// WrapBuffer returns an uncached entry, which takes over the reference to data.
func (c *Cache) WrapBuffer(key Key, data *buffer.Buffer) *Entry {
	entry := &Entry{key: key, buffer: data, limit: c.reading}
	entry.references.Store(1)
	return entry
}

// UpdateRetention calls update, with the cache locked, if key is cached.
func (c *Cache) UpdateRetention(key Key, update func(*Retention)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.findSlot(key); found != nil {
		c.replicaBytes -= found.countReplicaBytes()
		update(&found.Retention)
		c.replicaBytes += found.countReplicaBytes()
	}
}

// Pin caches key until Unpin has been called as often as Pin, or for lifetime. Only newer pins and
// TryReserve can evict it earlier. source is the entry of key, or of the whole object.
func (c *Cache) Pin(key Key, source *Entry, lifetime time.Duration) {
	if key != source.key {
		part := c.Find(key)
		if part == nil {
			part = c.WrapBuffer(key, buffer.Copy(source.Bytes()[key.Offset:][:key.Length]))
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

// TryReserve takes size bytes of the cap for objects that are held elsewhere, and evicts to make room.
// Pinned entries may keep half of the cap.
func (c *Cache) TryReserve(size int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reservedBytes+size > c.maxBytes {
		return false
	}
	for now := c.getTime(); size > c.getFreeBytes(); {
		victim := c.selectVictim(now)
		if victim.getWait(now) < 0 && c.reservedBytes+size > c.maxBytes/2 {
			return false
		}
		c.remove(victim.entry)
	}
	c.reservedBytes += size
	return true
}

// Release returns bytes that TryReserve took.
func (c *Cache) Release(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedBytes -= size
}

// CountBytes returns the cached and reserved bytes.
func (c *Cache) CountBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cachedBytes + c.reservedBytes
}

// CanHold reports whether an object of size bytes fits into the cap.
func (c *Cache) CanHold(size int) bool { return max(int64(size), minEntryBytes) <= c.maxBytes }

// GetPrice returns the requests per second that an object needs to stay cached.
func (c *Cache) GetPrice() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shortage := 1 - float64(c.getFreeBytes()+c.replicaBytes)/(minSpareShare*float64(c.maxBytes))
	if shortage <= 0 {
		return 0
	}
	return max(c.price, shortage/reuse.UnknownWait.Seconds())
}

// GetCapacity returns the bytes that read-ahead should use: those that hold no more valuable entry.
func (c *Cache) GetCapacity() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.maxBytes/2, c.maxBytes-c.valuableBytes)
}

// UpdateEstimates samples the entries for GetCapacity, and lets the price of a cache without
// requests fall. Call it about once a second.
func (c *Cache) UpdateEstimates() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, stride := c.getTime(), max(1, len(c.slots)/(8*sampleCount))
	c.valuableBytes = 0
	for index := 0; index < len(c.slots); index += stride {
		if sampled := &c.slots[index]; sampled.getWait(now) < readAheadWait {
			c.valuableBytes += int64(stride) * sampled.entry.key.countBytes()
		}
	}
	if previous := c.price; len(c.slots) > 0 {
		c.selectVictim(now)
		c.price = min(c.price, previous)
	}
}
