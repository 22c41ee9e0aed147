package rangecache

import "time"

var (
	// The threshold rises from the first to the second value as the budget is spent.
	unspentThreshold = threshold{minRequests: 4, margin: 1.5}
	spentThreshold   = threshold{minRequests: 16, margin: 2.5}
)

// writeBudget limits the writes of any 24 hours to the capacity of a flash cache. It has exported
// fields, because the cache stores it.
type writeBudget struct {
	// Hour is the latest hour since the Unix epoch, and WrittenBytes[i] applies to Hour-i.
	Hour         int64
	WrittenBytes [25]int64
}

// getSpentBytes returns the bytes written in the last 24 to 25 hours.
func (b *writeBudget) getSpentBytes(now time.Time) (spentBytes int64) {
	hour := now.Unix() / 3600
	if elapsed := min(hour-b.Hour, int64(len(b.WrittenBytes))); elapsed > 0 {
		copy(b.WrittenBytes[elapsed:], b.WrittenBytes[:])
		clear(b.WrittenBytes[:elapsed])
	}
	b.Hour = hour
	for _, written := range b.WrittenBytes {
		spentBytes += written
	}
	return spentBytes
}

// limitSpentBytes forgets the oldest writes until at most maxBytes remain.
func (b *writeBudget) limitSpentBytes(maxBytes int64) {
	for age, written := range b.WrittenBytes {
		b.WrittenBytes[age], maxBytes = min(written, max(maxBytes, 0)), maxBytes-written
	}
}

// HasWriteBudget reports whether byteCount more bytes may be written now.
func (f *Flash) HasWriteBudget(byteCount int64) bool {
	f.budgetMutex.Lock()
	defer f.budgetMutex.Unlock()
	return f.budget.getSpentBytes(time.Now())+byteCount <= f.capacityBytes
}

// selectWrites returns the parts of offered that cache should store, and charges them.
func (b *writeBudget) selectWrites(cache *policy[fileNumber], offered extent, now time.Time) []extent {
	spentBytes := b.getSpentBytes(now) + offered.getLength()
	if spentBytes > cache.capacityBytes {
		return nil
	}
	spent := float64(spentBytes) / float64(cache.capacityBytes)
	selected := cache.selectMissing(offered, threshold{
		minRequests: unspentThreshold.minRequests + spent*(spentThreshold.minRequests-unspentThreshold.minRequests),
		margin:      unspentThreshold.margin + spent*(spentThreshold.margin-unspentThreshold.margin),
	})
	for _, written := range selected {
		b.WrittenBytes[0] += written.getLength()
	}
	return selected
}
