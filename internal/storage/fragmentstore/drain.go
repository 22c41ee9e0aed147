package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// diskDrain is the state of a disk that an operator is emptying. It is immutable.
type diskDrain struct {
	isFinished bool
	obstacle   error // why the last attempt did not finish
}

// SetDraining makes a disk refuse new copies, or accept them again.
func (s *Store) SetDraining(diskIndex int, isDraining bool) {
	if disk := s.disks[diskIndex]; isDraining {
		disk.drain.CompareAndSwap(nil, &diskDrain{})
	} else {
		disk.drain.Store(nil)
	}
}

// DrainDisk moves the copies of a draining disk to the store's other disks, except the read replicas that it can evict. It then
// calls moveOtherData, and the disk is drained once all that has succeeded. No step has to write to the disk. Call it repeatedly.
func (s *Store) DrainDisk(ctx context.Context, diskIndex int, getScheduler SchedulerSource, moveOtherData func() error) {
	disk := s.disks[diskIndex]
	previous := disk.drain.Load()
	if previous == nil || previous.isFinished && disk.isEmpty() {
		return
	}
	keys := s.listIndexedCopies(disk)
	replicas := slices.DeleteFunc(slices.Clone(keys), func(key video.CopyKey) bool { return !key.IsReplica() })
	err := disk.moveCopies(ctx, slices.DeleteFunc(keys, video.CopyKey.IsReplica), getScheduler)
	for batch := range slices.Chunk(replicas, maxEvictionCount) {
		if err == nil && disk.drain.Load() != nil {
			err = disk.removeReplicas(ctx, batch, getScheduler)
		}
	}
	if disk.failure.Load() != nil { // A listing removes the files of the deleted copies if the disk recovers.
		s.forgetCopies(slices.DeleteFunc(s.listIndexedCopies(disk), func(key video.CopyKey) bool { return !s.isDeleted(key) }))
	}
	isFinished := err == nil && disk.isEmpty()
	if isFinished {
		err = moveOtherData()
	}
	disk.drain.CompareAndSwap(previous, &diskDrain{isFinished: isFinished && err == nil, obstacle: err})
}

// removeReplicas deletes those of keys that can be retired, and moves the others.
func (d *disk) removeReplicas(ctx context.Context, keys []video.CopyKey, getScheduler SchedulerSource) error {
	var retired []video.CopyKey
	var retirementErr error
	if d.store.config.RetireReplicas != nil {
		retired, retirementErr = d.store.config.RetireReplicas(ctx, keys, false)
	}
	d.store.evictedCount.Add(uint64(len(retired)))
	if err := d.store.Delete(ctx, retired); err != nil && d.failure.Load() == nil {
		return err
	}
	if err := d.moveCopies(ctx, keys, getScheduler); err != nil {
		return errors.Join(err, retirementErr)
	}
	return nil
}

// moveCopies returns the first failure, after it has tried the other copies too.
func (d *disk) moveCopies(ctx context.Context, keys []video.CopyKey, getScheduler SchedulerSource) (failure error) {
	for _, key := range keys {
		if ctx.Err() != nil || d.drain.Load() == nil {
			return context.Cause(ctx)
		}
		if err := d.moveCopy(ctx, key, getScheduler); !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDeleted) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

func (d *disk) moveCopy(ctx context.Context, key video.CopyKey, getScheduler SchedulerSource) error {
	store := d.store
	if store.IsDamaged(key) {
		return fmt.Errorf("%w: %s awaits its repair", ErrDamaged, key)
	}
	source, err := store.openHandle(key)
	if err != nil {
		return err
	}
	defer source.Release()
	writer, err := store.createWriter(ctx, source.Identity, source.blockBytes+int64(source.manifestBytes), "")
	if err != nil {
		return err
	}
	defer writer.Close()
	writer.EvictsPages = true
	return store.rewriteCopy(source, writer, getScheduler)
}

func (d *disk) countCopies() int {
	d.store.mutex.RLock()
	defer d.store.mutex.RUnlock()
	return d.store.index.byDisk[d.index].copyCount
}

// isEmpty reads writerCount first, because a write leaves it only after its copy is indexed.
func (d *disk) isEmpty() bool {
	return d.session.Load().writerCount.Load() == 0 && d.countCopies() == 0
}

// describe returns the state of the disk, and why it is not writable.
func (r *diskDrain) describe(d *disk) (api.DiskState, error) {
	switch {
	case r.isFinished && d.isEmpty():
		return api.DiskDrained, fmt.Errorf("%s is drained", d.root)
	case r.obstacle != nil:
		return api.DiskDraining, fmt.Errorf("%s has %d copies left to drain: %.300s", d.root, d.countCopies(), r.obstacle.Error())
	}
	return api.DiskDraining, fmt.Errorf("%s has %d copies left to drain", d.root, d.countCopies())
}
