package catalog

import "time"

// SetClock replaces the wall clock by the cluster's time. It must precede every other call.
func (c *Catalog) SetClock(now func() time.Time) {
	for _, shard := range c.shards {
		shard.now = now
	}
}

// Now returns the time in which stored deadlines are written and compared. It orders nothing.
func (c *Catalog) Now() time.Time { return c.shards[0].now() }
