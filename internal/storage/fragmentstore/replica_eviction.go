package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// EvictReplicas keeps 1/headroomDivisor of each disk's stored bytes free, so that a write seldom has to evict. The
	// controller leaves more than that, so only a burst of writes causes evictions.
	headroomDivisor = 50
	// maxEvictionCount bounds the replicas of one call of Config.RetireReplicas.
	maxEvictionCount = 32
	// maxFailedBatchCount lets an eviction pass over the replicas of an unavailable shard.
	maxFailedBatchCount = 4
)

var errNoReplicaLeft = errors.New("no read replica can be evicted")

// EvictReplicas shrinks the arena, and then deletes read replicas until the disk has its headroom. Call it periodically.
func (s *Store) EvictReplicas(ctx context.Context, diskIndex int) error {
	disk := s.disks[diskIndex]
	if err := disk.shrinkArena(ctx, disk.getHeadroomBytes()); err != nil {
		return err
	}
	if err := disk.evictReplicas(ctx, max(1, disk.getHeadroomBytes())); !errors.Is(err, errNoReplicaLeft) {
		return err
	}
	return nil
}

func (d *disk) getHeadroomBytes() int64 {
	d.store.mutex.RLock()
	defer d.store.mutex.RUnlock()
	return d.store.index.byDisk[d.index].storedBytes / headroomDivisor
}

func (d *disk) getReplicaBytes() int64 {
	d.store.mutex.RLock()
	defer d.store.mutex.RUnlock()
	return d.store.index.byDisk[d.index].replicaBytes
}

// evictReplicas returns nil once the disk has freeBytes above its reserve.
func (d *disk) evictReplicas(ctx context.Context, freeBytes int64) error {
	attempted := map[video.CopyKey]bool{}
	for failedCount := 0; d.freeBytes.Load() < freeBytes; {
		err := d.evictBatch(ctx, freeBytes, attempted)
		if err == nil {
			failedCount = 0
		} else if failedCount++; failedCount == maxFailedBatchCount || errors.Is(err, errNoReplicaLeft) {
			return err
		}
	}
	return nil
}

// evictBatch adds the replicas that it has tried to attempted. One batch runs at a time, so that concurrent writes share it.
func (d *disk) evictBatch(ctx context.Context, freeBytes int64, attempted map[video.CopyKey]bool) error {
	if err := d.evictionLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.evictionLock.Release(1)
	if err := d.shrinkArena(ctx, freeBytes); err != nil || d.freeBytes.Load() >= freeBytes {
		return err
	} else if d.store.config.RetireReplicas == nil || d.getReplicaBytes() == 0 && len(attempted) == 0 {
		return errNoReplicaLeft
	}
	// The space of the previous batch may have become free only now, as that of an open file does.
	if err := d.run(ctx, d.measureSpace); err != nil || d.freeBytes.Load() >= freeBytes {
		return err
	}
	keys := d.selectEvictedReplicas(max(1, freeBytes-d.freeBytes.Load()), attempted)
	if len(keys) == 0 {
		return errNoReplicaLeft
	}
	isUrgent := freeBytes == 0 // Only a write asks for no headroom.
	retired, err := d.store.config.RetireReplicas(ctx, keys, isUrgent)
	if len(retired) == 0 && err == nil && !isUrgent {
		return errNoReplicaLeft // The next period draws others.
	}
	for _, key := range keys {
		attempted[key] = true // A retired one stays in the index only if its deletion fails.
	}
	if len(retired) > 0 {
		d.store.evictedCount.Add(uint64(len(retired)))
		err = d.store.Delete(ctx, retired)
	}
	if err != nil {
		return fmt.Errorf("evict read replicas from %s: %w", d.root, err)
	}
	return nil
}

// selectEvictedReplicas returns replicas of about byteCount bytes. It takes random ordinary files first, then the
// innermost ones of the arena, which are the least read. Those that are open for reads come last.
func (d *disk) selectEvictedReplicas(byteCount int64, attempted map[video.CopyKey]bool) (keys []video.CopyKey) {
	type candidate struct {
		key        video.CopyKey
		size, rank int64 // The highest rank is evicted first.
	}
	var candidates []candidate
	store, current, firstBucket := d.store, d.arena.Load(), rand.N(indexBucketCount)
	for step, preferredCount := 0, 0; step < indexBucketCount && preferredCount < maxEvictionCount; step++ {
		store.mutex.RLock()
		for _, record := range store.index.buckets[(firstBucket+step)%indexBucketCount] {
			key, rank := record.key.unpack(), int64(math.MaxInt64)
			if !key.IsReplica() || int(record.entry.diskIndex) != d.index || attempted[key] {
				continue
			}
			if allocation := current.retainAllocation(key); allocation != nil {
				rank = allocation.Address
				allocation.Release()
			}
			if store.handles[record.key] != nil {
				rank += math.MinInt64
			} else if rank == math.MaxInt64 {
				preferredCount++
			}
			candidates = append(candidates, candidate{key, record.entry.getSize(), rank})
		}
		store.mutex.RUnlock()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	for ; byteCount > 0 && len(keys) < min(len(candidates), maxEvictionCount); byteCount -= candidates[len(keys)-1].size {
		keys = append(keys, candidates[len(keys)].key)
	}
	return keys
}
