package simulator

import (
	"container/list"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/readahead"
)

// objectKey identifies an object. A video's objects are ordered by rendition.
type objectKey struct {
	video *storedVideo
	index int
}

func (k objectKey) getRendition() int { return k.index / k.video.SegmentCount }

func (k objectKey) getSegment() int { return k.index % k.video.SegmentCount }

func (k objectKey) getSize() int64 { return int64(k.video.Renditions[k.getRendition()].SegmentBytes) }

func (k objectKey) getBlockSize() int { return erasure.BlockSize(int(k.getSize())) }

// locateBlock returns a request for the object's block in one copy.
func (k objectKey) locateBlock(held video.Copy) readahead.Request {
	return readahead.Request{
		Range: fragmentstore.Range{Key: held.Key(k.video.copies.Placement.Version), Offset: k.video.offsets[k.index], Length: k.getBlockSize()},
		// Copy IDs are random, so they must not decide the position of a file.
		File: diskqueue.File{ID: xxh3.HashStringSeed(k.video.ID, uint64(held.Range.First)<<8|uint64(held.Fragment))},
	}
}

// cache is an LRU cache that admits an object only if it was requested more often than its victim.
// Like the gateways' cache, it is therefore slow to follow viewers who advance together.
type cache struct {
	freeBytes    int64
	order        list.List
	frequencies  map[objectKey]int
	requestCount int // since the frequencies were halved
	elements     map[objectKey]*list.Element
}

func newCache(maxBytes int64) *cache {
	return &cache{freeBytes: maxBytes, frequencies: map[objectKey]int{}, elements: map[objectKey]*list.Element{}}
}

func (c *cache) lookUp(key objectKey) bool {
	const maxFrequency, samplesPerObject = 15, 10
	c.frequencies[key] = min(c.frequencies[key]+1, maxFrequency)
	if c.requestCount++; c.requestCount > samplesPerObject*len(c.elements) {
		c.requestCount = 0
		for aged := range c.frequencies {
			if c.frequencies[aged] /= 2; c.frequencies[aged] == 0 {
				delete(c.frequencies, aged)
			}
		}
	}
	element := c.elements[key]
	if element != nil {
		c.order.MoveToFront(element)
	}
	return element != nil
}

func (c *cache) insert(key objectKey) {
	victim := c.order.Back()
	isAdmitted := c.freeBytes >= key.getSize() || (victim != nil && c.frequencies[key] > c.frequencies[victim.Value.(objectKey)])
	if c.elements[key] != nil || !isAdmitted {
		return
	}
	c.elements[key] = c.order.PushFront(key)
	for c.freeBytes -= key.getSize(); c.freeBytes < 0; {
		evicted := c.order.Remove(c.order.Back()).(objectKey)
		delete(c.elements, evicted)
		c.freeBytes += evicted.getSize()
	}
}
