package fragmentstore

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// SchedulerSource returns the Scheduler for the operations on a disk.
type SchedulerSource func(diskIndex int) Scheduler

// rewriteCopy verifies source while it copies it, and commits writer, which then replaces source. Reads continue
// meanwhile, and after a failure or a power loss the store has one of the two files, or both.
func (s *Store) rewriteCopy(source *handle, writer *Writer, getScheduler SchedulerSource) error {
	if source.sizeErr != nil {
		return source.sizeErr
	}
	writer.modifiedAt = readModificationTime(source.file) // It decides between ambiguous versions.
	writes := getScheduler(writer.disk.index)
	var blocks [][]byte
	var manifest []byte
	check := verifier{store: s, handle: source, offset: source.getHeaderSize()}
	check.onUnit = func(data []byte) {
		if check.isDone {
			manifest = slices.Clone(data)
		} else {
			blocks = append(blocks, slices.Clone(data))
		}
	}
	for reads := getScheduler(int(source.entry.diskIndex)); !check.isDone; blocks = blocks[:0] {
		if err := check.verifyNextChunk(reads); err != nil {
			return err
		}
		var err error
		byteCount := int(countBytes(blocks))
		queueErr := writes.RunRead(byteCount, func() (int, Usage) {
			for _, block := range blocks {
				err = cmp.Or(err, writer.WriteBlock(writer.ReserveBlock(len(block)), block))
			}
			return byteCount, Usage{IsCached: true} // The time of a write is not fitted.
		})
		if err = cmp.Or(queueErr, err); err != nil {
			return err
		}
	}
	return writer.Commit(manifest)
}

// readModificationTime returns zero for a file without a descriptor.
func readModificationTime(file File) time.Time {
	var status unix.Stat_t
	if unix.Fstat(file.GetDescriptor(), &status) != nil {
		return time.Time{}
	}
	return time.Unix(status.Mtim.Unix())
}

func (w *Writer) applyModificationTime() error {
	if w.modifiedAt.IsZero() || w.file.GetDescriptor() < 0 {
		return nil
	}
	modifiedAt := unix.NsecToTimeval(w.modifiedAt.UnixNano())
	return unix.Futimes(w.file.GetDescriptor(), []unix.Timeval{modifiedAt, modifiedAt})
}
