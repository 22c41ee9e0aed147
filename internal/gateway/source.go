package gateway

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"
	"unsafe"

	"github.com/sovira/vodstore/internal/buffer"
	"github.com/sovira/vodstore/internal/media"
)

const (
	// downloadSlack ranks a download's reads behind those of viewers whose buffers are running low.
	downloadSlack = 15 * time.Second
	// retainedObjectCount is the number of objects that a source reader keeps.
	retainedObjectCount = 4
	maxReadAheadObjects = 32
	// maxReadAheadBytes bounds the read-ahead of all downloads.
	maxReadAheadBytes = 64 << 20
)

func (g *gateway) getSource(writer http.ResponseWriter, request *http.Request, id string) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	placement, err := g.catalog.GetVideo(ctx, id)
	if err != nil {
		return err
	}
	version, err := g.versions.openPlacement(ctx, placement)
	if err != nil {
		return err
	}
	memory := min(placement.Size, retainedObjectCount*placement.Size/int64(placement.ObjectCount), maxTransferBytes)
	if err := g.transferMemory.Acquire(ctx, memory); err != nil {
		return err
	}
	defer g.transferMemory.Release(memory)

	pipeline := &readPipeline{gateway: g, ctx: ctx, version: version, pending: map[int]chan objectResult{}}
	defer pipeline.close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Etag", version.entityTag[0])
	return streamContent(writer, request, media.NewSourceReader(version.layout.Manifest, pipeline.readObject))
}

type objectResult struct {
	object *buffer.Buffer
	err    error
}

// readPipeline overlaps the object reads of one download. Its depth grows by one with each object
// that is read in sequence, so a short range reads little that it does not need.
type readPipeline struct {
	gateway *gateway
	ctx     context.Context
	version *openVersion
	pending map[int]chan objectResult
	// retained holds the buffers that the source reader is using, oldest first.
	retained  []*buffer.Buffer
	lastIndex int
	depth     int
}

func (p *readPipeline) readObject(index int, evicted []byte) ([]byte, error) {
	p.releaseEvicted(evicted)
	_, wasExpected := p.pending[index]
	if wasExpected || index == p.lastIndex+1 {
		p.depth = min(p.depth+1, maxReadAheadObjects)
		p.readAhead(index)
	}
	p.lastIndex = index
	var result objectResult
	if wasExpected {
		result = <-p.takePending(index)
	} else {
		result = p.read(index)
	}
	if result.err != nil {
		return nil, result.err
	}
	p.retained = append(p.retained, result.object)
	return result.object.Bytes(), nil
}

// releaseEvicted recycles an object. When the source reader evicts several at once it passes only
// one, so the list is bounded, and the garbage collector frees what drops out of it.
func (p *readPipeline) releaseEvicted(evicted []byte) {
	position := slices.IndexFunc(p.retained, func(object *buffer.Buffer) bool {
		return unsafe.SliceData(object.Bytes()) == unsafe.SliceData(evicted)
	})
	if position >= 0 {
		p.retained[position].Release()
		p.retained = slices.Delete(p.retained, position, position+1)
	}
	p.retained = slices.Delete(p.retained, 0, max(0, len(p.retained)-retainedObjectCount))
}

func (p *readPipeline) readAhead(index int) {
	for stale := range p.pending {
		if stale < index || stale > index+maxReadAheadObjects {
			p.takePending(stale)
		}
	}
	objects := p.version.layout.Manifest.Objects
	for next := index + 1; next <= index+p.depth && next < len(objects); next++ {
		if p.pending[next] != nil {
			continue
		}
		if !p.gateway.readAheadMemory.TryAcquire(int64(objects[next].Size)) {
			return
		}
		result := make(chan objectResult, 1)
		p.pending[next] = result
		go func() { result <- p.read(next) }()
	}
}

func (p *readPipeline) takePending(index int) <-chan objectResult {
	result := p.pending[index]
	delete(p.pending, index)
	p.gateway.readAheadMemory.Release(int64(p.version.layout.Manifest.Objects[index].Size))
	return result
}

func (p *readPipeline) close() {
	for _, object := range p.retained {
		object.Release()
	}
	for index := range p.pending {
		p.takePending(index)
	}
}

// read bypasses the cache.
func (p *readPipeline) read(index int) objectResult {
	object, err := p.gateway.versions.readObject(p.ctx, p.version, index, time.Now().Add(downloadSlack))
	return objectResult{object, err}
}

// streamContent serves content that can fail. A failure before the first byte is returned, to
// become the response; a later one aborts the connection.
func streamContent(writer http.ResponseWriter, request *http.Request, content io.ReadSeeker) error {
	deferred := &deferredWriter{ResponseWriter: writer}
	serveContent(deferred, request, content)
	switch {
	case deferred.err == nil:
		deferred.sendHeader()
	case deferred.status == 0:
		panic(http.ErrAbortHandler)
	}
	return deferred.err
}

// deferredWriter withholds the status line until the first byte of the body.
type deferredWriter struct {
	http.ResponseWriter
	status int // 0 once sent
	err    error
}

func (w *deferredWriter) WriteHeader(status int) { w.status = status }

func (w *deferredWriter) sendHeader() {
	if w.status != 0 {
		w.ResponseWriter.WriteHeader(w.status)
		w.status = 0
	}
}

func (w *deferredWriter) Write(data []byte) (int, error) {
	w.sendHeader()
	extendWriteDeadline(w.ResponseWriter, len(data))
	return w.ResponseWriter.Write(data)
}

// ReadFrom keeps the error that ServeContent discards. It fills each chunk, because the source of
// a remuxed video consists of many short extents.
func (w *deferredWriter) ReadFrom(content io.Reader) (count int64, err error) {
	chunk := buffer.Get(spoolChunkBytes)
	defer chunk.Release()
	count, w.err = io.CopyBuffer(struct{ io.Writer }{w}, fullReader{content}, chunk.Bytes())
	return count, w.err
}

type fullReader struct{ io.Reader }

func (r fullReader) Read(destination []byte) (total int, err error) {
	for total < len(destination) && err == nil {
		var count int
		count, err = r.Reader.Read(destination[total:])
		total += count
	}
	return total, err
}
