// Package track is the container-independent description of a source that demuxers produce.
package track

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// The limits that bound the memory and time of ingest.
const (
	MaxSampleCount     = 4_000_000 // in all served tracks, at 24 bytes each
	MaxTrackCount      = 128
	MaxAudioTrackCount = 16 // served; further audio tracks are only stored
	MaxConfigBytes     = 256 << 10
	MaxDuration        = 48 * time.Hour
)

// Kind is the media type of a track.
type Kind string

// Data tracks are never served.
const (
	Video    Kind = "video"
	Audio    Kind = "audio"
	Subtitle Kind = "subtitle"
	Data     Kind = "data"
)

// textCodecs are the subtitle codecs that are served as WebVTT.
var textCodecs = []string{"tx3g", "wvtt", "S_TEXT/UTF8", "S_TEXT/ASS", "S_TEXT/SSA", "S_TEXT/WEBVTT", "D_WEBVTT/SUBTITLES", "D_WEBVTT/CAPTIONS"}

// Origin tells where the bytes of a Sample come from.
type Origin uint8

// Repeated and Silent samples are padding.
const (
	Original Origin = iota
	Repeated        // the bytes of an Original sample
	Silent          // Track.SilentFrame
)

// The values of UnservedReason for samples that no tool can convert.
const (
	EncryptedReason = "it is encrypted"
	ExternalReason  = "its samples are in an external file"
	EmptyReason     = "it has no samples"
)

// Box is an ISO BMFF box.
type Box struct {
	Type    string
	Payload []byte
}

// Sample is one coded frame, stored contiguously in the source or in Track.Units. Times are in Track.Timescale.
type Sample struct {
	Offset            int64
	Size, Duration    uint32
	CompositionOffset int32
	IsSync            bool
	Origin            Origin
}

// Subsegment is a range of a file that its index lists.
type Subsegment struct {
	Offset, Length int64
	Seconds        float64
}

// Track is one elementary stream.
type Track struct {
	Number int // the container's identifier
	Kind   Kind
	// Codec is the ISO BMFF sample entry type or, if there is none, the container's name for the codec.
	Codec string
	// UnservedReason is empty for a track that is served.
	UnservedReason string
	IsDisabled     bool
	// IsStillImage marks an unserved video track of one picture, such as cover art.
	IsStillImage   bool
	Language, Name string
	Roles          manifest.Roles

	// Config is the payload of the codec's configuration box (ConfigBoxTypes).
	Config []byte
	// ExtraBoxes are further children of the sample entry, such as colr and pasp.
	ExtraBoxes []Box
	// Width and Height are the coded size.
	Width, Height int
	// HasDisplaySize means that the container overrides the aspect ratio of the SPS.
	HasDisplaySize bool
	// Geometry is the matrix, width and height of a tkhd box, or nil for the identity.
	Geometry                             []byte
	SampleRate, ChannelCount, SampleBits int

	// CodecString (RFC 6381) is set by Movie.AddTrack or ConfigureFromSamples.
	CodecString string

	Timescale uint32
	// StartTime is the decode time of the first sample on the movie's timeline. It may be negative.
	StartTime int64
	Samples   []Sample
	// Units holds the samples if the source does not hold them in the form that is served.
	Units       *UnitStream
	SilentFrame []byte
	// CueAdditions locates the settings of Matroska's WebVTT cues, by sample index.
	CueAdditions map[int]Subsegment
	Signals      VideoSignals

	reservedCount int
	aac           *aacConfig // nil for other codecs
	frame         AudioFrame // the first, if the codec's frames describe themselves
	dolbyHeaders  []dolbyHeader
}

// String names the track in warnings and errors.
func (t *Track) String() string { return fmt.Sprintf("%s track %d (%.32q)", t.Kind, t.Number, t.Codec) }

// IsServed reports whether the track becomes a rendition.
func (t *Track) IsServed() bool { return t.UnservedReason == "" }

func (t *Track) isConvertible() bool {
	return t.UnservedReason != EncryptedReason && t.UnservedReason != ExternalReason && t.UnservedReason != EmptyReason
}

// FindExtraBox returns the payload of the first of ExtraBoxes that has boxType, or nil.
func (t *Track) FindExtraBox(boxType string) []byte {
	for _, extra := range t.ExtraBoxes {
		if extra.Type == boxType {
			return extra.Payload
		}
	}
	return nil
}

// OpenSamples returns a new Reader for the offsets of t.Samples.
func (t *Track) OpenSamples(source *Reader) *Reader {
	if t.Units != nil {
		return NewReader(t.Units, t.Units.Size)
	}
	return source.Fork()
}

