package gateway

import (
	"context"
	"slices"
	"time"
	"unsafe"

	"github.com/sovira/vodstore/internal/platform/buffer"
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

type objectResult struct {
	object *buffer.Buffer
	err    error
}

// readPipeline overlaps the object reads of one download. Its depth grows by one with each object
// that is read in sequence, and it reads no further than the response needs.
type readPipeline struct {
	gateway *gateway
	ctx     context.Context
	version *openVersion
	pending map[int]chan objectResult
	// retained holds the buffers that the source reader is using, oldest first.
	retained  []*buffer.Buffer
	lastIndex int
	depth     int
	// unreadBytes is the part of the response for which no object has been requested.
	unreadBytes int64
}

func (p *readPipeline) readObject(index int, evicted []byte) ([]byte, error) {
	p.releaseEvicted(evicted)
	p.unreadBytes -= int64(p.version.layout.Manifest.Objects[index].Size)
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
	objects, unreadBytes := p.version.layout.Manifest.Objects, p.unreadBytes
	for next := index + 1; next <= index+p.depth && next < len(objects); next++ {
		if unreadBytes -= int64(objects[next].Size); unreadBytes < 0 {
			return
		}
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
