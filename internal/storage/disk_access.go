package storage

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// maxSequentialBytes bounds the memory of one sequential operation. Its size follows from the disk's model.
const maxSequentialBytes = 8 << 20

func describeFile(key video.CopyKey, diskIndex int) diskqueue.File {
	return diskqueue.File{Directory: diskIndex, ID: xxh3.HashSeed(key.Version[:], uint64(key.ID)+uint64(key.Fragment))}
}

// locateFile returns where the operations on a copy take place. It performs no I/O.
func (s *server) locateFile(key video.CopyKey) (file diskqueue.File, found bool) {
	diskIndex, address, found := s.store.LocateAddress(key)
	file = describeFile(key, diskIndex)
	file.Address = uint64(address)
	return file, found
}

func describeRead(length int, usage fragmentstore.Usage) diskqueue.Access {
	return diskqueue.Access{Bytes: length, HeaderBytes: usage.HeaderBytes, IsOpened: usage.IsOpened, IsManifest: usage.IsManifest, IsCached: usage.IsCached}
}

// copyScheduler implements fragmentstore.Scheduler with the disk queue.
type copyScheduler struct {
	ctx      context.Context
	queue    *diskqueue.Queue
	file     diskqueue.File
	priority jobPriority
}

func (s *server) newCopyScheduler(ctx context.Context, key video.CopyKey, priority jobPriority) *copyScheduler {
	file, _ := s.locateFile(key) // The store reports a missing copy.
	return &copyScheduler{ctx, s.queue, file, priority}
}

func (c *copyScheduler) GetReadBytes() int {
	return min(c.queue.GetSequentialBytes(c.file), maxSequentialBytes)
}

func (c *copyScheduler) RunRead(expectedLength int, read func() (int, fragmentstore.Usage)) error {
	return c.queue.Run(c.ctx, c.priority.newOperation(c.file, expectedLength), func(access *diskqueue.Access) { *access = describeRead(read()) })
}

// runHeaderRead runs read, which reads only a copy's header or file system metadata. That is no operation
// while a service time is injected for each fragment.
func (c *copyScheduler) runHeaderRead(read func()) error {
	if !c.queue.AllowsMemory() {
		read()
		return nil
	}
	return c.RunRead(fragmentstore.MaxHeaderSize, func() (int, fragmentstore.Usage) {
		read()
		return fragmentstore.MaxHeaderSize, fragmentstore.Usage{IsCached: true} // The time of an open is not fitted.
	})
}

// scheduleMetadataRead implements fragmentstore.MetadataScheduler.
func (s *server) scheduleMetadataRead(ctx context.Context, diskIndex int, isAwaited bool, read func()) error {
	priority := jobPriority{class: diskqueue.Background, startedAt: time.Now(), isPreferred: isAwaited}
	return (&copyScheduler{ctx, s.queue, diskqueue.File{Directory: diskIndex}, priority}).runHeaderRead(read)
}
