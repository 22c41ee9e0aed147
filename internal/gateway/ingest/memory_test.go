package ingest

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pausedSource ends at a given time.
type pausedSource struct {
	io.ReaderAt
	endsAt time.Time
}

func (s pausedSource) IsFinished() bool { return !time.Now().Before(s.endsAt) }

func (s pausedSource) Wait() (int64, error) {
	time.Sleep(time.Until(s.endsAt))
	return 0, nil
}

func TestPausedAndLargeUploadsBlockNoOrdinaryOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, startedAt := NewMemory(768<<20), time.Now()
		reserve := func(objectBytes int64, source io.ReaderAt) *reservation {
			reserved := &reservation{Memory: memory, sourceBytes: 1 << 30, objectBytes: objectBytes}
			assert.NoError(t, reserved.acquire(t.Context(), source))
			return reserved
		}
		paused := pausedSource{endsAt: startedAt.Add(time.Hour)}
		reserve(48e6, paused)
		large := reserve(120e6, nil)
		secondAt := make(chan time.Time)
		go func() {
			reserve(120e6, nil)
			secondAt <- time.Now()
		}()
		synctest.Wait()
		ordinary := reserve(typicalObjectBytes, nil)
		require.Zero(t, time.Since(startedAt))
		require.NoError(t, ordinary.grow(2*typicalObjectBytes))
		require.ErrorIs(t, ordinary.grow(120e6), errNeedsMemory)

		reserve(typicalObjectBytes, paused)
		require.Equal(t, time.Hour, time.Since(startedAt), "without spare memory, an upload first waits for its body")
		large.release()
		require.Equal(t, time.Now(), <-secondAt, "large uploads run one at a time")
	})
}
