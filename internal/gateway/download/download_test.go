package download

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	objectBytes = 2 * smallObjectBytes
	poolBytes   = 4 * objectBytes
	readTime    = 10 * time.Millisecond
)

type source struct {
	manifest  manifest.Manifest
	content   []byte
	readCount atomic.Int64
}

func newSource(objectCount, size int) *source {
	s := &source{content: make([]byte, objectCount*size)}
	rand.Read(s.content)
	for range objectCount {
		s.manifest.Objects = append(s.manifest.Objects, manifest.Object{Size: uint32(size)})
	}
	return s
}

func (s *source) read(_ context.Context, index, _ int) (*buffer.Buffer, error) {
	s.readCount.Add(1)
	time.Sleep(readTime)
	size := int(s.manifest.Objects[index].Size)
	return buffer.Copy(s.content[index*size:][:size]), nil
}

type slowWriter struct {
	received []byte
	delay    time.Duration
}

func (w *slowWriter) Write(data []byte) (int, error) {
	time.Sleep(w.delay)
	w.received = append(w.received, data...)
	return len(data), nil
}

func (s *source) download(t *testing.T, pool *Pool, chunkDelay time.Duration) {
	writer := &slowWriter{delay: chunkDelay}
	assert.NoError(t, pool.Copy(t.Context(), writer, Source{Manifest: &s.manifest, Read: s.read}, 0, int64(len(s.content))))
	assert.True(t, bytes.Equal(s.content, writer.received))
}

func requireReleased(t *testing.T, pool *Pool) {
	require.True(t, pool.retainedMemory.TryAcquire(poolBytes/2) && pool.transitMemory.TryAcquire(poolBytes/2))
}

func TestSlowDownloadsReadOnceAndDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downloadCount, objectCount = 12, 6
		pool := NewPool(poolBytes, spool.Directory(t.TempDir()), &spool.Quota{MaxBytes: 1 << 30})
		large := newSource(objectCount, objectBytes)
		var group sync.WaitGroup
		for range downloadCount {
			group.Go(func() { large.download(t, pool, time.Minute) })
		}
		time.Sleep(time.Second)
		require.EqualValues(t, downloadCount, large.readCount.Load(), "a slow client gets no read-ahead")
		startedAt := time.Now()
		newSource(1, objectBytes).download(t, pool, 0)
		require.Equal(t, readTime, time.Since(startedAt))
		group.Wait()
		require.EqualValues(t, downloadCount*objectCount, large.readCount.Load())
		requireReleased(t, pool)
	})
}

func TestDownloadsSurviveEvictionAndAFailedSpool(t *testing.T) {
	for _, suffix := range []string{"", "/missing"} {
		synctest.Test(t, func(t *testing.T) {
			pool := NewPool(poolBytes, spool.Directory(t.TempDir()+suffix), &spool.Quota{MaxBytes: 2 * objectBytes})
			large := newSource(4, objectBytes)
			var group sync.WaitGroup
			for range 6 {
				group.Go(func() { large.download(t, pool, time.Second) })
			}
			group.Wait()
			requireReleased(t, pool)
		})
	}
}

func TestReadAheadOverlapsReadsWithinTheRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, rangeObjects = 1000, 200
		small, startedAt := newSource(2*rangeObjects, size), time.Now()
		require.NoError(t, NewPool(poolBytes, "", nil).Copy(t.Context(), io.Discard, Source{Manifest: &small.manifest, Read: small.read}, size+5, rangeObjects*size-10))
		require.EqualValues(t, rangeObjects, small.readCount.Load())
		require.Less(t, time.Since(startedAt), rangeObjects*readTime/5)
	})
}

func TestSmallObjectsAreSentAsTheyArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small := newSource(100, 1000)
		reader, writer := io.Pipe()
		reader.Close()
		err := NewPool(poolBytes, "", nil).Copy(t.Context(), writer, Source{Manifest: &small.manifest, Read: small.read}, 0, int64(len(small.content)))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		require.EqualValues(t, 1, small.readCount.Load())
	})
}

func TestRunningDownloadChangesToWindows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 100
		small, writer := newSource(objectCount, 1000), &slowWriter{}
		var windowReadCount atomic.Int64
		require.NoError(t, NewPool(poolBytes, spool.Directory(t.TempDir()), &spool.Quota{}).Copy(t.Context(), writer, Source{
			Manifest: &small.manifest, ReadsAhead: func() bool { return small.readCount.Load() >= 10 },
			Read: func(ctx context.Context, index, end int) (*buffer.Buffer, error) {
				if end == objectCount {
					windowReadCount.Add(1)
				}
				return small.read(ctx, index, end)
			},
		}, 0, int64(len(small.content))))
		assert.Equal(t, small.content, writer.received)
		assert.EqualValues(t, objectCount, small.readCount.Load())
		assert.Greater(t, windowReadCount.Load(), int64(objectCount/2))
	})
}
