package manifest

import (
	"encoding/binary"
	"strings"
)

// formatVersion is the first byte of an encoded manifest. docs/media.md specifies the format.
const formatVersion = 1

// Encode returns the stored form of m.
func Encode(m *Manifest) []byte {
	e := encoder{data: make([]byte, 0, 64+12*len(m.Objects))}
	e.putNumbers(formatVersion, int(m.Format), convertBool(m.HasDependentSegments), len(m.Objects))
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
	if m.Format == FormatPackage {
		e.putPackage(m.Package)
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
	if !r.IsAudioOnly {
		label = strings.TrimRight(strings.Join(append([]string{r.Video.Range, r.Video.SupplementalCodecs}, r.Video.CaptionChannels...), " "), " ")
	}
	e.putStrings(r.Codecs, r.Language, label, string(r.Prefix))
	e.putNumbers(convertBool(r.IsAudioOnly), r.Width, r.Height, r.FrameRateMilli, r.ChannelCount, r.PeakBitrate, r.AverageBitrate)
	e.putNumbers(r.Init.Object, r.Init.Offset, r.Init.Length, len(r.Segments))
	var previous Segment
	for _, segment := range r.Segments {
		e.putNumbers(int(segment.Object-previous.Object), int(segment.Offset), int(segment.Length), int(segment.EndMillis-previous.EndMillis))
		previous = segment
	}
}

func (e *encoder) putPackage(p *Package) {
	e.putStrings(p.Multivariant)
	e.putNumbers(p.DurationMillis, p.SegmentCount, len(p.Files))
	previousPath := ""
	for _, file := range p.Files {
		shared := 0
		for shared < min(len(previousPath), len(file.Path), maxSharedPrefix) && previousPath[shared] == file.Path[shared] {
			shared++
		}
		e.putNumbers(shared)
		e.putStrings(file.Path[shared:])
		e.putNumbers(int(file.Kind), file.Rendition, len(file.Parts))
		for _, part := range file.Parts {
			e.putNumbers(part.Object, part.Offset, part.Length, int(part.StartMillis), int(part.DurationMillis))
		}
		previousPath = file.Path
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
