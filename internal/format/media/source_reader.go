package media

import (
	"fmt"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// NewSourceReader returns the uploaded bytes of m. Seek does no I/O. readObject returns a verified
// object; the reader retains up to 5 of them and does not modify them, so they must not be
// reused until the reader passes them back as evicted. An error from readObject is returned by Read.
func NewSourceReader(m *manifest.Manifest, readObject func(index int, evicted []byte) ([]byte, error)) io.ReadSeeker {
	reader := &sourceReader{windows: m.Windows, recipeWindow: -1}
	reader.assembler = assembler{objects: m.Objects, readObject: readObject}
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
	return io.NewSectionReader(reader, 0, size)
}

// sourceReader is an io.ReaderAt for one goroutine, with offsets below the source's size.
type sourceReader struct {
	assembler assembler
	windows   []manifest.Window
	ends      []int64 // source offset after each window or, without windows, after each object

	recipe        recipe
	encodedRecipe []byte
	recipeWindow  int

	block       []byte
	blockOffset int64
}

func (r *sourceReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count := 0
	for count < len(buffer) {
		position := offset + int64(count)
		if position < r.blockOffset || position >= r.blockOffset+int64(len(r.block)) {
			if err := r.loadBlock(position, len(buffer)-count); err != nil {
				r.block = nil
				return count, err
			}
		}
		count += copy(buffer[count:], r.block[position-r.blockOffset:])
	}
	return count, nil
}

// loadBlock makes block contain position. Blocks double in size while reads are sequential, so a
// small range reads few objects and a download reads each object about once.
func (r *sourceReader) loadBlock(position int64, requestedBytes int) (err error) {
	index, _ := slices.BinarySearch(r.ends, position+1)
	var start int64
	if index > 0 {
		start = r.ends[index-1]
	}
	if len(r.windows) == 0 {
		r.blockOffset = start
		r.block, err = r.assembler.readObject(index, r.block)
		if err == nil && int64(len(r.block)) != r.ends[index]-start {
			err = fmt.Errorf("object %d has %d bytes, expected %d", index, len(r.block), r.ends[index]-start)
		}
		return err
	}
	if index != r.recipeWindow {
		window := r.windows[index]
		r.recipeWindow = -1
		if r.encodedRecipe, err = r.assembler.readObject(window.Object, r.encodedRecipe); err != nil {
			return err
		}
		if err := r.recipe.decode(r.encodedRecipe, r.assembler.objects, window.Length); err != nil {
			return fmt.Errorf("object %d: %w", window.Object, err)
		}
		r.recipeWindow = index
	}
	if position == r.blockOffset+int64(len(r.block)) {
		requestedBytes = max(requestedBytes, 2*len(r.block))
	}
	length := int(min(int64(requestedBytes), maxBlockBytes, r.ends[index]-position))
	r.block, r.blockOffset = slices.Grow(r.block[:0], length)[:length], position
	return r.assembler.assembleBlock(&r.recipe, position-start, r.block)
}
