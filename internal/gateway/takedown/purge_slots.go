package takedown

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A gateway handles minSlotCount notices of each shard at a time, and up to maxSlotCount in all while the receiver keeps up.
	minSlotCount, maxSlotCount = 16, 512
	// A faster receiver needs no further slot. A slower one may be queueing, and the doubled slots must not reach purgeTimeout.
	minGrowthLatency, maxGrowthLatency = 50 * time.Millisecond, purgeTimeout / 4
)

// shardDeliveries bounds the notices of one shard that are in progress.
type shardDeliveries struct {
	shardIndex int
	slots      *semaphore.Weighted
	group      *sync.WaitGroup
	// hasBacklog means that the last claim from the change log has filled all free slots.
	hasBacklog atomic.Bool

	mutex sync.Mutex
	// withheldCount of the slots are unusable at present.
	withheldCount, maxWithheldCount int64
}

func newShardDeliveries(shardIndex, shardCount int, group *sync.WaitGroup) *shardDeliveries {
	extraCount := int64(max(maxSlotCount/shardCount-minSlotCount, 0))
	slots := semaphore.NewWeighted(minSlotCount + extraCount)
	slots.TryAcquire(extraCount)
	return &shardDeliveries{shardIndex: shardIndex, slots: slots, group: group, withheldCount: extraCount, maxWithheldCount: extraCount}
}

// releaseSlot adds a slot after a delivery that waited only for the receiver's latency, and otherwise withholds one.
func (d *shardDeliveries) releaseSlot(latency time.Duration, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.withheldCount
	if err == nil && d.hasBacklog.Load() && minGrowthLatency <= latency && latency < maxGrowthLatency {
		d.withheldCount = max(previous-1, 0)
	} else {
		d.withheldCount = min(previous+1, d.maxWithheldCount)
	}
	d.slots.Release(1 + previous - d.withheldCount)
}
