package download

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	minChunkBytes, maxChunkBytes = 512, 256 << 10
	// A download retains objects because sources interleave their tracks across segments.
	minRetainedObjects = 2
	maxRetainedObjects = 5
	maxRetainedBytes   = 32 << 20
	// Read-ahead deepens while reads take more than 1/waitDivisor of the time that the client takes.
	waitDivisor   = 8
	maxRunObjects = 128
)

// Source is a stored video.
type Source struct {
	Manifest *manifest.Manifest
	Read     ReadFunc
	// ReadsAhead, unless nil, reports whether Read does its own read-ahead, and should not be called
	// concurrently. That changes during a download whose reads are the first to show that the disks are slow.
	ReadsAhead func() bool
}

// download is the state of one call of Copy.
type download struct {
	pool    *Pool
	ctx     context.Context
	objects []manifest.Object
	source  Source

	retained    []*object // least recently used first
	ahead       map[int]*object
	depth       int
	loadedAt    time.Time
	unreadBytes int64
}

// Copy writes length bytes of source, from offset.
func (p *Pool) Copy(ctx context.Context, writer io.Writer, source Source, offset, length int64) error {
	ctx, cancel := context.WithCancel(ctx)
	d := &download{pool: p, ctx: ctx, objects: source.Manifest.Objects, source: source, ahead: map[int]*object{}, unreadBytes: length}
	defer d.close()
	defer cancel()
	// On saturated disks, a chunk of many objects would take so long that the client gives up.
	reader := media.NewSourceReader(source.Manifest, d.readSlice)
	chunk := buffer.Get(int(min(max(reader.Size()/int64(len(d.objects)), minChunkBytes), maxChunkBytes)))
	// Wrapping writer hides its ReadFrom method, which would ignore the chunk.
	_, err := io.CopyBuffer(struct{ io.Writer }{writer}, io.NewSectionReader(reader, offset, length), chunk.Bytes())
	if err == nil { // After a failed write, net/http may still be reading the chunk.
		chunk.Release()
	}
	return err
}

func (d *download) close() {
	for _, retained := range d.retained {
		retained.release()
	}
	for _, unused := range d.ahead {
		unused.release()
	}
}

func (d *download) readSlice(destination []byte, objectIndex, offset int) error {
	for {
		current, err := d.getObject(objectIndex, offset)
		if err != nil {
			return err
		}
		if err := current.readAt(destination, offset); !errors.Is(err, os.ErrClosed) {
			d.unreadBytes -= int64(len(destination))
			return err
		}
		d.dropRetained(len(d.retained) - 1) // The quota has evicted its file.
	}
}

func (d *download) findRetained(index int) int {
	return slices.IndexFunc(d.retained, func(o *object) bool { return o.index == index })
}

func (d *download) dropRetained(position int) {
	d.retained[position].release()
	d.retained = slices.Delete(d.retained, position, position+1)
}

// getObject makes the object the last of d.retained. The response continues at its offset.
func (d *download) getObject(index, offset int) (*object, error) {
	if position := d.findRetained(index); position >= 0 {
		current := d.retained[position]
		d.retained = append(slices.Delete(d.retained, position, position+1), current)
		return current, nil
	}
	if position := slices.IndexFunc(d.retained, func(o *object) bool { return o.isInTransit }); position >= 0 {
		d.dropRetained(position)
	}
	for len(d.retained) >= min(max(maxRetainedBytes/int(d.objects[index].Size+1), minRetainedObjects), maxRetainedObjects) {
		d.dropRetained(0)
	}
	startedAt, current := time.Now(), d.ahead[index]
	delete(d.ahead, index)
	isSequential, readsAhead := d.findRetained(index-1) >= 0, d.source.ReadsAhead != nil && d.source.ReadsAhead()
	if isSequential && !readsAhead {
		d.readAhead(index, offset)
	}
	if current == nil {
		current = newObject(index, int64(d.objects[index].Size))
		if readsAhead {
			current.runEnd = d.findEnd(index, offset, min(d.source.Manifest.GetRunEnd(index), index+maxRunObjects))
		}
		d.pool.load(d.ctx, current, d.source.Read)
	}
	<-current.loaded
	if isSequential && time.Since(startedAt) > startedAt.Sub(d.loadedAt)/waitDivisor {
		d.depth = min(d.depth+1, maxReadAheadReads)
	}
	d.retained, d.loadedAt = append(d.retained, current), time.Now()
	return current, current.err
}

// findEnd returns the index after the last object that the response needs, up to limit.
func (d *download) findEnd(index, offset, limit int) int {
	for unreadBytes := d.unreadBytes + int64(offset); unreadBytes > 0 && index < limit; index++ {
		unreadBytes -= int64(d.objects[index].Size)
	}
	return index
}

// readAhead loads the objects after index, as far as the response needs them.
func (d *download) readAhead(index, offset int) {
	for next, unused := range d.ahead {
		if next < index || next > index+d.depth {
			delete(d.ahead, next)
			go unused.release()
		}
	}
	for next, end := index+1, d.findEnd(index, offset, min(index+1+d.depth, len(d.objects))); next < end; next++ {
		if d.ahead[next] != nil {
			continue
		}
		started := newObject(next, int64(d.objects[next].Size))
		if !d.pool.tryLoadAhead(d.ctx, started, d.source.Read) {
			return
		}
		d.ahead[next] = started
	}
}
