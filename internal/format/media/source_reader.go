package media

import (
	"fmt"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// SliceReader fills destination with the verified bytes at offset of an object.
type SliceReader func(destination []byte, objectIndex, offset int) error

// NewSourceReader returns the uploaded bytes of m, for one goroutine. It retains no object. Each
// read calls readSlice in ascending object order within a window, and returns its errors.
func NewSourceReader(m *manifest.Manifest, readSlice SliceReader) *io.SectionReader {
	reader := &sourceReader{manifest: m, readSlice: readSlice, recipeWindow: -1}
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

// sourceReader is an io.ReaderAt for offsets below the source's size.
type sourceReader struct {
	manifest  *manifest.Manifest
	readSlice SliceReader
	ends      []int64 // source offset after each window or, without windows, after each object

	recipe       recipe
	recipeWindow int
}

func (r *sourceReader) ReadAt(destination []byte, offset int64) (int, error) {
	for count := 0; count < len(destination); {
		position := offset + int64(count)
		index, _ := slices.BinarySearch(r.ends, position+1)
		length := int(min(int64(len(destination)-count), r.ends[index]-position))
		if index > 0 {
			position -= r.ends[index-1]
		}
		if err := r.readPart(destination[count:][:length], index, position); err != nil {
			return count, err
		}
		count += length
	}
	return len(destination), nil
}

// readPart reads from one window or, without windows, from one object.
func (r *sourceReader) readPart(destination []byte, index int, offset int64) error {
	if len(r.manifest.Windows) == 0 {
		return r.readSlice(destination, index, int(offset))
	}
	if index != r.recipeWindow {
		window := r.manifest.Windows[index]
		r.recipeWindow = -1
		encoded := make([]byte, r.manifest.Objects[window.Object].Size)
		if err := r.readSlice(encoded, window.Object, 0); err != nil {
			return err
		}
		if err := r.recipe.decode(encoded, r.manifest.Objects, window.Length); err != nil {
			return fmt.Errorf("object %d: %w", window.Object, err)
		}
		r.recipeWindow = index
	}
	return r.recipe.assembleBlock(destination, offset, r.readSlice)
}
