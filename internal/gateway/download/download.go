package download

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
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
	// A title stores each track in objects of its own. A part interleaves up to 17 tracks, and needs a recipe.
	maxRetainedTitleObjects = 20
	// Read-ahead deepens while reads take more than 1/waitDivisor of the download's time.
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
	// HoldCount, unless nil, counts the downloads in progress, which keep Manifest in memory.
	HoldCount *atomic.Int32
}

// download is the state of one call of Copy.
type download struct {
	pool    *Pool
	ctx     context.Context
	objects []manifest.Object
	source  Source

	retained []*object // least recently used first
	// upcoming lists the objects that the response needs next, in order. It includes all keys of ahead.
	upcoming    []int
	ahead       map[int]*object
	depth       int
	startedAt   time.Time
	waitTime    time.Duration
	unreadBytes int64
}

// Copy writes length bytes of source, from offset.
func (p *Pool) Copy(ctx context.Context, writer io.Writer, source Source, offset, length int64) error {
	ctx, cancel := context.WithCancel(ctx)
	d := p.startDownload(ctx, source)
	d.unreadBytes = length
	defer d.close()
	defer cancel()
	// On saturated disks, a chunk of many objects would take so long that the client gives up.
	reader := media.NewSourceReader(source.Manifest, d.readSlice)
	chunk := buffer.Get(int(min(max(reader.Size()/int64(len(d.objects)), minChunkBytes), maxChunkBytes)))
	for end := min(offset+length, reader.Size()); offset < end; {
		objects, listedEnd, err := reader.ListObjects(offset, end)
		if err != nil {
			return err
		}
		d.upcoming = slices.DeleteFunc(objects, func(index int) bool { return d.findRetained(index) >= 0 })
		// Wrapping writer hides its ReadFrom method, which would ignore the chunk.
		if _, err := io.CopyBuffer(struct{ io.Writer }{writer}, io.NewSectionReader(reader, offset, listedEnd-offset), chunk.Bytes()); err != nil {
			return err // After a failed write, net/http may still be reading the chunk.
		}
		offset = listedEnd
	}
	chunk.Release()
	return nil
}

// startDownload returns a download that the caller must close.
func (p *Pool) startDownload(ctx context.Context, source Source) *download {
	if source.HoldCount != nil {
		source.HoldCount.Add(1)
	}
	return &download{pool: p, ctx: ctx, objects: source.Manifest.Objects, source: source, ahead: map[int]*object{}, startedAt: time.Now()}
}

func (d *download) close() {
	if d.source.HoldCount != nil {
		d.source.HoldCount.Add(-1)
	}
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
		d.dropRetained(len(d.retained) - 1) // It was evicted.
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
	d.evictFor(index)
	startedAt, current := time.Now(), d.ahead[index]
	delete(d.ahead, index)
	position, readsAhead := slices.Index(d.upcoming, index), d.source.ReadsAhead != nil && d.source.ReadsAhead()
	if position >= 0 {
		d.upcoming = slices.Delete(d.upcoming, position, position+1)
	}
	if !readsAhead {
		d.readAhead()
	}
	if current == nil {
		current = newObject(index, int64(d.objects[index].Size))
		if readsAhead {
			current.runEnd = d.findEnd(index, offset, min(d.source.Manifest.GetRunEnd(index), index+maxRunObjects))
		}
		d.pool.load(d.ctx, current, d.source.Read)
	}
	<-current.loaded
	if position >= 0 {
		d.waitTime += time.Since(startedAt)
	}
	d.retained = append(d.retained, current)
	return current, current.err
}

// evictFor drops retained objects until the object at index fits.
func (d *download) evictFor(index int) {
	if position := slices.IndexFunc(d.retained, func(o *object) bool { return o.isInTransit }); position >= 0 {
		d.dropRetained(position)
	}
	maxCount := maxRetainedObjects
	if d.source.Manifest.Format == manifest.FormatTitle {
		maxCount = maxRetainedTitleObjects
		if position := d.findRetained(index - 1); position >= 0 { // The track's previous segment is finished.
			d.dropRetained(position)
		}
	}
	totalBytes := int64(d.objects[index].Size)
	for _, retained := range d.retained {
		totalBytes += retained.size
	}
	for len(d.retained) >= maxCount || (len(d.retained) >= minRetainedObjects && totalBytes > maxRetainedBytes) {
		totalBytes -= d.retained[0].size
		d.dropRetained(0)
	}
}

// findEnd returns the index after the last object that the response needs, up to limit.
func (d *download) findEnd(index, offset, limit int) int {
	for unreadBytes := d.unreadBytes + int64(offset); unreadBytes > 0 && index < limit; index++ {
		unreadBytes -= int64(d.objects[index].Size)
	}
	return index
}

// readAhead starts to load the first d.depth upcoming objects.
func (d *download) readAhead() {
	if d.waitTime > time.Since(d.startedAt)/waitDivisor {
		d.depth = min(d.depth+1, maxReadAheadReads)
	}
	for _, next := range d.upcoming[:min(d.depth, len(d.upcoming))] {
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
