// Package manifest describes the objects of one video version and how they form its renditions.
package manifest

import (
	"sync"
	"time"
	"unsafe"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// MaxObjectBytes limits one erasure-coded object.
	MaxObjectBytes = 128 << 20
	// MaxObjectCount limits the objects of one version: 46 days of 4-second segments.
	MaxObjectCount = 1_000_000
)

// Format is the type of the uploaded source. It determines how segments are served.
type Format uint8

// The numeric values are stored.
const (
	FormatSynthetic Format = iota // opaque bytes; object i is segment i of the only rendition
	FormatMP4                     // served as fragmented MP4; also a transport stream that was remuxed
	FormatMatroska                // served as fragmented MP4
	FormatMPEGTS                  // served unchanged, after Rendition.Prefix
	FormatPackage                 // a tar archive of an HLS or DASH directory; Files are served unchanged
	FormatTitle                   // a tar archive of parts; Files are their tracks as fragmented MP4 and WebVTT
	formatCount
)

func (f Format) String() string {
	return [formatCount]string{"synthetic", "mp4", "matroska", "mpegts", "hls", "title"}[f]
}

// Object is one erasure-coded unit: a segment, the init segments, or part of the residual.
type Object struct {
	Size     uint32
	Checksum uint64 // XXH3-64 of the object's bytes, unseeded
}

// Slice is the bytes [Offset, Offset+Length) of Objects[Object].
type Slice struct {
	Object, Offset, Length int
}

// Segment is one media segment of a rendition. It starts where the previous one ends.
type Segment struct {
	Object, Offset, Length uint32
	EndMillis              uint32
}

// Rendition is one media playlist.
type Rendition struct {
	IsAudioOnly bool
	// IsText marks subtitles, which are one WebVTT segment.
	IsText bool
	// Codecs is the value of the CODECS attribute, such as "avc1.64001e". It is empty if unknown.
	Codecs         string
	Language       string // RFC 5646 tag, or empty
	Name           string // of an audio or text rendition
	Roles          Roles
	Video          VideoAttributes
	Width, Height  int
	FrameRateMilli int // frames in 1,000 seconds
	ChannelCount   int
	// PeakBitrate and AverageBitrate are in bit/s, as RFC 8216 defines them.
	PeakBitrate, AverageBitrate int
	// Init is the init segment. Its Length is 0 if there is none.
	Init Slice
	// Prefix precedes each segment's bytes: the PAT and PMT of a transport stream.
	Prefix []byte
	// Segments is nil for FormatSynthetic. Use CountSegments and GetSegment.
	Segments []Segment
}

// IsVideo reports whether the rendition is neither audio only nor text.
func (r *Rendition) IsVideo() bool { return !r.IsAudioOnly && !r.IsText }

// GetRank orders video before audio, and audio before text.
func (r *Rendition) GetRank() int { return convertBool(r.IsAudioOnly) + 2*convertBool(r.IsText) }

// VideoAttributes are the optional attributes of a variant with video. No value contains a space.
type VideoAttributes struct {
	Range              string // "PQ" or "HLG", or empty for SDR
	SupplementalCodecs string
	// CaptionChannels are the INSTREAM-ID values of the embedded captions.
	CaptionChannels []string
}

// FileKind is the role of a file in an HLS presentation.
type FileKind uint8

// The numeric values are stored.
const (
	KindPlaylist FileKind = iota
	KindInit
	KindSegment
	KindOther // a file of a package that no playlist lists as a playlist, init segment or segment
	kindCount
)

func (k FileKind) String() string {
	return [kindCount]string{"playlist", "init", "segment", "other"}[k]
}

// File is one file of a packaged HLS directory.
type File struct {
	Path      string
	Kind      FileKind
	Rendition int // index of the first media playlist that lists the file
	// Parts concatenate to the file. A file that playlists address by byte range has one part
	// for each range.
	Parts []FilePart
}

// FilePart is a part of a File and the playback interval of the segment that contains it.
type FilePart struct {
	Slice
	StartMillis, DurationMillis uint32
}

// Window is a range of the source that one recipe object reassembles. It starts where the
// previous one ends.
type Window struct {
	Object, Length int
}

