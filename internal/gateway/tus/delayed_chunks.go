package tus

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	tusd "github.com/tus/tusd/v2/pkg/handler"
	"github.com/tus/tusd/v2/pkg/memorylocker"

	"github.com/sovira/vodstore/api"
)

const chunkLockTimeout = 10 * time.Second

// chunkOrder keeps a chunk that its client has abandoned from failing the client's next one. It may
// arrive at any time, even after the client has read the offset again (journal/resumable-uploads.md).
type chunkOrder struct {
	// locks are taken before tusd's, where each request interrupts the holder. Only HEAD and DELETE should.
	locks *memorylocker.MemoryLocker
	// unreportedOffsets maps an upload's ID to the offset of its last chunk, until a response reports
	// an offset. No client relies on the bytes after it. An entry changes only under tusd's lock.
	unreportedOffsets sync.Map
	// resumedOffsets maps an upload's ID to the offset that its first HEAD reported. An abandoned
	// chunk whose disconnect went unnoticed may have stored any bytes after it.
	resumedOffsets sync.Map
}

func isChunk(request *http.Request) bool {
	return request.Method == http.MethodPatch || request.Method == http.MethodPost && request.Header.Get("X-Http-Method-Override") == http.MethodPatch
}

// lockUpload waits until no other chunk of the upload is in progress.
func (o *chunkOrder) lockUpload(ctx context.Context, uploadID string) (unlock func(), _ *api.Problem) {
	ctx, cancel := context.WithTimeout(ctx, chunkLockTimeout)
	defer cancel()
	lock, _ := o.locks.NewLock(uploadID) // Only Lock can fail.
	if lock.Lock(ctx, func() {}) != nil {
		return nil, api.NewProblem(http.StatusServiceUnavailable, "another PATCH of upload %.40q is in progress: HEAD ends it and returns the offset", uploadID)
	}
	return func() { _ = lock.Unlock() }, nil
}

func (o *chunkOrder) recordChunk(uploadID string, offset int64) {
	o.unreportedOffsets.Store(uploadID, offset)
}

// confirmChunk makes the bytes of the upload's last chunk final.
func (o *chunkOrder) confirmChunk(uploadID string) { o.unreportedOffsets.Delete(uploadID) }

// findReplacedChunk returns the offset of the upload's last chunk, if that is unconfirmed and request is a chunk with the same offset.
func (o *chunkOrder) findReplacedChunk(uploadID string, request *http.Request) (offset int64, found bool) {
	unreported, _ := o.unreportedOffsets.Load(uploadID)
	offset, found = unreported.(int64)
	return offset, found && isChunk(request) && request.Header.Get("Upload-Offset") == strconv.FormatInt(offset, 10)
}

// countRepeatedBytes returns how many of the upload's storedBytes request may send again.
func (o *chunkOrder) countRepeatedBytes(uploadID string, request *http.Request, storedBytes int64) int64 {
	resumedOffset, found := o.resumedOffsets.Load(uploadID)
	offset, err := strconv.ParseInt(request.Header.Get("Upload-Offset"), 10, 64)
	if !found || err != nil || !isChunk(request) || offset < resumedOffset.(int64) {
		return 0
	}
	return max(0, storedBytes-offset)
}

// skipRepeatedBytes reads from body the bytes that stored has, or a prefix of them, and returns their number.
func (s *store) skipRepeatedBytes(body io.Reader, stored *io.SectionReader) (byteCount int64, _ error) {
	const bufferBytes = 32 << 10
	received, expected := make([]byte, min(bufferBytes, stored.Size())), make([]byte, min(bufferBytes, stored.Size()))
	for body = io.LimitReader(body, stored.Size()); ; {
		count, _ := io.ReadFull(body, received) // tusd reports the body's error.
		if count == 0 {
			return byteCount, nil
		} else if _, err := io.ReadFull(stored, expected[:count]); err != nil {
			return 0, s.convertDiskError(err)
		} else if !bytes.Equal(received[:count], expected[:count]) {
			return 0, tusd.ErrMismatchOffset
		}
		byteCount += int64(count)
	}
}
