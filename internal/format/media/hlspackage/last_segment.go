package hlspackage

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// minUntrimmedSeconds is the margin by which the last segment of a playlist must exceed the trim of its edit list.
	minUntrimmedSeconds = 0.05
	// maxMergedBytes limits the copies of segments in one package.
	maxMergedBytes = 256 << 20
)

// warnAboutTrimmedKeyframe is for video whose edit list starts within a GOP, as after `ffmpeg -ss … -c copy`.
// Chromium drops that GOP, and hls.js, which ignores edit lists, may wait for it or for the end.
func (v *validator) warnAboutTrimmedKeyframe(l *ladder, r *dash.Representation) {
	const toleratedSeconds = 0.25
	if r.References[0].Kind != hls.KindInit {
		return
	}
	parser := mp4.NewSegmentParser(v.OpenRange(r.References[0]))
	trimSeconds := parser.ReadTrimSeconds()
	if trimSeconds <= toleratedSeconds {
		return
	}
	if t := parser.ReadSegment(v.OpenRange(r.References[slices.IndexFunc(r.References, isSegment)])); t != nil {
		if seconds := trimSeconds - t.ToSeconds(t.StartTime+int64(t.Samples[0].CompositionOffset)); seconds > toleratedSeconds {
			l.warnings = append(l.warnings, fmt.Sprintf("the edit list of representation %.40q starts %.1f s after its first keyframe, so Chromium skips to the next one and hls.js may stall; package the source with: %s",
				r.ID, seconds, track.PackageCommand))
		}
	}
}

// mergeLastSegments replaces the last segments of references by one file that lasts longer than the start that their
// edit list trims. Browsers apply the edit list and hls.js does not, so it never finds a shorter one in the buffer.
func (v *validator) mergeLastSegments(l *ladder, references []hls.Reference, rendition int) []hls.Reference {
	if references[0].Kind != hls.KindInit {
		return references
	}
	trimSeconds := mp4.NewSegmentParser(v.OpenRange(references[0])).ReadTrimSeconds()
	first, merged := len(references), hls.Reference{Path: fmt.Sprintf("_hls%d.m4s", len(l.renditions)), Kind: hls.KindSegment}
	var sections concatenatedReader
	var size int64
	for ; trimSeconds > 0 && merged.Seconds < trimSeconds+minUntrimmedSeconds && isSegment(references[first-1]); first-- {
		reference := references[first-1]
		file := v.filesByPath[reference.Path]
		section := io.NewSectionReader(v.source, file.Offset+reference.Offset, cmp.Or(reference.Length, file.Size))
		sections, size, merged.Seconds = append(sections, section), size+section.Size(), merged.Seconds+reference.Seconds
	}
	if len(sections) < 2 || l.mergedBytes+size > maxMergedBytes {
		return references
	}
	slices.Reverse(sections)
	startSeconds := sumSeconds(references[:first])
	l.mergedBytes, l.files = l.mergedBytes+size, append(l.files, &File{
		Path: merged.Path, Size: size, Generated: sections, Kind: hls.KindSegment, Rendition: rendition, isReferenced: true,
		Ranges: []Range{{Length: size, Kind: hls.KindSegment, StartMillis: uint32(math.Round(1000 * startSeconds)), DurationMillis: uint32(math.Round(1000 * merged.Seconds))}},
	})
	return append(slices.Clone(references[:first]), merged)
}

// concatenatedReader reads its sections as one file.
type concatenatedReader []*io.SectionReader

func (r concatenatedReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for _, section := range r {
		if length := min(int64(len(buffer)-count), section.Size()-offset); length > 0 {
			if err := track.ReadFull(section, buffer[count:][:length], offset); err != nil {
				return count, err
			}
			count += int(length)
		}
		offset = max(offset-section.Size(), 0)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}
