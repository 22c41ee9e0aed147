package spool

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startTransfer(t *testing.T, prefix string) (*Transfer, *io.PipeWriter) {
	file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	spooled := ResumeFile(file, Extent{})
	_, err = spooled.Write([]byte(prefix))
	require.NoError(t, err)
	body, sender := io.Pipe()
	return Start(spooled, body, func() {}), sender
}

func TestReadWaitsForItsRangeAndReportsFailure(t *testing.T) {
	for cause, expected := range map[error]error{nil: io.ErrUnexpectedEOF, os.ErrDeadlineExceeded: os.ErrDeadlineExceeded} {
		transfer, sender := startTransfer(t, "abc")
		hasRead := make(chan struct{})
		go func() {
			_, err := io.WriteString(sender, "def"+strings.Repeat("g", chunkBytes))
			assert.NoError(t, err)
			<-hasRead
			sender.CloseWithError(cause)
		}()
		destination := make([]byte, 4)
		_, err := transfer.ReadAt(destination, 2)
		require.NoError(t, err)
		require.Equal(t, "cdef", string(destination))
		require.NoError(t, transfer.CheckIntegrity())
		close(hasRead)
		_, err = transfer.ReadAt(destination, chunkBytes+3)
		require.ErrorIs(t, err, expected)
	}
}

func TestBodyThatFailsWithAWrappedEOFIsNotConsumed(t *testing.T) {
	transfer, sender := startTransfer(t, "abc")
	cause := fmt.Errorf("read frame: %w", io.EOF)
	sender.CloseWithError(cause)
	transfer.Consume(-1, func(size int64) { t.Errorf("consumed %d bytes of a failed body", size) })
	_, err := transfer.Wait()
	require.ErrorIs(t, err, cause)
}

func TestOnlyAFastBodyOfKnownSizeIsConsumedEarly(t *testing.T) {
	const size = earlyStartBytes + 1
	for name, test := range map[string]struct {
		expectedSize int64
		delay        time.Duration
		isEarly      bool
	}{"fast": {size, 0, true}, "slow": {size, earlyStartTime, false}, "unknown size": {-1, 0, false}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transfer, sender := startTransfer(t, "")
				go func() {
					time.Sleep(test.delay)
					_, _ = sender.Write(bytes.Repeat([]byte{1}, earlyStartBytes))
					time.Sleep(time.Minute)
					_, _ = sender.Write([]byte{2})
					sender.Close()
				}()
				var consumedSize, receivedSize int64
				transfer.Consume(test.expectedSize, func(size int64) { consumedSize, receivedSize = size, transfer.GetSize() })
				_, err := transfer.Wait()
				require.NoError(t, err)
				require.EqualValues(t, size, consumedSize)
				require.Equal(t, test.isEarly, receivedSize < size)
			})
		})
	}
}

func TestSizeBeyondTheFreeSpaceIsRefused(t *testing.T) {
	directory := Directory(t.TempDir())
	require.NoError(t, directory.CheckSpace(1))
	require.True(t, IsFull(directory.CheckSpace(1<<62)))
}
