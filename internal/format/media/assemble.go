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

// assembler executes recipes.
type assembler struct {
	objects []manifest.Object
	// readObject may reuse the memory of evicted, an object that has left the cache, or nil.
	readObject func(index int, evicted []byte) ([]byte, error)
	cache      []cachedObject // least recently used first
	steps      []step         // scratch
}

type cachedObject struct {
	index int
	data  []byte
}

func (a *assembler) findCached(index int) int {
	return slices.IndexFunc(a.cache, func(entry cachedObject) bool { return entry.index == index })
}

// getObject returns bytes that are valid until the next call.
func (a *assembler) getObject(index int) ([]byte, error) {
	if position := a.findCached(index); position >= 0 {
		entry := a.cache[position]
		a.cache = append(slices.Delete(a.cache, position, position+1), entry)
		return entry.data, nil
	}
	size := int(a.objects[index].Size)
	totalBytes := size
	for _, entry := range a.cache {
		totalBytes += cap(entry.data)
	}
	var evicted []byte
	for len(a.cache) >= maxCachedObjects || (len(a.cache) >= minCachedObjects && totalBytes > maxCachedBytes) {
		evicted = a.cache[0].data
		totalBytes -= cap(evicted)
		a.cache = slices.Delete(a.cache, 0, 1)
	}
	data, err := a.readObject(index, evicted)
	if err != nil {
		return nil, err
	}
	if len(data) != size {
		return nil, fmt.Errorf("object %d has %d bytes, expected %d", index, len(data), size)
	}
	a.cache = append(a.cache, cachedObject{index, data})
	return data, nil
}

// assembleBlock fills block with the bytes of the recipe's window from offset.
func (a *assembler) assembleBlock(r *recipe, offset int64, block []byte) error {
	end := offset + int64(len(block))
	first := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].end > offset })
	last := sort.Search(len(r.steps), func(i int) bool { return r.steps[i].end >= end })
	a.steps = append(a.steps[:0], r.steps[first:last+1]...)
	slices.SortFunc(a.steps, func(x, y step) int { return cmp.Compare(x.Object, y.Object) })
	for _, current := range a.steps {
		data := r.residual
		if current.Object != residualObject {
			var err error
			if data, err = a.getObject(current.Object); err != nil {
				return err
			}
		}
		start := current.end - int64(current.Length)
		skipped := max(offset-start, 0)
		copy(block[start+skipped-offset:], data[current.Offset+int(skipped):current.Offset+current.Length])
	}
	return nil
}
