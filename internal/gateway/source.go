package gateway

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/media"
)

const (
	// maxDownloadMemoryBytes bounds the objects that all downloads retain.
	maxDownloadMemoryBytes = 192 << 20
	// downloadTimeSlice is how long a download keeps its memory while others wait for some.
	downloadTimeSlice = time.Second
)

func (g *gateway) getSource(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := g.catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	version, err := g.versions.openPlacement(request.Context(), placement)
	if err != nil {
		return err
	}
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Etag", version.entityTag[0])
	source := &download{
		gateway: g, ctx: request.Context(), version: version, header: header,
		memoryBytes: min(placement.Size, retainedObjectCount*placement.Size/int64(placement.ObjectCount), maxDownloadMemoryBytes),
	}
	defer source.close()
	return streamContent(writer, request, io.NewSectionReader(source, 0, placement.Size))
}

// download reads the source for one response, in order. It reserves memory on demand and gives it
// up for waiting downloads, so clients that read slowly or not at all cannot block the others.
type download struct {
	gateway     *gateway
	ctx         context.Context
	version     *openVersion
	header      http.Header
	memoryBytes int64
	sentBytes   int64

	mutex sync.Mutex
	// The following fields are set while memory is reserved.
	reader      io.ReadSeeker
	pipeline    *readPipeline
	cancelReads context.CancelFunc
	sliceTimer  *time.Timer
}

func (d *download) ReadAt(destination []byte, offset int64) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.reader == nil {
		if err := d.reserveMemory(); err != nil {
			return 0, err
		}
	}
	if _, err := d.reader.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	responseBytes, _ := strconv.ParseInt(d.header.Get("Content-Length"), 10, 64) // ServeContent has set it.
	d.pipeline.unreadBytes = responseBytes - d.sentBytes
	count, err := d.reader.Read(destination)
	d.sentBytes += int64(count)
	return count, err
}

func (d *download) reserveMemory() error {
	if err := d.gateway.downloadMemory.Acquire(d.ctx, d.memoryBytes); err != nil {
		return err
	}
	d.pipeline = &readPipeline{gateway: d.gateway, version: d.version, pending: map[int]chan objectResult{}}
	d.pipeline.ctx, d.cancelReads = context.WithCancel(d.ctx)
	d.reader = media.NewSourceReader(d.version.layout.Manifest, d.pipeline.readObject)
	d.sliceTimer = time.AfterFunc(downloadTimeSlice, d.endTimeSlice)
	return nil
}

func (d *download) endTimeSlice() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// TryAcquire fails whenever the semaphore has waiters.
	if d.reader != nil && d.gateway.downloadMemory.TryAcquire(0) {
		d.sliceTimer.Reset(downloadTimeSlice)
		return
	}
	d.releaseMemory()
}

func (d *download) close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseMemory()
}

func (d *download) releaseMemory() {
	if d.reader == nil {
		return
	}
	d.sliceTimer.Stop()
	d.cancelReads()
	d.pipeline.close()
	d.reader, d.pipeline = nil, nil
	d.gateway.downloadMemory.Release(d.memoryBytes)
}
