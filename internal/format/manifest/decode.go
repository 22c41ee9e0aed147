package manifest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Decode is the inverse of Encode. It checks that every reference is within its object, and the
// result shares no memory with encoded. It repairs the defects that v0.6.0 and earlier have stored.
func Decode(encoded []byte) (*Manifest, error) { return decode(encoded, true) }

// Validate returns an error unless encoded decodes without a repair.
func Validate(encoded []byte) error {
	_, err := decode(encoded, false)
	return err
}

func decode(encoded []byte, repairsDefects bool) (*Manifest, error) {
	d := decoder{data: encoded, repairsDefects: repairsDefects}
	version := d.readNumber("version", math.MaxInt)
	if d.err == nil && (version < plainVersion || version > rolesVersion) {
		return nil, fmt.Errorf("decode manifest: format version %d, expected %d to %d", version, plainVersion, rolesVersion)
	}
	m := &Manifest{Format: Format(d.readNumber("format", int(formatCount)-1))}
	m.HasDependentSegments = d.readNumber("dependent segments flag", 1) == 1
	var previousSize int64
	m.Objects = readList(&d, "object count", 9, func() Object {
		object := d.readObject(previousSize)
		previousSize = int64(object.Size)
		return object
	})
	d.objects = m.Objects
	m.Renditions = readList(&d, "rendition count", 15, d.readRendition)
	m.Windows = readList(&d, "window count", 2, func() Window {
		return Window{Object: d.readNumber("window object", len(m.Objects)-1), Length: d.readNumber("window length", math.MaxInt32)}
	})
	m.Warnings = readList(&d, "warning count", 1, d.readString)
	if version == rolesVersion {
		d.readRoles(m)
	}
	var parts []Part
	if m.Format == FormatTitle {
		parts = readList(&d, "title part count", 2, func() Part { return Part{d.readString(), d.readNumber("title part size", math.MaxInt)} })
	}
	if m.Format == FormatPackage || m.Format == FormatTitle {
		m.Package = d.readPackage(version == compactVersion)
		m.Package.Parts = parts
	} else if version != rolesVersion && (version == compactVersion) != (m.countTextRenditions() > 0) {
		d.fail("format version %d with %d text renditions", version, m.countTextRenditions())
	} else if len(m.Renditions) == 0 {
		d.fail("rendition count is 0")
	}
	if len(d.data) > 0 {
		d.fail("%d trailing bytes", len(d.data))
	}
	if d.err != nil {
		return nil, fmt.Errorf("decode manifest of %d bytes: %w", len(encoded), d.err)
	}
	return m, nil
}

// decoder returns zero values after its first error.
type decoder struct {
	data         []byte
	objects      []Object
	previousPart FilePart
	err          error
	// repairsDefects accepts a repeated file of a title, and a duration that was converted from NaN.
	repairsDefects bool
}

func (d *decoder) fail(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
	d.data = nil
}

func (d *decoder) readNumber(name string, maximum int) int {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.fail("%s is truncated", name)
		return 0
	}
	if maximum < 0 || value > uint64(maximum) {
		d.fail("%s is %d, expected at most %d", name, value, maximum)
		return 0
	}
	d.data = d.data[length:]
	return int(value)
}

// readList bounds its allocation by the remaining input, at minElementBytes for each element.
func readList[T any](d *decoder, name string, minElementBytes int, readElement func() T) []T {
	count := d.readNumber(name, len(d.data)/minElementBytes)
	if count == 0 {
		return nil
	}
	elements := make([]T, count)
	for i := range elements {
		elements[i] = readElement()
	}
	return elements
}

func (d *decoder) readString() string {
	length := d.readNumber("string length", math.MaxInt)
	if length > len(d.data) {
		d.fail("string of %d bytes is truncated", length)
		return ""
	}
	value := string(d.data[:length])
	d.data = d.data[length:]
	return value
}

func (d *decoder) readObject(previousSize int64) Object {
	delta, length := binary.Varint(d.data)
	if length <= 0 || len(d.data) < length+8 {
		d.fail("object is truncated")
		return Object{}
	}
	size := previousSize + delta
	if size < 0 || size > MaxObjectBytes {
		d.fail("object size is %d, expected at most %d", size, MaxObjectBytes)
		return Object{}
	}
	checksum := binary.LittleEndian.Uint64(d.data[length:])
	d.data = d.data[length+8:]
	return Object{Size: uint32(size), Checksum: checksum}
}

// readSlice reads a slice whose object index is relative to baseObject.
func (d *decoder) readSlice(baseObject int) Slice {
	object := baseObject + d.readNumber("slice object", len(d.objects)-1-baseObject)
	if d.err != nil {
		return Slice{}
	}
	size := int(d.objects[object].Size)
	offset := d.readNumber("slice offset", size)
	return Slice{Object: object, Offset: offset, Length: d.readNumber("slice length", size-offset)}
}

