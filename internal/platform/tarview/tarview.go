// Package tarview presents files as a tar archive without copying them.
package tarview

import (
	"archive/tar"
	"bytes"
	"io"
	"sort"
)

const (
	blockBytes   = 512
	trailerBytes = 2 * blockBytes
)

// Archive is an io.ReaderAt. Equal names and contents in equal order give equal bytes. The zero value has no files.
type Archive struct {
	// extents ascend without overlap. All other bytes are zeros: the padding and the trailer.
	extents  []extent
	filesEnd int64
}

type extent struct {
	offset, end int64
	content     io.ReaderAt
}

// AddFile appends the first size bytes of content, which must not change while the archive is in use.
func (a *Archive) AddFile(name string, content io.ReaderAt, size int64) error {
	var header bytes.Buffer
	if err := tar.NewWriter(&header).WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o644, Format: tar.FormatPAX}); err != nil {
		return err
	}
	offset := a.filesEnd + int64(header.Len())
	a.extents = append(a.extents, extent{a.filesEnd, offset, bytes.NewReader(header.Bytes())}, extent{offset, offset + size, content})
	a.filesEnd = offset + size + -size&(blockBytes-1)
	return nil
}

// Size returns the size of the tar file.
func (a *Archive) Size() int64 { return a.filesEnd + trailerBytes }

// ReadAt implements io.ReaderAt.
func (a *Archive) ReadAt(buffer []byte, offset int64) (int, error) {
	count := int(max(min(int64(len(buffer)), a.Size()-offset), 0))
	end, position := offset+int64(count), offset
	first := sort.Search(len(a.extents), func(index int) bool { return a.extents[index].end > offset })
	for _, part := range a.extents[first:] {
		if part.offset >= end {
			break
		}
		start := max(part.offset, offset)
		clear(buffer[position-offset : start-offset])
		position = min(part.end, end)
		target := buffer[start-offset : position-offset]
		if readCount, err := part.content.ReadAt(target, start-part.offset); readCount < len(target) {
			return int(start - offset), err
		}
	}
	if clear(buffer[position-offset : count]); count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