// Manifest is stored whole in each of the 12 fragment files of a version. It is immutable once shared.
type Manifest struct {
	Format Format
	// Objects are in playback order, for a package by rendition, followed by those that only a download needs.
	Objects []Object
	// Renditions has the video rendition first. For FormatPackage it is empty.
	Renditions []Rendition
	// HasDependentSegments is true if some segment does not start with an IDR picture.
	HasDependentSegments bool
	// Windows reassemble the source. If it is empty, the source is the concatenation of Objects.
	Windows []Window
	// Package is set for FormatPackage and FormatTitle.
	Package *Package
	// Warnings name the tracks that are not served and anything that impairs playback.
	Warnings []string
}

// Package is a directory of playlists and segments.
type Package struct {
	// Multivariant is the entry playlist, with URIs relative to the root of the directory. It is
	// empty if only DASH players can play the package.
	Multivariant string
	// MPDPath names the uploaded MPD, if there is one: the file of KindPlaylist with that extension.
	MPDPath string
	// Parts are set for FormatTitle, in archive order.
	Parts []Part
	// DurationMillis and SegmentCount describe the first variant.
	DurationMillis, SegmentCount int
	Files                        FileList
	// IsCompact selects format version 2, which v0.4.0 cannot read. Only that version stores InlineObjects.
	IsCompact bool
	// InlineObjects has copies of the objects with playlists and init segments, by index, so that they need no read.
	InlineObjects map[int]*InlineObject

	runsOnce        sync.Once
	runs            []objectRun
	segmentRunsOnce sync.Once
	segmentRuns     []video.Run
}

// FindFile returns the file at filePath, or nil.
func (p *Package) FindFile(filePath string) *File { return p.Files.find(filePath) }

// countTextRenditions returns the number of text renditions, which are the last ones.
func (m *Manifest) countTextRenditions() (count int) {
	for count < len(m.Renditions) && m.Renditions[len(m.Renditions)-1-count].IsText {
		count++
	}
	return count
}

// CountSegments returns the number of segments of Renditions[rendition].
func (m *Manifest) CountSegments(rendition int) int {
	if m.Format == FormatSynthetic {
		return len(m.Objects)
	}
	return len(m.Renditions[rendition].Segments)
}

// GetSegment returns the location and the playback interval of a segment of Renditions[rendition].
func (m *Manifest) GetSegment(rendition, index int) (slice Slice, start, duration time.Duration) {
	if m.Format == FormatSynthetic {
		slice = Slice{Object: index, Length: int(m.Objects[index].Size)}
		return slice, time.Duration(index) * video.SegmentDuration, video.SegmentDuration
	}
	segments := m.Renditions[rendition].Segments
	if index > 0 {
		start = time.Duration(segments[index-1].EndMillis) * time.Millisecond
	}
	segment := segments[index]
	slice = Slice{Object: int(segment.Object), Offset: int(segment.Offset), Length: int(segment.Length)}
	return slice, start, time.Duration(segment.EndMillis)*time.Millisecond - start
}

// SegmentCount returns the number of segments of the first rendition.
func (m *Manifest) SegmentCount() int {
	if m.Package != nil {
		return m.Package.SegmentCount
	}
	return m.CountSegments(0)
}

// Duration returns the duration of the longest rendition.
func (m *Manifest) Duration() time.Duration {
	if m.Package != nil {
		return time.Duration(m.Package.DurationMillis) * time.Millisecond
	}
	var longest time.Duration
	for rendition := range m.Renditions {
		if count := m.CountSegments(rendition); count > 0 {
			_, start, duration := m.GetSegment(rendition, count-1)
			longest = max(longest, start+duration)
		}
	}
	return longest
}

// EstimateMemory returns the approximate heap size of the manifest in bytes, for cache accounting.
func (m *Manifest) EstimateMemory() int {
	total := int(unsafe.Sizeof(*m)) + measureSlice(m.Objects) + measureSlice(m.Renditions) + measureSlice(m.Windows)
	for i := range m.Renditions {
		rendition := &m.Renditions[i]
		total += measureSlice(rendition.Segments) + len(rendition.Prefix) + len(rendition.Codecs) + len(rendition.Name)
	}
	for _, warning := range m.Warnings {
		total += len(warning)
	}
	if m.Package != nil {
		total += len(m.Package.Multivariant) + measureSlice(m.Package.Files.packed) + measureSlice(m.Package.Files.groupOffsets)
		for _, object := range m.Package.InlineObjects {
			total += int(unsafe.Sizeof(*object)) + cap(object.data)
		}
	}
	return total
}

func measureSlice[T any](elements []T) int {
	var element T
	return cap(elements) * int(unsafe.Sizeof(element))
}
