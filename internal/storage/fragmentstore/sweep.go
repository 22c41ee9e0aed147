package fragmentstore

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// timeSlice is how long a sweep over a disk's file system metadata holds the disk at a time.
const timeSlice = 10 * time.Millisecond

// MetadataScheduler calls read, which reads file system metadata, when it is the turn of a disk's
// background work, or returns an error. isAwaited means that a caller is waiting for the result.
type MetadataScheduler func(ctx context.Context, diskIndex int, isAwaited bool, read func()) error

// runInTimeSlices advances steps to its end, in time slices that the store's MetadataScheduler grants.
func runInTimeSlices[T any](ctx context.Context, d *disk, isAwaited bool, steps iter.Seq[T], visit func(T)) error {
	getNext, stop := iter.Pull(steps)
	defer stop()
	for isDone := false; !isDone; {
		err := d.store.config.ScheduleMetadataRead(ctx, d.index, isAwaited, func() {
			for endsAt := time.Now().Add(timeSlice); !isDone && time.Now().Before(endsAt); {
				next, exists := getNext()
				if isDone = !exists; exists {
					visit(next)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// PreloadFiles opens each copy of a disk once. The kernel then has their directory entries, inodes
// and extents cached, so that playback's opens need no seek, and the index has their addresses.
func (s *Store) PreloadFiles(ctx context.Context, diskIndex int) error {
	disk := s.disks[diskIndex]
	return runInTimeSlices(ctx, disk, false, slices.Values(s.listIndexedCopies(disk)), func(key video.CopyKey) {
		if opened, err := s.openCopy(key, false); err == nil { // It records any damage.
			_ = opened.file.Close() // Nothing was written.
		}
	})
}
