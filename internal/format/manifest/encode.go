package manifest

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The first byte of an encoded manifest is its version. internal/format/FORMAT.md specifies the formats.
const (
	plainVersion   = 1
	compactVersion = 2
	rolesVersion   = 3
	// maxDecompressedBytes exceeds what the limits of a package allow.
	maxDecompressedBytes = 64 << 20
)

// The options are constant and valid, so the constructors cannot fail.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedBytes))
		return decoder
	})
)

// Encode returns the stored form of m.
func Encode(m *Manifest) []byte {
	e := encoder{data: make([]byte, 0, 64+12*len(m.Objects))}
	e.putNumbers(plainVersion, int(m.Format), convertBool(m.HasDependentSegments), len(m.Objects))
	var previousSize int64
	for _, object := range m.Objects {
		e.data = binary.AppendVarint(e.data, int64(object.Size)-previousSize)
		e.data = binary.LittleEndian.AppendUint64(e.data, object.Checksum)
		previousSize = int64(object.Size)
	}
	e.putNumbers(len(m.Renditions))
	for i := range m.Renditions {
		e.putRendition(&m.Renditions[i])
	}
	e.putNumbers(len(m.Windows))
	for _, window := range m.Windows {
		e.putNumbers(window.Object, window.Length)
	}
	e.putNumbers(len(m.Warnings))
	e.putStrings(m.Warnings...)
	if m.HasRoles() {
		e.data[0] = rolesVersion
		for i := range m.Renditions {
			e.putNumbers(int(m.Renditions[i].Roles))
		}
	} else if m.countTextRenditions() > 0 {
		e.data[0] = compactVersion
	}
	if m.Format == FormatTitle {
		e.putNumbers(len(m.Package.Parts))
		for _, part := range m.Package.Parts {
			e.putStrings(part.Path)
			e.putNumbers(part.Size)
		}
	}
	if m.Package != nil && m.Package.IsCompact {
		var section encoder
		section.putPackage(m.Package, m.Objects)
		e.data[0] = compactVersion
		return getCompressor().EncodeAll(section.data, e.data)
	} else if m.Package != nil {
		e.putPackage(m.Package, m.Objects)
	}
	return e.data
}

type encoder struct{ data []byte }

func (e *encoder) putNumbers(values ...int) {
	for _, value := range values {
		e.data = binary.AppendUvarint(e.data, uint64(value))
	}
}

func (e *encoder) putStrings(values ...string) {
	for _, value := range values {
		e.putNumbers(len(value))
		e.data = append(e.data, value...)
	}
}

func (e *encoder) putRendition(r *Rendition) {
	// The label of a video rendition holds its attributes. Readers that do not know them ignore it.
	label := r.Name
	if r.IsVideo() {
		label = strings.TrimRight(strings.Join(append([]string{r.Video.Range, r.Video.SupplementalCodecs}, r.Video.CaptionChannels...), " "), " ")
	}
	e.putStrings(r.Codecs, r.Language, label, string(r.Prefix))
	e.putNumbers(r.GetRank(), r.Width, r.Height, r.FrameRateMilli, r.ChannelCount, r.PeakBitrate, r.AverageBitrate)
	e.putNumbers(r.Init.Object, r.Init.Offset, r.Init.Length, len(r.Segments))
	var previous Segment
	for _, segment := range r.Segments {
		e.putNumbers(int(segment.Object-previous.Object), int(segment.Offset), int(segment.Length), int(segment.EndMillis-previous.EndMillis))
		previous = segment
	}
}

func (e *encoder) putPackage(p *Package, objects []Object) {
	e.putStrings(p.Multivariant)
	e.putNumbers(p.DurationMillis, p.SegmentCount, p.Files.Len())
	previousPath, previousPart := "", FilePart{}
	for file := range p.Files.All() {
		shared := min(countSharedPrefix(previousPath, file.Path), maxSharedPrefix)
		e.putNumbers(shared)
		e.putStrings(file.Path[shared:])
		e.putNumbers(int(file.Kind), file.Rendition, len(file.Parts))
		for _, part := range file.Parts {
			if p.IsCompact {
				// These values repeat in every rendition, so they compress to almost nothing.
				e.data = binary.AppendVarint(e.data, int64(part.Object-previousPart.Object))
				e.data = binary.AppendVarint(e.data, int64(part.StartMillis)-int64(previousPart.StartMillis))
				e.putNumbers(part.Offset, int(objects[part.Object].Size)-part.Offset-part.Length, int(part.DurationMillis))
				previousPart = part
			} else {
				e.putNumbers(part.Object, part.Offset, part.Length, int(part.StartMillis), int(part.DurationMillis))
			}
		}
		previousPath = file.Path
	}
	if p.IsCompact {
		e.putNumbers(len(p.InlineObjects))
		for _, index := range slices.Sorted(maps.Keys(p.InlineObjects)) {
			e.putNumbers(index)
			e.putStrings(string(p.InlineObjects[index].GetBytes()))
		}
	}
}

// maxSharedPrefix bounds the expansion of front-coded paths.
const maxSharedPrefix = 127

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}
