package media

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// remuxer lays a movie out as fragmented MP4. Object 0 holds the init segments; object 1+i holds
// interval i, with one moof and mdat for each track.
type remuxer struct {
	source       io.ReaderAt
	tracks       []trackRuns
	initSegments []byte
}

const (
	firstIntervalObject = 1
	// A system call costs more than copying maxSpanGapBytes, so one read of up to maxSpanBytes includes such gaps between samples.
	maxSpanGapBytes, maxSpanBytes = 8 << 10, 64 << 10
)

// parsedMovie is a file whose tracks are selected, and still on the source's timeline.
type parsedMovie struct {
	source                   io.ReaderAt
	reader                   *track.Reader
	movie                    *track.Movie
	served, textTracks       []*track.Track
	startSeconds, endSeconds float64
	copySource               copySource
	// isLegacy selects the rules of v0.6.0. See TitleEdit.
	isLegacy bool
}

func parseMovie(source io.ReaderAt, size int64, demux func(*track.Reader) (*track.Movie, error), isLegacy bool) (p *parsedMovie, err error) {
	p = &parsedMovie{source: source, reader: track.NewReader(source, size), endSeconds: math.Inf(-1), isLegacy: isLegacy}
	p.reader.IsLegacy = isLegacy
	if p.movie, err = demux(p.reader); err != nil {
		return nil, err
	}
	p.textTracks = removeTextTracks(p.movie)
	for _, t := range p.movie.Tracks {
		t.HasDisplaySize = t.HasDisplaySize || isLegacy
	}
	if p.served, err = selectTracks(p.movie, p.reader); err != nil {
		return nil, err
	}
	skipLeadIn(p.movie, p.served)
	p.startSeconds, err = normalizeTimes(p.served, isLegacy)
	for _, t := range p.served {
		if !isLegacy {
			coverLastPicture(t)
		}
		p.endSeconds = max(p.endSeconds, t.ToSeconds(t.StartTime+t.SumDurations()))
	}
	return p, err
}

func countSamples(tracks []*track.Track) (count int) {
	for _, t := range tracks {
		count += len(t.Samples)
	}
	return count
}

func layOutMovie(source io.ReaderAt, size int64, format manifest.Format, demux func(*track.Reader) (*track.Movie, error)) (layout, error) {
	parsed, err := parseMovie(source, size, demux, false)
	if err != nil {
		return layout{}, err
	}
	return parsed.planRemux(format, parsed.startSeconds)
}

// planRemux plans the reversible remux. The source time originSeconds, which is at most startSeconds, becomes 0.
func (p *parsedMovie) planRemux(format manifest.Format, originSeconds float64) (layout, error) {
	source, reader, movie, served, textTracks := p.source, p.reader, p.movie, p.served, p.textTracks
	err := shiftTimes(served, originSeconds)
	if err != nil {
		return layout{}, err
	}
	if padTracks(movie, served, reader, p.isLegacy); reader.Err() != nil {
		return layout{}, reader.Err()
	}
	r := &remuxer{source: source}
	if r.tracks, err = cutIntervals(served); err != nil {
		return layout{}, err
	}
	result := layout{template: manifest.Manifest{Format: format}, objectSizes: []uint32{0}, fillObject: r.fillObject, visitExtents: r.visitExtents, remuxer: r, refusal: movie.Refusal}
	result.textTracks = convertTextTracks(movie, textTracks, reader, originSeconds)
	for i := range r.tracks {
		rendition := r.addRendition(&r.tracks[i], &result.objectSizes)
		if rendition.IsAudioOnly {
			rendition.Roles = r.tracks[i].Roles &^ manifest.SelectionRoles // The order selects the default.
			rendition.Name = chooseRenditionName(r.tracks[i].Track, result.template.Renditions)
		}
		result.template.Renditions = append(result.template.Renditions, rendition)
	}
	alignEnds(result.template.Renditions, uint32(result.template.Duration().Milliseconds()))
	if len(r.initSegments) == 0 { // Packed audio has none, and no object is empty.
		r.initSegments = []byte{0}
	}
	result.objectSizes[0] = uint32(len(r.initSegments))

	if video := &r.tracks[0]; video.Kind == track.Video {
		var longest int64
		for _, current := range video.runs {
			longest = max(longest, current.duration)
			result.template.HasDependentSegments = result.template.HasDependentSegments || !video.Samples[current.firstSample].IsSync
		}
		movie.WarnAboutSegments(video.Track, video.ToSeconds(longest), result.template.HasDependentSegments)
		result.inspectSamples = func(ctx context.Context, template *manifest.Manifest) error {
			if err := video.InspectPictures(ctx, reader); err != nil {
				return err
			}
			declareVideo(template, video.Track)
			return nil
		}
	}
	result.template.Warnings = movie.Warnings
	return result, reader.Err()
}