// ToSeconds converts from the track's timescale.
func (t *Track) ToSeconds(ticks int64) float64 { return float64(ticks) / float64(t.Timescale) }

// SumDurations returns the duration of all samples in the track's timescale.
func (t *Track) SumDurations() int64 {
	var total int64
	for i := range t.Samples {
		total += int64(t.Samples[i].Duration)
	}
	return total
}

// Movie is the tracks of one source.
type Movie struct {
	Tracks   []*Track
	Warnings []string
	// Refusal, unless nil, is a defect that refuses a new upload, but not the restore or the edit of a stored one.
	Refusal     error
	sampleCount int
}

// AddWarning records something that impairs playback, once.
func (m *Movie) AddWarning(format string, arguments ...any) {
	if warning := fmt.Sprintf(format, arguments...); !slices.Contains(m.Warnings, warning) {
		m.Warnings = append(m.Warnings, warning)
	}
}

// WarnIfUnserved adds the warning for a track that has an UnservedReason.
func (m *Movie) WarnIfUnserved(t *Track) {
	if t.IsServed() {
		return
	}
	advice := ""
	if t.Kind == Audio && t.isConvertible() {
		advice = "; convert it with: " + AudioCommand
	}
	m.AddWarning("%s is stored but not served: %s%s", t, t.UnservedReason, advice)
}

// WarnAboutUnservedContent is for content other than tracks, named in the plural.
func (m *Movie) WarnAboutUnservedContent(name string) {
	m.AddWarning("the %s are stored but not served", name)
}

// WarnAboutLeadIn is for the seconds that are not served because t starts within a GOP.
func (m *Movie) WarnAboutLeadIn(t *Track, seconds float64) {
	m.AddWarning("the %.1f s before the first keyframe of %s are stored but not served", seconds, t)
}

// AddTrack appends t and decides whether it is served. Demuxers read the samples of served tracks only.
func (m *Movie) AddTrack(t *Track) error {
	if len(m.Tracks) == MaxTrackCount {
		return NewTooLargeError(RemuxCommand, "the file has more than %d tracks", MaxTrackCount)
	}
	servedCount := 0
	for _, other := range m.Tracks {
		if other.Kind == t.Kind && other.IsServed() {
			servedCount++
		}
	}
	switch _, hasUnits := t.GetSyntax(); {
	case t.Kind == Subtitle && !slices.Contains(textCodecs, t.Codec):
		t.UnservedReason = "only tx3g, SRT, ASS and WebVTT subtitles are served"
	case t.Kind == Data:
		t.UnservedReason = "only video, audio and subtitle tracks are served"
	case !t.IsServed() || t.Kind == Subtitle:
	case t.Kind == Video && servedCount > 0:
		t.UnservedReason = "only the first video track is served"
	case servedCount == MaxAudioTrackCount:
		t.UnservedReason = fmt.Sprintf("only %d audio tracks are served", MaxAudioTrackCount)
	case t.Kind == Video && hasUnits: // Its configuration may be in the samples.
	default:
		t.DescribeCodec()
	}
	t.Name = strings.ToValidUTF8(t.Name[:min(len(t.Name), 64)], "")
	t.Language = NormalizeLanguage(t.Language)
	m.Tracks = append(m.Tracks, t)
	return nil
}

// ReserveSamples announces count more samples of t. Demuxers count all samples before they read
// any, so a file past the limit costs no memory, and no sample list is reallocated.
func (m *Movie) ReserveSamples(t *Track, count int) error {
	t.reservedCount += count
	if m.sampleCount += count; m.sampleCount > MaxSampleCount {
		return NewTooLargeError(SplitCommand, "the file has at least %d video and audio samples, expected at most %d", m.sampleCount, MaxSampleCount)
	}
	return nil
}

// CountReservedSamples returns the total of ReserveSamples.
func (m *Movie) CountReservedSamples() int { return m.sampleCount }

// AllocateSamples gives each track's empty sample list the capacity that was reserved.
func (m *Movie) AllocateSamples() {
	for _, t := range m.Tracks {
		t.Samples = make([]Sample, 0, t.reservedCount)
	}
}

// ClearSamples empties the sample lists and undoes ReserveSamples.
func (m *Movie) ClearSamples() {
	m.sampleCount = 0
	for _, t := range m.Tracks {
		t.Samples, t.reservedCount = t.Samples[:0], 0
	}
}