func (d *decoder) readRendition() Rendition {
	r := Rendition{Codecs: d.readString(), Language: d.readString()}
	label := d.readString()
	if prefix := d.readString(); prefix != "" {
		r.Prefix = []byte(prefix)
	}
	rank := d.readNumber("rendition type", 2)
	if r.IsAudioOnly, r.IsText = rank == 1, rank == 2; !r.IsVideo() {
		r.Name = label
	} else {
		r.Video.Range, label, _ = strings.Cut(label, " ")
		r.Video.SupplementalCodecs, label, _ = strings.Cut(label, " ")
		r.Video.CaptionChannels = slices.Collect(strings.FieldsSeq(label))
	}
	for _, field := range []*int{&r.Width, &r.Height, &r.FrameRateMilli, &r.ChannelCount, &r.PeakBitrate, &r.AverageBitrate} {
		*field = d.readNumber("rendition attribute", math.MaxInt)
	}
	r.Init = d.readSlice(0)
	var previous Segment
	r.Segments = readList(d, "segment count", 4, func() Segment {
		slice := d.readSlice(int(previous.Object))
		duration := d.readNumber("segment duration", int(math.MaxUint32-previous.EndMillis))
		previous = Segment{Object: uint32(slice.Object), Offset: uint32(slice.Offset), Length: uint32(slice.Length), EndMillis: previous.EndMillis + uint32(duration)}
		return previous
	})
	return r
}

func (d *decoder) readRoles(m *Manifest) {
	for i := range m.Renditions {
		m.Renditions[i].Roles = Roles(d.readNumber("roles", math.MaxUint16))
	}
	if !m.HasRoles() || m.Format == FormatPackage || m.Format == FormatTitle {
		d.fail("format version %d for a package or without roles", rolesVersion)
	}
}

func (d *decoder) readPackage(isCompact bool) *Package {
	readPart := d.readPlainPart
	if isCompact {
		readPart = d.readCompactPart
		var err error
		if d.data, err = getDecompressor().DecodeAll(d.data, nil); err != nil {
			d.fail("package section is damaged, truncated or has trailing bytes: %w", err)
		}
	}
	p := &Package{IsCompact: isCompact, Multivariant: d.readString()}
	if rest, isUndefined := bytes.CutPrefix(d.data, binary.AppendUvarint(nil, 1<<63)); isUndefined && d.repairsDefects {
		d.data = rest
	} else {
		p.DurationMillis = d.readNumber("package duration", math.MaxUint32)
	}
	p.SegmentCount = d.readNumber("package segment count", math.MaxInt32)
	previousPath := ""
	files := readList(d, "file count", 5, func() File {
		shared := d.readNumber("shared path prefix", min(len(previousPath), maxSharedPrefix))
		file := File{Path: previousPath[:shared] + d.readString()}
		if file.Path == "" || file.Path < previousPath || file.Path == previousPath && !d.repairsDefects {
			d.fail("file path %.80q is out of order", file.Path)
		}
		previousPath = file.Path
		file.Kind = FileKind(d.readNumber("file kind", int(kindCount)-1))
		if file.Kind == KindPlaylist && strings.EqualFold(path.Ext(file.Path), ".mpd") {
			p.MPDPath = file.Path
		}
		file.Rendition = d.readNumber("file rendition", math.MaxInt32)
		file.Parts = readList(d, "part count", 5, readPart)
		return file
	})
	p.Files = NewFileList(removeRepeatedFiles(files)...)
	if isCompact {
		p.InlineObjects = map[int]*InlineObject{}
		for range d.readNumber("inline object count", len(d.objects)) {
			index, object := d.readNumber("inline object", len(d.objects)-1), []byte(d.readString())
			if p.InlineObjects[index] = NewInlineObject(object); d.objects[index] != (Object{uint32(len(object)), xxh3.Hash(object)}) {
				d.fail("inline object %d differs from its size or checksum", index)
			}
		}
	}
	return p
}

// removeRepeatedFiles keeps the lowest rendition's file of each path. Its repetitions have the same content.
func removeRepeatedFiles(files []File) []File {
	unique := files[:0]
	for _, file := range files {
		if last := len(unique) - 1; last < 0 || unique[last].Path != file.Path {
			unique = append(unique, file)
		} else if file.Rendition < unique[last].Rendition {
			unique[last] = file
		}
	}
	return unique
}

func (d *decoder) readPlainPart() FilePart {
	return FilePart{
		Slice:          d.readSlice(0),
		StartMillis:    uint32(d.readNumber("part start", math.MaxUint32)),
		DurationMillis: uint32(d.readNumber("part duration", math.MaxUint32)),
	}
}

func (d *decoder) readCompactPart() FilePart {
	part := &d.previousPart
	part.Object = d.readDifference("part object", part.Object, len(d.objects)-1)
	if part.StartMillis = uint32(d.readDifference("part start", int(part.StartMillis), math.MaxUint32)); d.err != nil {
		return FilePart{}
	}
	size := int(d.objects[part.Object].Size)
	part.Offset = d.readNumber("part offset", size)
	part.Length = size - part.Offset - d.readNumber("bytes after the part", size-part.Offset)
	part.DurationMillis = uint32(d.readNumber("part duration", math.MaxUint32))
	return *part
}

// readDifference returns previous plus a zigzag varint.
func (d *decoder) readDifference(name string, previous, maximum int) int {
	zigzag := d.readNumber(name, math.MaxInt)
	value := previous + (zigzag>>1 ^ -(zigzag & 1))
	if value < 0 || value > maximum {
		d.fail("%s is %d, expected 0 to %d", name, value, maximum)
		return 0
	}
	return value
}