// addRendition appends the track's init segment and segments to their objects.
func (r *remuxer) addRendition(t *trackRuns, objectSizes *[]uint32) manifest.Rendition {
	var initSegment []byte
	if !t.IsPackedAudio() {
		initSegment = mp4.BuildInitSegment(t.Track)
	}
	rendition := manifest.Rendition{
		IsAudioOnly: t.Kind == track.Audio, Codecs: t.CodecString, Language: t.Language,
		Width: t.Width, Height: t.Height, ChannelCount: t.ChannelCount,
		Init:     manifest.Slice{Offset: len(r.initSegments), Length: len(initSegment)},
		Segments: make([]manifest.Segment, len(t.runs)),
	}
	r.initSegments = append(r.initSegments, initSegment...)
	var header []byte
	for i := range t.runs {
		current := &t.runs[i]
		object := firstIntervalObject + int(current.interval)
		for len(*objectSizes) <= object {
			*objectSizes = append(*objectSizes, 0)
		}
		header = t.appendSegmentHeader(header[:0], i)
		current.offset, current.headerBytes = (*objectSizes)[object], uint32(len(header))
		length := current.headerBytes + current.dataBytes
		(*objectSizes)[object] += length
		seconds := t.ToSeconds(current.decodeTime + current.duration - t.StartTime)
		rendition.Segments[i] = manifest.Segment{Object: uint32(object), Offset: current.offset, Length: length, EndMillis: max(1, uint32(math.Round(1000*seconds)))}
	}
	if t.Kind == track.Video {
		rendition.FrameRateMilli = int(math.Round(1000 * t.findMaxFrameRate()))
	}
	return rendition
}

// packedAudioHeader is an ID3 tag up to its last field, the 8 bytes of a 90 kHz timestamp (RFC 8216, section 3.4).
const packedAudioHeader = "ID3\x04\x00\x00\x00\x00\x00\x3fPRIV\x00\x00\x00\x35\x00\x00com.apple.streaming.transportStreamTimestamp\x00"

// appendSegmentHeader appends the bytes that precede the samples of a run.
func (t *trackRuns) appendSegmentHeader(data []byte, runIndex int) []byte {
	current := &t.runs[runIndex]
	return t.appendRunHeader(data, runIndex, current.decodeTime, t.getSamples(current))
}

func (t *trackRuns) appendRunHeader(data []byte, runIndex int, decodeTime int64, samples []track.Sample) []byte {
	if t.IsPackedAudio() {
		return binary.BigEndian.AppendUint64(append(data, packedAudioHeader...), uint64(math.Round(90000*t.ToSeconds(decodeTime)))%(1<<33))
	}
	return mp4.AppendFragmentHeader(data, runIndex+1, decodeTime, samples)
}

// chooseRenditionName returns a name that no rendition in existing has.
func chooseRenditionName(t *track.Track, existing []manifest.Rendition) string {
	name := cmp.Or(t.Name, t.Language, "Audio")
	for slices.ContainsFunc(existing, func(other manifest.Rendition) bool { return other.Name == name }) {
		name = fmt.Sprintf("%s (track %d)", name, t.Number)
	}
	return name
}

