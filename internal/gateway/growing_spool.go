package gateway

import (
	"os"
	"sync"
	"time"
)

const (
	// A body whose first earlyStartBytes arrive within earlyStartTime is stored while it arrives.
	// A slower one gains little, and would keep 12 copies open for long.
	earlyStartBytes = 16 << 20
	earlyStartTime  = time.Second
	// maxEarlyStarts bounds the transfer memory that clients can hold by stalling afterwards.
	maxEarlyStarts = 4
)

// growingSpool is a spool file that can be read while it is written.
type growingSpool struct {
	file *os.File

	mutex    sync.Mutex
	changed  sync.Cond
	size     int64
	finished bool
	err      error
}

func newGrowingSpool(file *os.File) *growingSpool {
	spool := &growingSpool{file: file}
	spool.changed.L = &spool.mutex
	return spool
}

func (s *growingSpool) Write(data []byte) (int, error) {
	count, err := s.file.Write(data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.size += int64(count)
	s.changed.Broadcast()
	return count, err
}

// finish ends the writes. err is the failure of the transfer, if any.
func (s *growingSpool) finish(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finished, s.err = true, err
	s.changed.Broadcast()
}

// waitForSize returns the size once it is at least minSize or final.
func (s *growingSpool) waitForSize(minSize int64) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.size < minSize && !s.finished {
		s.changed.Wait()
	}
	return s.size, s.err
}

// ReadAt waits until the range has arrived.
func (s *growingSpool) ReadAt(destination []byte, offset int64) (int, error) {
	if _, err := s.waitForSize(offset + int64(len(destination))); err != nil {
		return 0, err
	}
	return s.file.ReadAt(destination, offset)
}
