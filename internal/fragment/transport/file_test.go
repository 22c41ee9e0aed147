package transport_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/nonblock"
)

type countedFile struct {
	*os.File
	references atomic.Int32
}

func (f *countedFile) GetDescriptor() int { return int(f.Fd()) }
func (f *countedFile) Retain()            { f.references.Add(1) }
func (f *countedFile) Release()           { f.references.Add(-1) }

// runWithFile calls test in plaintext mode, with a file that holds content. Afterwards the
// transport must release all its references.
func runWithFile(t *testing.T, content []byte, test func(*readFixture, *countedFile)) {
	created, err := os.Create(filepath.Join(t.TempDir(), "copy"))
	require.NoError(t, err)
	defer created.Close()
	_, err = created.Write(content)
	require.NoError(t, err)
	file := &countedFile{File: created}
	test(newReadFixture(t, true), file)
	require.Eventually(t, func() bool { return file.references.Load() == 0 }, testTimeout, time.Millisecond)
}

func (f *readFixture) respondFromFile(t *testing.T, file *countedFile, offset int64, length int) *transport.Call {
	call := f.sendBlockRead(length, time.Time{})
	request := <-f.handler.submitted
	require.True(t, request.PrefersFile())
	file.Retain()
	request.RespondFile(nonblock.FileRange{File: file, Offset: offset, Length: length})
	return call
}

func TestFileResponsesArriveIntactAlsoAfterEviction(t *testing.T) {
	content := generatePayload(24 << 20).Bytes()
	runWithFile(t, content, func(f *readFixture, file *countedFile) {
		for _, evicts := range []bool{false, true} {
			f.proxy.PauseAfter(1000)
			calls := map[int64]*transport.Call{}
			for offset, length := range map[int64]int{7: 40_000, 4095: 512<<10 + 1, 100: 20 << 20} {
				calls[offset] = f.respondFromFile(t, file, offset, length)
			}
			small := f.sendBlockRead(2060, time.Time{})
			(<-f.handler.submitted).Respond(generatePayload(2060))
			calls[0] = small
			if evicts {
				require.NoError(t, file.Sync())
				require.NoError(t, unix.Fadvise(file.GetDescriptor(), 0, 0, unix.FADV_DONTNEED))
			}
			f.proxy.Resume()
			f.waitForCalls(t, len(calls))
			for offset, call := range calls {
				require.Equal(t, transport.StatusOK, call.Status)
				require.True(t, bytes.Equal(content[offset:][:call.Length], append(call.Header[:], call.Data...)))
			}
		}
	})
}

func TestTruncatedFileFailsTheConnection(t *testing.T) {
	runWithFile(t, make([]byte, 100_000), func(f *readFixture, file *countedFile) {
		f.respondFromFile(t, file, 0, 200_000)
		require.Equal(t, transport.StatusDisconnected, f.waitForCalls(t, 1)[0].Status)
	})
}

func TestClosedConnectionReleasesQueuedFiles(t *testing.T) {
	runWithFile(t, make([]byte, 20<<20), func(f *readFixture, file *countedFile) {
		f.proxy.PauseAfter(1000)
		for range 3 {
			f.respondFromFile(t, file, 0, 20<<20)
		}
		f.proxy.Kill()
	})
}

func TestEncryptedConnectionRefusesFiles(t *testing.T) {
	f := newReadFixture(t, false)
	f.sendBlockRead(1<<20, time.Time{})
	require.False(t, (<-f.handler.submitted).PrefersFile())
}