// alignEnds extends the last segment of each rendition that ends a little before endMillis, because Shaka
// Player stops at the end of the shortest playlist. It then sets the bitrates.
func alignEnds(renditions []manifest.Rendition, endMillis uint32) {
	const toleratedGapMillis, maxExtensionMillis = 250, 1000 * (toleratedEarlyEndSeconds + toleratedVideoDelaySeconds)
	for i := range renditions {
		last := &renditions[i].Segments[len(renditions[i].Segments)-1]
		if missingMillis := endMillis - last.EndMillis; missingMillis > toleratedGapMillis && missingMillis <= maxExtensionMillis {
			last.EndMillis = endMillis
		}
		setBitrates(&renditions[i])
	}
}

func setBitrates(rendition *manifest.Rendition) {
	sizes := make([]hls.SegmentSize, len(rendition.Segments))
	var startMillis uint32
	for i, segment := range rendition.Segments {
		sizes[i] = hls.SegmentSize{ByteCount: int64(len(rendition.Prefix)) + int64(segment.Length), Duration: time.Duration(segment.EndMillis-startMillis) * time.Millisecond}
		startMillis = segment.EndMillis
	}
	rendition.PeakBitrate, rendition.AverageBitrate = hls.ComputeBitrates(sizes)
}

func (r *remuxer) fillObject(index int, object []byte) error {
	if index < firstIntervalObject {
		copy(object, r.initSegments)
		return nil
	}
	for _, t := range r.tracks {
		runIndex, found := slices.BinarySearchFunc(t.runs, int32(index-firstIntervalObject), func(candidate run, interval int32) int {
			return cmp.Compare(candidate.interval, interval)
		})
		if !found {
			continue
		}
		if err := r.fillSegment(&t, runIndex, object[t.runs[runIndex].offset:]); err != nil {
			return err
		}
	}
	return nil
}

// fillSegment writes a run at the start of segment.
func (r *remuxer) fillSegment(t *trackRuns, runIndex int, segment []byte) error {
	samples := t.getSamples(&t.runs[runIndex])
	position := len(t.appendSegmentHeader(segment[:0], runIndex))
	source := r.source
	if t.Units != nil {
		source = t.Units
	}
	scratch := buffer.Get(maxSpanBytes)
	defer scratch.Release()
	for len(samples) > 0 {
		count, length := measureContiguous(samples)
		if samples[0].Origin == track.Silent {
			copy(segment[position:], t.SilentFrame)
		} else if spanCount, spanBytes := measureSpan(samples, maxSpanGapBytes, maxSpanBytes); spanCount > count {
			if err := track.ReadFull(source, scratch.Bytes()[:spanBytes], samples[0].Offset); err != nil {
				return err
			}
			count, length = spanCount, 0
			for _, sample := range samples[:count] {
				length += copy(segment[position+length:], scratch.Bytes()[sample.Offset-samples[0].Offset:][:sample.Size])
			}
		} else if err := track.ReadFull(source, segment[position:][:length], samples[0].Offset); err != nil {
			return err
		}
		samples, position = samples[count:], position+length
	}
	return nil
}

// measureSpan returns the count of the leading samples that ascend in the source with gaps of at most
// maxGapBytes, and the length of their source range, which only a single sample extends beyond maxBytes.
// A padding sample is a span of its own.
func measureSpan(samples []track.Sample, maxGapBytes int64, maxBytes int) (count, length int) {
	count, length = 1, int(samples[0].Size)
	for ; count < len(samples) && samples[0].Origin == track.Original && samples[count].Origin == track.Original; count++ {
		gapBytes := samples[count].Offset - samples[0].Offset - int64(length)
		extended := length + int(gapBytes) + int(samples[count].Size)
		if gapBytes < 0 || gapBytes > maxGapBytes || extended > maxBytes {
			break
		}
		length = extended
	}
	return count, length
}

// measureContiguous is measureSpan for samples that are adjacent in the source.
func measureContiguous(samples []track.Sample) (count, length int) {
	return measureSpan(samples, 0, math.MaxInt)
}
