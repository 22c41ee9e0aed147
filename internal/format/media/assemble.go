package media

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/sovira/vodstore/internal/format/manifest"
)

const (
	// maxBlockBytes is the most that is assembled at once. An object is read at most once for
	// each block, however the source interleaves its tracks.
	maxBlockBytes = 4 << 20
	// The cache keeps the objects that span a block boundary: at least 2, whatever their size.
	minCachedObjects = 2
	maxCachedObjects = 4
	maxCachedBytes   = 32 << 20
)

// CacheObjects returns a SliceReader that retains a few objects. readObject may reuse the memory of
// evicted, which is nil or an earlier result.
func CacheObjects(objects []manifest.Object, readObject func(index int, evicted []byte) ([]byte, error)) SliceReader {
	return (&objectCache{objects: objects, readObject: readObject}).readSlice
}

// objectCache keeps the most recently used objects.
type objectCache struct {
	objects    []manifest.Object
	readObject func(index int, evicted []byte) ([]byte, error)
	cache      []cachedObject // least recently used first
}

type cachedObject struct {
	index int
	data  []byte
}

func (c *objectCache) findCached(index int) int {
	return slices.IndexFunc(c.cache, func(entry cachedObject) bool { return entry.index == index })
}

// getObject returns bytes that are valid until the next call.
func (c *objectCache) getObject(index int) ([]byte, error) {
	if position := c.findCached(index); position >= 0 {
		entry := c.cache[position]
		c.cache = append(slices.Delete(c.cache, position, position+1), entry)
		return entry.data, nil
	}
	size := int(c.objects[index].Size)
	totalBytes := size
	for _, entry := range c.cache {
		totalBytes += cap(entry.data)
	}
	var evicted []byte
	for len(c.cache) >= maxCachedObjects || (len(c.cache) >= minCachedObjects && totalBytes > maxCachedBytes) {
		evicted = c.cache[0].data
		totalBytes -= cap(evicted)
		c.cache = slices.Delete(c.cache, 0, 1)
	}
	data, err := c.readObject(index, evicted)
	if err != nil {
		return nil, err
	}
	if len(data) != size {
		return nil, fmt.Errorf("object %d has %d bytes, expected %d", index, len(data), size)
	}
	c.cache = append(c.cache, cachedObject{index, data})
	return data, nil
}

func (c *objectCache) readSlice(destination []byte, objectIndex, offset int) error {
	data, err := c.getObject(objectIndex)
	if err == nil {
		copy(destination, data[offset:])
	}
	return err
}

// findSteps returns the steps that overlap the nonempty window range [offset, end).
func (r *recipe) findSteps(offset, end int64) []step {
	first := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].end > offset })
	last := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].end >= end })
	return r.steps[first : last+1]
}

// assembleBlock fills block with the bytes of the recipe's window from offset.
func (r *recipe) assembleBlock(block []byte, offset int64, readSlice SliceReader) error {
	end := offset + int64(len(block))
	steps := slices.Clone(r.findSteps(offset, end))
	slices.SortFunc(steps, func(x, y step) int { return cmp.Compare(x.Object, y.Object) })
	for _, current := range steps {
		start := current.end - int64(current.Length)
		skipped := max(offset-start, 0)
		destination := block[start+skipped-offset : min(current.end, end)-offset]
		if current.Object == residualObject {
			copy(destination, r.residual[current.Offset+int(skipped):])
		} else if err := readSlice(destination, current.Object, current.Offset+int(skipped)); err != nil {
			return err
		}
	}
	return nil
}
