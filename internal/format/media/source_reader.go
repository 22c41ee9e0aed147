package media

import (
	"fmt"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// maxListedObjects bounds one result of ListObjects for a source without windows.
const maxListedObjects = 4096

// SliceReader fills destination with the verified bytes at offset of an object.
type SliceReader func(destination []byte, objectIndex, offset int) error

// SourceReader reads the uploaded bytes of a video.
type SourceReader struct {
	*io.SectionReader
	assembler *sourceAssembler
}

// NewSourceReader returns the uploaded bytes of m, for one goroutine. It retains no object. Each
// read calls readSlice in ascending object order within a window, and returns its errors.
func NewSourceReader(m *manifest.Manifest, readSlice SliceReader) SourceReader {
	reader := &sourceAssembler{manifest: m, readSlice: readSlice, recipeWindow: -1}
	var size int64
	if len(m.Windows) == 0 {
		for _, object := range m.Objects {
			size += int64(object.Size)
			reader.ends = append(reader.ends, size)
		}
	}
	for _, window := range m.Windows {
		size += int64(window.Length)
		reader.ends = append(reader.ends, size)
	}
	return SourceReader{io.NewSectionReader(reader, 0, size), reader}
}

// ListObjects returns the objects that a sequential read of [offset, listedEnd) needs, in the order of
// their first use, where offset < listedEnd <= end. The last one is the next window's recipe, if end is beyond this window.
func (s SourceReader) ListObjects(offset, end int64) (objects []int, listedEnd int64, err error) {
	if offset < 0 || end <= offset || end > s.Size() {
		return nil, 0, fmt.Errorf("the range [%d, %d) is empty or outside the source's %d bytes", offset, end, s.Size())
	}
	r := s.assembler
	index, start := r.findPart(offset)
	if len(r.manifest.Windows) == 0 {
		for ; listedEnd < end && len(objects) < maxListedObjects; index++ {
			objects, listedEnd = append(objects, index), min(r.ends[index], end)
		}
		return objects, listedEnd, nil
	}
	if err := r.loadRecipe(index); err != nil {
		return nil, 0, err
	}
	listedEnd = min(r.ends[index], end)
	isListed := map[int]bool{residualObject: true}
	for _, current := range r.recipe.findSteps(offset-start, listedEnd-start) {
		if !isListed[current.Object] {
			objects, isListed[current.Object] = append(objects, current.Object), true
		}
	}
	if listedEnd < end {
		objects = append(objects, r.manifest.Windows[index+1].Object)
	}
	return objects, listedEnd, nil
}

// sourceAssembler is an io.ReaderAt for offsets below the source's size.
type sourceAssembler struct {
	manifest  *manifest.Manifest
	readSlice SliceReader
	ends      []int64 // source offset after each window or, without windows, after each object

	recipe       recipe
	recipeWindow int
}

func (r *sourceAssembler) ReadAt(destination []byte, offset int64) (int, error) {
	for count := 0; count < len(destination); {
		position := offset + int64(count)
		index, start := r.findPart(position)
		length := int(min(int64(len(destination)-count), r.ends[index]-position))
		if err := r.readPart(destination[count:][:length], index, position-start); err != nil {
			return count, err
		}
		count += length
	}
	return len(destination), nil
}

// readPart reads from one window or, without windows, from one object.
func (r *sourceAssembler) readPart(destination []byte, index int, offset int64) error {
	if len(r.manifest.Windows) == 0 {
		return r.readSlice(destination, index, int(offset))
	}
	if err := r.loadRecipe(index); err != nil {
		return err
	}
	return r.recipe.assembleBlock(destination, offset, r.readSlice)
}

// findPart returns the index in r.ends of the part that contains offset, and the part's own offset.
func (r *sourceAssembler) findPart(offset int64) (index int, start int64) {
	if index, _ = slices.BinarySearch(r.ends, offset+1); index > 0 {
		start = r.ends[index-1]
	}
	return index, start
}

func (r *sourceAssembler) loadRecipe(windowIndex int) error {
	if windowIndex == r.recipeWindow {
		return nil
	}
	window := r.manifest.Windows[windowIndex]
	r.recipeWindow = -1
	encoded := make([]byte, r.manifest.Objects[window.Object].Size)
	if err := r.readSlice(encoded, window.Object, 0); err != nil {
		return err
	}
	if err := r.recipe.decode(encoded, r.manifest.Objects, window.Length); err != nil {
		return fmt.Errorf("object %d: %w", window.Object, err)
	}
	r.recipeWindow = windowIndex
	return nil
}
