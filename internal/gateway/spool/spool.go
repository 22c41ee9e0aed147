// Package spool receives an upload into a file that can be read while it grows. The index of an
// MP4 file is often at its end, and a replacement for a failed server needs a second pass
// (journal/upload-spool.md).
package spool

import (
	"cmp"
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	chunkBytes = 256 << 10
	// A body whose first earlyStartBytes arrive within earlyStartTime is stored while it arrives.
	// A slower one gains little, and would keep 12 copies open for long.
	earlyStartBytes = 4 << 20
	earlyStartTime  = 250 * time.Millisecond
)

// earlyStarts bounds the open copies that clients can hold by stalling after a fast start.
var earlyStarts = semaphore.NewWeighted(8)

// Transfer appends one request body to a file.
type Transfer struct {
	file      *File
	offset    int64
	startedAt time.Time

	mutex    sync.Mutex
	changed  sync.Cond
	size     int64
	finished bool
	err      error
}

// Start appends body to file. onEnd is called after the last read of body.
func Start(file *File, body io.Reader, onEnd func()) *Transfer {
	offset := file.GetExtent().Size
	t := &Transfer{file: file, offset: offset, size: offset, startedAt: time.Now()}
	t.changed.L = &t.mutex
	go func() {
		err := t.receive(body)
		onEnd()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.finished, t.err = true, err
		t.changed.Broadcast()
	}()
	return t
}

// receive writes whole, aligned chunks, which the page cache stores in large folios.
func (t *Transfer) receive(body io.Reader) error {
	memory := buffer.Get(chunkBytes)
	defer memory.Release()
	for size := t.offset; ; {
		chunk, length := memory.Bytes()[size%chunkBytes:], 0
		var readErr error
		// io.ReadFull would report a short body and a truncated one alike.
		for length < len(chunk) && readErr == nil {
			count, err := body.Read(chunk[length:])
			length, readErr = length+count, err
		}
		count, err := t.file.WriteAt(chunk[:length], size)
		size += int64(count)
		t.mutex.Lock()
		t.size = size
		t.changed.Broadcast()
		t.mutex.Unlock()
		if err != nil || readErr == io.EOF { // A wrapped io.EOF is a failure.
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}

// waitForSize returns the size once it is at least minSize or final.
func (t *Transfer) waitForSize(minSize int64) (int64, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.size < minSize && !t.finished {
		t.changed.Wait()
	}
	return t.size, t.err
}

// GetSize returns the number of bytes in the file.
func (t *Transfer) GetSize() int64 {
	size, _ := t.waitForSize(0)
	return size
}

// IsFinished reports whether Wait would return at once.
func (t *Transfer) IsFinished() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.finished
}

// Wait returns the final size, and the failure of reading the body or writing the file.
func (t *Transfer) Wait() (int64, error) { return t.waitForSize(math.MaxInt64) }

// Consume calls consume with the file's final size: during the transfer if expectedSize is known
// and the client is fast, and otherwise after it, unless it has failed. A negative expectedSize is unknown.
func (t *Transfer) Consume(expectedSize int64, consume func(size int64)) {
	size, err := t.waitForSize(t.offset + earlyStartBytes)
	if err == nil && t.offset+earlyStartBytes <= size && size < expectedSize && time.Since(t.startedAt) < earlyStartTime && earlyStarts.TryAcquire(1) {
		defer earlyStarts.Release(1)
		consume(expectedSize)
	} else if size, err := t.Wait(); err == nil {
		consume(size)
	}
}

// ReadAt waits until the blocks of the range have arrived. It fails if the transfer ends before that.
func (t *Transfer) ReadAt(destination []byte, offset int64) (int, error) {
	end := offset + int64(len(destination))
	if size, err := t.waitForSize((end + blockBytes - 1) / blockBytes * blockBytes); err != nil || size < end {
		return 0, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return t.file.ReadAt(destination, offset)
}

// CheckIntegrity is that of the file.
func (t *Transfer) CheckIntegrity() error { return t.file.CheckIntegrity() }
