package media

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// remuxer lays a movie out as fragmented MP4. Object 0 holds the init segments; object 1+i holds
// interval i, with one moof and mdat for each track.
type remuxer struct {
	source       io.ReaderAt
	tracks       []trackRuns
	initSegments []byte
}

const firstIntervalObject = 1

// layOutMovie plans the reversible remux.
func layOutMovie(source io.ReaderAt, size int64, format manifest.Format, demux func(*track.Reader) (*track.Movie, error)) (layout, error) {
	reader := track.NewReader(source, size)
	movie, err := demux(reader)
	if err != nil {
		return layout{}, err
	}
	served, err := selectTracks(movie)
	if err != nil {
		return layout{}, err
	}
	if err := checkSamples(served, size); err != nil {
		return layout{}, err
	}
	skipLeadIn(movie, served)
	if err := normalizeTimes(served); err != nil {
		return layout{}, err
	}
	alignStartTimes(movie, served)
	r := &remuxer{source: source}
	if r.tracks, err = cutIntervals(served); err != nil {
		return layout{}, err
	}
	result := layout{template: manifest.Manifest{Format: format}, objectSizes: []uint32{0}, fillObject: r.fillObject, visitExtents: r.visitExtents}
	for i := range r.tracks {
		rendition := r.addRendition(&r.tracks[i], &result.objectSizes)
		if rendition.IsAudioOnly {
			rendition.Name = chooseRenditionName(r.tracks[i].Track, result.template.Renditions)
		}
		result.template.Renditions = append(result.template.Renditions, rendition)
	}
	result.objectSizes[0] = uint32(len(r.initSegments))

	if video := &r.tracks[0]; video.Kind == track.Video {
		var longest int64
		for _, current := range video.runs {
			longest = max(longest, current.duration)
			result.template.HasDependentSegments = result.template.HasDependentSegments || !video.Samples[current.firstSample].IsSync
		}
		movie.WarnAboutSegments(video.Track, video.ToSeconds(longest), result.template.HasDependentSegments)
		result.inspectSamples = func(template *manifest.Manifest) error {
			if hasOpenGOP(reader, video.Track) {
				movie.WarnAboutOpenGOP(video.Track)
				template.HasDependentSegments, template.Warnings = true, movie.Warnings
			}
			return reader.Err()
		}
	}
	result.template.Warnings = movie.Warnings
	return result, reader.Err()
}

// addRendition appends the track's init segment and segments to their objects.
func (r *remuxer) addRendition(t *trackRuns, objectSizes *[]uint32) manifest.Rendition {
	initSegment := mp4.BuildInitSegment(t.Track)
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
		header = mp4.AppendFragmentHeader(header[:0], i+1, current.decodeTime, t.getSamples(current))
		current.offset, current.headerBytes = (*objectSizes)[object], uint32(len(header))
		length := current.headerBytes + current.dataBytes
		(*objectSizes)[object] += length
		seconds := t.ToSeconds(current.decodeTime + current.duration - t.StartTime + t.RemovedLead)
		rendition.Segments[i] = manifest.Segment{Object: uint32(object), Offset: current.offset, Length: length, EndMillis: max(1, uint32(math.Round(1000*seconds)))}
	}
	if t.Kind == track.Video {
		rendition.FrameRateMilli = int(math.Round(1000 * t.findMaxFrameRate()))
	}
	setBitrates(&rendition)
	return rendition
}

// chooseRenditionName returns a name that no rendition in existing has.
func chooseRenditionName(t *track.Track, existing []manifest.Rendition) string {
	name := cmp.Or(t.Name, t.Language, "Audio")
	for slices.ContainsFunc(existing, func(other manifest.Rendition) bool { return other.Name == name }) {
		name = fmt.Sprintf("%s (track %d)", name, t.Number)
	}
	return name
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
		current := &t.runs[runIndex]
		samples := t.getSamples(current)
		position := len(mp4.AppendFragmentHeader(object[:current.offset], runIndex+1, current.decodeTime, samples))
		for len(samples) > 0 {
			count, length := measureContiguous(samples)
			if samples[0].Offset == track.SilenceOffset {
				copy(object[position:], t.SilentFrame)
			} else if err := track.ReadFull(r.source, object[position:][:length], samples[0].Offset); err != nil {
				return err
			}
			samples, position = samples[count:], position+length
		}
	}
	return nil
}

// measureContiguous returns the count and the total size of the leading samples that are adjacent in the source.
func measureContiguous(samples []track.Sample) (count, length int) {
	for count < len(samples) && samples[count].Offset == samples[0].Offset+int64(length) {
		length += int(samples[count].Size)
		count++
	}
	return count, length
}

// visitExtents merges the extents of the tracks by source offset.
func (r *remuxer) visitExtents(visit func(extent) error) error {
	var cursors []extentCursor
	for i := range r.tracks {
		if cursor := (extentCursor{trackRuns: r.tracks[i]}); cursor.advance() {
			cursors = append(cursors, cursor)
		}
	}
	for len(cursors) > 0 {
		lowest := 0
		for i := range cursors {
			if cursors[i].sourceOffset < cursors[lowest].sourceOffset {
				lowest = i
			}
		}
		if err := visit(cursors[lowest].extent); err != nil {
			return err
		}
		if !cursors[lowest].advance() {
			cursors = slices.Delete(cursors, lowest, lowest+1)
		}
	}
	return nil
}

// extentCursor is the current extent of a track. samples and then runs follow it.
type extentCursor struct {
	extent
	trackRuns
	samples []track.Sample
}

func (c *extentCursor) advance() (hasExtent bool) {
	if len(c.samples) == 0 {
		if len(c.runs) == 0 {
			return false
		}
		c.Slice = manifest.Slice{Object: firstIntervalObject + int(c.runs[0].interval), Offset: int(c.runs[0].offset + c.runs[0].headerBytes)}
		c.samples, c.runs = c.getSamples(&c.runs[0]), c.runs[1:]
	}
	count, length := measureContiguous(c.samples)
	c.sourceOffset, c.Offset, c.Length = c.samples[0].Offset, c.Offset+c.Length, length
	c.samples = c.samples[count:]
	return true
}
