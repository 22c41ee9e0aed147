package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/encryption"
	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

const (
	// Reads use the disks while they would wait for flash longer than maxFlashWait.
	maxFlashWait = 100 * time.Millisecond
	// maxFlashWrites bounds the memory of the windows that await their write to one device.
	maxFlashWrites     = 8
	flashCheckInterval = time.Second
	flashRetryInterval = time.Minute
	flashSaveInterval  = time.Hour
	// flashCloseTimeout keeps a hung device from preventing a shutdown.
	flashCloseTimeout = 2 * time.Second
)

// flashDevice is one flash directory. Its failures cost only disk reads.
type flashDevice struct {
	cacheTier
	directory  string
	queue      *diskqueue.Queue
	writeSlots *semaphore.Weighted
	cache      atomic.Pointer[rangecache.Flash] // nil while the directory is not open
	// writeErrors makes maintainFlash open the directory again.
	writeErrors chan error
}

// openFlash is the assignableCache of a device whose directory is open.
type openFlash struct {
	*rangecache.Flash
	device *flashDevice
	server *server
}

func (f openFlash) takeAssignableBytes() int64    { return f.GetCapacityBytes() }
func (f openFlash) canStore(byteCount int64) bool { return f.HasWriteBudget(byteCount) }

func (f openFlash) storeChunk(ctx context.Context, chunk fragmentstore.Range, data []byte) error {
	if write, byteCount := f.Offer(chunk.Key, chunk.Offset, data); write != nil {
		return f.server.writeToFlash(ctx, f.device, write, byteCount)
	}
	return nil
}

func (s *server) newFlashDevices(directories []string) (devices []*flashDevice) {
	for _, directory := range directories {
		device := &flashDevice{directory: directory, queue: diskqueue.New(1, 0), writeSlots: semaphore.NewWeighted(maxFlashWrites), writeErrors: make(chan error, 1)}
		device.queue.Sleep = nonblock.Sleep
		device.getCache = func() assignableCache {
			if cache := device.cache.Load(); cache != nil {
				return openFlash{cache, device, s}
			}
			return nil
		}
		devices = append(devices, device)
	}
	return devices
}

func (d *flashDevice) setInjection(injection cluster.Injection) {
	var own cluster.Injection
	if injection.Channels > 0 && injection.FlashBytesPerSecond > 0 {
		own = cluster.Injection{Channels: 1, ShiftMS: injection.FlashShiftMS, BytesPerSecond: injection.FlashBytesPerSecond}
	}
	d.queue.SetInjection(own)
}

func (s *server) selectFlashDevice(key video.CopyKey) *flashDevice {
	return s.flashDevices[describeFile(key, 0).ID%uint64(len(s.flashDevices))]
}

// getFlash returns the device for a copy and its cache, which is nil if it cannot be used now.
func (s *server) getFlash(key video.CopyKey) (*flashDevice, *rangecache.Flash) {
	if len(s.flashDevices) == 0 || !s.queue.AllowsMemory() {
		return nil, nil
	}
	device := s.selectFlashDevice(key)
	if device.queue.GetDiskFeedback(diskqueue.File{}, time.Time{}).Backlog > maxFlashWait {
		return device, nil
	}
	return device, device.cache.Load()
}

// offerToFlash starts the write of those blocks that are worth caching.
func (s *server) offerToFlash(source fragmentstore.Range, blocks [][]byte) {
	device, cache := s.getFlash(source.Key)
	if cache == nil || !device.writeSlots.TryAcquire(1) {
		return
	}
	write, byteCount := cache.Offer(source.Key, source.Offset, blocks...)
	if write == nil {
		device.writeSlots.Release(1)
		return
	}
	go func() {
		defer device.writeSlots.Release(1)
		_ = s.writeToFlash(context.Background(), device, write, byteCount) // maintainFlash handles a failed device.
	}()
}

// writeToFlash runs a write that rangecache.Flash.Offer has returned.
func (s *server) writeToFlash(ctx context.Context, device *flashDevice, write func() error, byteCount int) (err error) {
	queueErr := device.queue.Run(ctx, diskqueue.Operation{Class: diskqueue.Upload, Bytes: byteCount}, func(access *diskqueue.Access) {
		access.IsWrite = true
		s.metrics.flashWrittenBytes.Add(float64(byteCount))
		if err = write(); err != nil {
			select {
			case device.writeErrors <- err:
			default:
			}
		}
	})
	return errors.Join(queueErr, err)
}

// flashRead is the read of one block from flash. It is too short to be worth cancelling.
type flashRead struct {
	operation diskqueue.Operation
	read      *queuedRead
	cache     *rangecache.Flash
	block     *buffer.Buffer
	err       error
}

// submitToFlash reports whether flash has the block and has taken over the request.
func (r *queuedRead) submitToFlash(device *flashDevice, cache *rangecache.Flash) bool {
	if cache == nil || cache.CountCached(r.request.Key, r.request.Offset, r.request.Length) < r.request.Length {
		return false
	}
	task := &flashRead{read: r, cache: cache}
	task.operation = diskqueue.Operation{Task: task, Class: r.window.Class, Bytes: r.request.Length}
	return device.queue.Submit(&task.operation) == nil
}

func (f *flashRead) Execute() {
	f.block, f.err = f.cache.Read(f.read.request.Key, f.read.request.Offset, f.read.request.Length)
}

func (f *flashRead) Complete() {
	handler := f.read.handler
	if f.err == nil {
		handler.metrics.flashReadBytes.Add(float64(f.operation.Bytes))
		handler.respond(f.read.request, f.block)
		return
	}
	if !errors.Is(f.err, rangecache.ErrNotCached) {
		handler.metrics.flashErrors.Inc()
	}
	handler.windows.Submit(&f.read.window)
}

// maintainFlash keeps a device open until ctx ends. It opens the directory again after a failed write,
// and when it has been replaced or emptied.
func (s *server) maintainFlash(ctx context.Context, device *flashDevice) {
	go wait.Repeat(ctx, measureInterval, device.queue.Measure)
	go s.fillTier(ctx, &device.cacheTier)
	for ctx.Err() == nil {
		cache, err := s.openFlashDirectory(device.directory)
		if err == nil {
			device.cache.Store(cache)
			err = device.saveUntilFailure(ctx, cache)
			device.cache.Store(nil)
			err = errors.Join(err, cache.Close())
		}
		if err != nil {
			s.metrics.flashErrors.Inc()
			s.Logger.Warn("flash directory is unusable", "directory", device.directory, "error", err)
			wait.Sleep(ctx, flashRetryInterval)
		}
	}
}

func (s *server) openFlashDirectory(directory string) (*rangecache.Flash, error) {
	if s.config.RequireEncryption {
		if err := encryption.CheckDirectory(directory); err != nil {
			return nil, err
		}
	}
	return rangecache.OpenFlash(directory, int64(s.config.FlashBytes), s.isCopyAbsent)
}

// saveUntilFailure returns nil if the directory has been emptied, which explains any failed write.
func (d *flashDevice) saveUntilFailure(ctx context.Context, cache *rangecache.Flash) (err error) {
	saves, checks := time.Tick(flashSaveInterval), time.Tick(flashCheckInterval)
	for err == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case err = <-d.writeErrors:
		case <-saves:
			err = cache.SaveState()
		case <-checks:
			err = cache.RemoveEvictedFiles()
		}
		if cache.IsEmptied() {
			return nil
		}
	}
	return errors.Join(err, cache.SaveState())
}
