package manifest

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

const (
	// maxGroupParts bounds the files and parts that a lookup decodes before it reaches its file.
	maxGroupParts = 32
	// A packed file's header has its kind in the lowest kindBits bits, and its part count above.
	kindBits = 2
)

// FileList is the immutable files of a package, sorted by Path. A gateway holds one for each open
// video, so a segment's file is packed into about 15 bytes instead of 130. The form is never stored.
type FileList struct {
	// packed is a sequence of groups. Each file is encoded relative to the previous one of its group.
	packed       []byte
	groupOffsets []uint32
	count        int
}

// NewFileList packs files, which must be sorted by Path.
func NewFileList(files ...File) FileList {
	list, groupParts := FileList{count: len(files)}, maxGroupParts
	var previous File
	var previousPart FilePart
	for _, file := range files {
		if groupParts >= maxGroupParts {
			list.groupOffsets = append(list.groupOffsets, uint32(len(list.packed)))
			previous, previousPart, groupParts = File{}, FilePart{}, 0
		}
		shared := countSharedPrefix(previous.Path, file.Path)
		list.appendNumbers(shared, len(file.Path)-shared)
		list.packed = append(list.packed, file.Path[shared:]...)
		list.appendNumbers(len(file.Parts)<<kindBits|int(file.Kind), file.Rendition)
		for _, part := range file.Parts {
			gapMillis := int32(part.StartMillis - previousPart.StartMillis - previousPart.DurationMillis)
			list.appendNumbers(part.Object-previousPart.Object, part.Offset, part.Length, int(gapMillis), int(int32(part.DurationMillis-previousPart.DurationMillis)))
			previousPart = part
		}
		previous, groupParts = file, groupParts+max(1, len(file.Parts))
	}
	list.packed, list.groupOffsets = slices.Clone(list.packed), slices.Clone(list.groupOffsets) // without spare capacity
	return list
}

func countSharedPrefix(x, y string) (length int) {
	for length < min(len(x), len(y)) && x[length] == y[length] {
		length++
	}
	return length
}

func (l *FileList) appendNumbers(values ...int) {
	for _, value := range values {
		l.packed = binary.AppendVarint(l.packed, int64(value))
	}
}

// Len returns the number of files.
func (l *FileList) Len() int { return l.count }

// All returns the files in order. The caller may keep them.
func (l *FileList) All() iter.Seq[File] {
	return func(yield func(File) bool) {
		var filePath []byte
		for group := range l.groupOffsets {
			for cursor := l.openGroup(group); len(cursor.packed) > 0; {
				filePath = cursor.readPath(filePath)
				file := cursor.readAttributes(nil)
				if file.Path = string(filePath); !yield(file) {
					return
				}
			}
		}
	}
}

// find returns the file at target, or nil.
func (l *FileList) find(target string) *File {
	filePath := make([]byte, 0, 256)
	laterGroup := sort.Search(len(l.groupOffsets), func(group int) bool {
		cursor := l.openGroup(group)
		return string(cursor.readPath(filePath)) > target
	})
	if laterGroup == 0 {
		return nil
	}
	var skippedParts [maxGroupParts]FilePart
	for cursor := l.openGroup(laterGroup - 1); len(cursor.packed) > 0; cursor.readAttributes(skippedParts[:0]) {
		if filePath = cursor.readPath(filePath); string(filePath) == target {
			file := cursor.readAttributes(nil)
			file.Path = target
			return &file
		}
	}
	return nil
}

// fileCursor decodes one group.
type fileCursor struct {
	packed []byte
	part   FilePart // the previous one
}

func (l *FileList) openGroup(group int) fileCursor {
	end := len(l.packed)
	if group+1 < len(l.groupOffsets) {
		end = int(l.groupOffsets[group+1])
	}
	return fileCursor{packed: l.packed[l.groupOffsets[group]:end]}
}

func (c *fileCursor) readNumber() int {
	value, length := binary.Varint(c.packed)
	c.packed = c.packed[length:]
	return int(value)
}

// readPath overwrites previous, which is the path of the previous file.
func (c *fileCursor) readPath(previous []byte) []byte {
	shared := c.readNumber()
	length := c.readNumber()
	suffix := c.packed[:length]
	c.packed = c.packed[length:]
	return append(previous[:shared], suffix...)
}

// readAttributes returns the file without its path. It appends the parts to parts.
func (c *fileCursor) readAttributes(parts []FilePart) File {
	header := c.readNumber()
	file := File{Kind: FileKind(header & (1<<kindBits - 1)), Rendition: c.readNumber(), Parts: slices.Grow(parts, header>>kindBits)}
	for range header >> kindBits {
		c.part.Object += c.readNumber()
		c.part.Offset = c.readNumber()
		c.part.Length = c.readNumber()
		c.part.StartMillis += c.part.DurationMillis + uint32(c.readNumber())
		c.part.DurationMillis += uint32(c.readNumber())
		file.Parts = append(file.Parts, c.part)
	}
	return file
}
