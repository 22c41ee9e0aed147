package segmentcache

// GetLendableBytes returns half of the memory of the cache and of the reads in transit.
func (c *Cache) GetLendableBytes() int64 { return c.maxBytes/2 + c.reading.maxBytes/2 }

// SetLentBytes leaves byteCount, up to GetLendableBytes, to another user of the gateway's memory. The cache lends first.
func (c *Cache) SetLentBytes(byteCount int64) {
	cacheBytes := min(byteCount, c.maxBytes/2)
	c.reading.setLentBytes(min(byteCount-cacheBytes, c.reading.maxBytes/2))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lentBytes.Store(cacheBytes)
	for c.getFreeBytes() < 0 {
		c.remove(c.selectVictim(c.getTime()).entry)
	}
}

func (b *budget) setLentBytes(byteCount int64) {
	b.mutex.Lock()
	b.lentBytes = byteCount
	b.mutex.Unlock()
	b.release(0) // It starts the waiting reads that fit now.
}
