package spool

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// operationTimeout bounds how long a response holds its memory for the spool.
const operationTimeout = time.Second

// FileCreator is a Directory, except in tests.
type FileCreator interface{ CreateFile() (*File, error) }

var errOverdue = errors.New("an operation of --spool-dir is overdue")

// Spiller moves data from memory to files. Its callers can do without, so it treats a slow disk like a failed one.
type Spiller struct {
	Directory FileCreator
	// overdueCount counts the operations that have outlasted their callers. No other begins meanwhile, because each blocks a thread.
	overdueCount atomic.Int32
}

// runOperation calls discard after an operation that ends too late.
func (s *Spiller) runOperation(operation func() error, discard func()) error {
	if s.overdueCount.Load() > 0 {
		return errOverdue
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-time.After(operationTimeout):
	}
	s.overdueCount.Add(1)
	go func() {
		defer s.overdueCount.Add(-1)
		<-result //nolint:errcheck // The caller has got errOverdue.
		discard()
	}()
	return errOverdue
}

// CreateFile returns an empty file, or an error within operationTimeout.
func (s *Spiller) CreateFile() (*SpillFile, error) {
	created := &SpillFile{spiller: s}
	err := s.runOperation(func() (err error) {
		created.file, err = s.Directory.CreateFile()
		return err
	}, func() {
		if created.file != nil {
			created.Close()
		}
	})
	if err != nil {
		return nil, err
	}
	return created, nil
}

// SpillFile holds the bytes of its successful appends.
type SpillFile struct {
	spiller *Spiller
	file    *File
	size    int64
}

// Append adds all of pieces or nothing, within operationTimeout. No call may follow a failure, because an overdue write goes on.
func (f *SpillFile) Append(pieces ...[]byte) error {
	end, pieces := f.size, slices.Clone(pieces)
	err := f.spiller.runOperation(func() error {
		for _, piece := range pieces {
			if _, err := f.file.WriteAt(piece, end); err != nil {
				return err
			}
			end += int64(len(piece))
		}
		return nil
	}, func() {})
	if err == nil {
		f.size = end
	}
	return err
}

// NewReader returns a reader of all appended bytes.
func (f *SpillFile) NewReader() io.Reader { return io.NewSectionReader(f.file, 0, f.size) }

// ReadAt implements io.ReaderAt.
func (f *SpillFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.file.ReadAt(destination, offset)
}

// Close does not wait for the disk.
func (f *SpillFile) Close() { go f.file.Close() }
