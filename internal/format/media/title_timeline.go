package media

import (
	"bytes"
	"cmp"
	"math"

	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/subtitle"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// startsBefore ignores a difference within maxDecodeLeadSeconds, so that an ordinary edit leaves the bytes of other parts unchanged.
func (p *parsedMovie) startsBefore(seconds float64) bool {
	return p.startSeconds < seconds-maxDecodeLeadSeconds
}

// isShiftedFrom reports whether p has the interval of other at later timestamps, as a transcoded file
// and its source may. Their durations then agree better than their ends.
func (p *parsedMovie) isShiftedFrom(other *parsedMovie) bool {
	endDifference := p.endSeconds - other.endSeconds
	durationDifference := math.Abs(endDifference - (p.startSeconds - other.startSeconds))
	switch hasVideo := p.served[0].Kind == track.Video; {
	case !other.startsBefore(p.startSeconds) || durationDifference >= math.Abs(endDifference):
		return false
	case hasVideo && other.served[0].Kind == track.Video:
		return true
	case p.startSeconds > 0: // The delay of only video or only audio synchronizes it.
		return hasVideo && len(p.served) > 1
	}
	return durationDifference <= 2*toleratedDelaySeconds // p includes the lead-in that other has before its time 0.
}

// copySource is the video part from which an audio part was copied. The copy's timestamps are delaySeconds later.
type copySource struct {
	file         *hlspackage.File
	delaySeconds float64
}

// findCopySources sets copySource in each of parts that has one. It precedes every addPart, which changes the tracks.
func (b *titleBuilder) findCopySources(parts []*hlspackage.File) {
	for _, part := range b.moviesByPart {
		audio := part.served[0]
		startSeconds := audio.ToSeconds(audio.StartTime)
		// Matroska has no negative timestamps, so a copy of trimmed audio starts at 0.
		if len(part.served) > 1 || audio.Kind != track.Audio || math.Abs(startSeconds) > maxDecodeLeadSeconds {
			continue
		}
		for _, file := range parts {
			if seconds, found := part.findCopyStart(b.moviesByPart[file]); found {
				part.copySource = copySource{file, startSeconds - seconds}
				break
			}
		}
	}
}

// findCopyStart returns the time in the lead-in of videoPart from which one of its audio tracks has the frames of p.
// videoPart may be nil.
func (p *parsedMovie) findCopyStart(videoPart *parsedMovie) (seconds float64, found bool) {
	const probeCount, probeBytes = 16, 256
	if videoPart == nil || videoPart.served[0].Kind != track.Video {
		return 0, false
	}
	copied := p.served[0].Samples
	for _, original := range videoPart.served[1:] {
		skippedCount := len(original.Samples) - len(copied)
		isCopy := skippedCount >= 0 && original.ToSeconds(original.StartTime) < -maxDecodeLeadSeconds
		for probe := 0; isCopy && probe < probeCount; probe++ {
			index := probe * len(copied) / probeCount
			x, y := copied[index], original.Samples[skippedCount+index]
			length := int(min(x.Size, probeBytes))
			isCopy = x.Size == y.Size && bytes.Equal(p.reader.Peek(x.Offset, length), videoPart.reader.Peek(y.Offset, length))
		}
		if isCopy {
			skipped := track.Track{Samples: original.Samples[:skippedCount]}
			seconds = original.ToSeconds(original.StartTime + skipped.SumDurations())
			return seconds, seconds < -maxDecodeLeadSeconds
		}
	}
	return 0, false
}

// findTimelineStart returns the start of the last shifted part that starts no later than part, or -Inf.
func (b *titleBuilder) findTimelineStart(part *parsedMovie) float64 {
	seconds := math.Inf(-1)
	for _, shifted := range b.moviesByPart {
		for _, other := range b.moviesByPart {
			// Any timeline may have a part that starts at 0, so such a start is no evidence about other parts.
			if (shifted == part || shifted.startSeconds > 0 && !part.startsBefore(shifted.startSeconds)) && shifted.isShiftedFrom(other) {
				seconds = max(seconds, shifted.startSeconds)
			}
		}
	}
	return seconds
}

// findOrigin returns the earliest start among the parts that share the timeline of part.
func (b *titleBuilder) findOrigin(part *parsedMovie) float64 {
	seconds, timelineStart := part.startSeconds, b.findTimelineStart(part)
	for _, other := range b.moviesByPart {
		hasSameTimeline := !other.startsBefore(timelineStart) && (part.startSeconds < 0 || math.Abs(other.endSeconds-part.endSeconds) <= toleratedEarlyEndSeconds)
		if hasSameTimeline && other.startsBefore(part.startSeconds) {
			seconds = min(seconds, other.startSeconds)
		}
	}
	return seconds
}

// findPartOrigin returns the time of a media or subtitle file that becomes 0.
func (b *titleBuilder) findPartOrigin(file *hlspackage.File) float64 {
	part := cmp.Or(b.moviesByPart[file], &parsedMovie{startSeconds: -maxDecodeLeadSeconds})
	if b.legacyParts[file] {
		return part.startSeconds
	}
	if b.moviesByPart[part.copySource.file] != nil {
		return b.findPartOrigin(part.copySource.file) + part.copySource.delaySeconds
	}
	return b.findOrigin(part)
}

// delayCues moves the cues of a subtitle file by the lead-in that the media parts play before their time 0.
func (b *titleBuilder) delayCues(file *hlspackage.File, content []byte) []byte {
	originSeconds := b.findPartOrigin(file)
	if originSeconds == -maxDecodeLeadSeconds {
		return content
	}
	return subtitle.ShiftFile(content, originSeconds)
}
