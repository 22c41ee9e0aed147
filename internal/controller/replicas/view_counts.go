package replicas

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// The table holds at most 34 million counts in 256 MiB.
	pageCount, maxPageEntries = video.ViewCountPageCount, 8192
	entryBytes                = 8
	// A page is saved once unsavedFraction of its views are new, which is what a failover loses.
	unsavedFraction = 0.01
)

type countEntry struct {
	fingerprint uint32
	views       float32
}

func (e countEntry) appendEncoded(encoded []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, e.fingerprint), math.Float32bits(e.views))
}

func decodeEntry(field []byte) countEntry {
	return countEntry{binary.LittleEndian.Uint32(field), math.Float32frombits(binary.LittleEndian.Uint32(field[4:]))}
}

func (e countEntry) isValid() bool { return e.views >= 0 && e.views <= math.MaxFloat32 }

// countPage holds the counts of the video IDs with one hash prefix, sorted by fingerprint.
type countPage struct {
	entries             []countEntry
	views, unsavedViews float64
}

// viewCounts maps video IDs to decayed counts in bounded memory.
type viewCounts struct {
	pages [pageCount]countPage
}

func (c *viewCounts) findPage(videoID string) (page *countPage, fingerprint uint32) {
	pageIndex, fingerprint := video.LocateViewCount(videoID)
	return &c.pages[pageIndex], fingerprint
}

func (p *countPage) findEntry(fingerprint uint32) (index int, found bool) {
	return slices.BinarySearchFunc(p.entries, fingerprint, func(entry countEntry, target uint32) int { return cmp.Compare(entry.fingerprint, target) })
}

// findLowestEntry is about 10 times as fast as slices.MinFunc.
func (p *countPage) findLowestEntry() (lowestIndex int, lowestViews float32) {
	lowestViews = math.MaxFloat32
	for index, entry := range p.entries {
		if entry.views < lowestViews {
			lowestIndex, lowestViews = index, entry.views
		}
	}
	return lowestIndex, lowestViews
}

func (c *viewCounts) getViews(videoID string) float64 {
	page, fingerprint := c.findPage(videoID)
	if index, found := page.findEntry(fingerprint); found {
		return float64(page.entries[index].views)
	}
	return 0
}

func (c *viewCounts) countEntries() (entryCount int) {
	for pageIndex := range c.pages {
		entryCount += len(c.pages[pageIndex].entries)
	}
	return entryCount
}

// updateViews is updateEntry for a change that counts as unsaved.
func (c *viewCounts) updateViews(videoID string, update func(float64) float64) (before, after float64) {
	page, fingerprint := c.findPage(videoID)
	before, after = page.updateEntry(fingerprint, update)
	page.unsavedViews += math.Abs(after - before)
	return before, after
}

// updateEntry replaces a video's count by the result of update, and returns both. In a full page a
// new video takes over the lowest count (the Space-Saving algorithm), which bounds its error.
func (p *countPage) updateEntry(fingerprint uint32, update func(float64) float64) (before, after float64) {
	index, found := p.findEntry(fingerprint)
	if !found {
		added := countEntry{fingerprint: fingerprint}
		if len(p.entries) >= maxPageEntries {
			lowestIndex, lowestViews := p.findLowestEntry()
			if update(float64(lowestViews)) <= float64(lowestViews) {
				return 0, 0
			}
			p.entries, added.views = slices.Delete(p.entries, lowestIndex, lowestIndex+1), lowestViews
			index, _ = p.findEntry(fingerprint)
		}
		p.entries = slices.Insert(p.entries, index, added)
	}
	before = float64(p.entries[index].views)
	after = update(before)
	p.entries[index].views = float32(after)
	p.views += after - before
	return before, after
}

func (c *viewCounts) scaleViews(factor float64) {
	for pageIndex := range c.pages {
		page := &c.pages[pageIndex]
		page.views, page.unsavedViews = factor*page.views, page.unsavedViews+(1-factor)*page.views
		for index := range page.entries {
			page.entries[index].views *= float32(factor)
		}
	}
}

func (p *countPage) isSaveDue() bool { return p.unsavedViews > max(0, unsavedFraction*p.views) }

func (p *countPage) encode() []byte {
	encoded := make([]byte, 0, entryBytes*len(p.entries))
	for _, entry := range p.entries {
		encoded = entry.appendEncoded(encoded)
	}
	return encoded
}

func decodePage(encoded []byte) (page countPage, err error) {
	if len(encoded)%entryBytes != 0 {
		return page, fmt.Errorf("page of view counts has %d bytes, expected a multiple of %d", len(encoded), entryBytes)
	}
	page.entries = make([]countEntry, 0, len(encoded)/entryBytes)
	for field := range slices.Chunk(encoded, entryBytes) {
		entry, count := decodeEntry(field), len(page.entries)
		if !entry.isValid() || count > 0 && entry.fingerprint <= page.entries[count-1].fingerprint {
			return countPage{}, fmt.Errorf("page of view counts has %+v at index %d, expected ascending fingerprints and finite counts", entry, count)
		}
		page.entries, page.views = append(page.entries, entry), page.views+float64(entry.views)
	}
	return page, nil
}
