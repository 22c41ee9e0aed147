package fragmentstore

import (
	"context"
	"iter"
	"time"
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
