package dash

import (
	"fmt"
	"math"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/matroska"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxMeasuredSampleCount bounds the time of measureSegments for one MPD. It allows 38 renditions of 12 h at 60 fps.
const maxMeasuredSampleCount = 100_000_000

// addIndexedSegments adds the index of a SegmentBase, and the segments that its sidx boxes or Cues element list.
func (l *segmentLister) addIndexedSegments() {
	if l.addReference(hls.KindInit, "", l.IndexRange, 0); l.err != nil {
		return
	}
	index := l.references[len(l.references)-1]
	file := l.openRange(hls.Reference{Path: index.Path})
	addSegment := func(subsegment track.Subsegment) bool {
		l.addReference(hls.KindSegment, "", formatRange(subsegment.Offset, subsegment.Length), subsegment.Seconds)
		return l.err == nil
	}
	if matroska.HasSignature(file.Peek(0, 4)) {
		matroska.ListCues(file, index.Offset, float64(l.TimeOffset)/float64(l.Timescale)+l.periodSeconds)(addSegment)
	} else {
		mp4.ListSubsegments(file, index.Offset)(addSegment)
	}
	if file.Err() != nil {
		l.err = fmt.Errorf("the indexRange %s of %q does not start with a complete sidx box or Cues element", l.IndexRange, index.Path)
	}
}

// measureSegments replaces nominal durations, from which segments differ by up to a GOP, by those of the
// samples. It reports false, and changes nothing, unless all segments are fragmented MP4.
func (l *segmentLister) measureSegments() bool {
	if len(l.references) < 2 || l.references[0].Kind != hls.KindInit {
		return false
	}
	segments, measured := mp4.NewSegmentParser(l.openRange(l.references[0])), make([]float64, len(l.references))
	var nominalSeconds, actualSeconds, driftSeconds float64
	for index, reference := range l.references {
		if reference.Kind != hls.KindSegment {
			continue
		}
		t := segments.ReadSegment(l.openRange(reference))
		if l.sampleCount += segments.CountDeclaredSamples(); l.sampleCount > maxMeasuredSampleCount {
			l.err = fmt.Errorf("the segments declare more than %d samples", maxMeasuredSampleCount)
		}
		if t == nil || l.err != nil {
			return false
		}
		seconds := t.ToSeconds(t.SumDurations())
		driftSeconds = max(driftSeconds, math.Abs(actualSeconds-nominalSeconds))
		measured[index], nominalSeconds, actualSeconds = seconds, nominalSeconds+reference.Seconds, actualSeconds+seconds
	}
	for index, seconds := range measured {
		l.references[index].Seconds = seconds
	}
	// DASH allows a segment's start to be off by half the nominal duration.
	if driftSeconds = max(driftSeconds, min(actualSeconds, l.periodSeconds)-nominalSeconds); l.Duration > 0 && driftSeconds > float64(l.Duration)/float64(l.Timescale)/2 {
		l.driftSeconds = driftSeconds
	}
	return true
}

// checkNominalSegments accepts fewer segments than the nominal duration implies if they last as long as the period.
func (l *segmentLister) checkNominalSegments() {
	if l.err != nil || l.openRange == nil {
		return
	}
	isMeasured, seconds := l.measureSegments(), 0.0
	for _, reference := range l.references {
		seconds += reference.Seconds
	}
	if l.absentURI != "" && (!isMeasured || seconds < l.periodSeconds-roundingSeconds) {
		l.addReference(hls.KindSegment, l.absentURI, "", 0)
	}
}
