package playback

import (
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

// startPeriod covers a player's first requests. A stream's expiry gives its age only to the second.
const startPeriod = 2 * time.Second

// climbPeriod covers a player's first segments, also if a cache serves the very first.
const climbPeriod = 10 * time.Second

// describeSequence returns the objects that the stream is likely to request from index on.
func (s *streamRequest) describeSequence(index int) fetch.Sequence {
	if s.timing.IsExcess || s.resource.Kind == hls.KindOther {
		return fetch.Sequence{}
	}
	sequence := fetch.Sequence{ReaderID: uint32(s.streamID) | 1, End: s.version.Layout.Manifest.GetRunEnd(index)}
	if s.isPaired && !s.server.Cache.CanHold(int(s.object.Length)) {
		sequence.UseCount = 2 // The storage nodes hold the object for its other rendition.
	}
	if s.version.Layout.Manifest.Package != nil {
		s.adaptToPackage(&sequence, index)
	}
	if s.timing.IsFrequentSeek {
		sequence.End = index + 1
	}
	sequence.MaxLength = s.server.admission.LimitWindowLength(sequence.MaxLength)
	return sequence
}

// adaptToPackage corrects the sequence of a request for a package, whose player chooses among renditions.
func (s *streamRequest) adaptToPackage(sequence *fetch.Sequence, index int) {
	isStarting := s.arrivedAt.Sub(s.startedAt) < startPeriod
	isSegment := s.resource.Kind == hls.KindSegment
	if !isSegment && !isStarting {
		// After a switch the player requests the playlist and the init segment, which share this object,
		// and continues elsewhere. A compact manifest usually holds both, and then nothing is read.
		sequence.End, sequence.UseCount = index+1, 2
	}
	sequence.IsTentative = isStarting && (!isSegment || s.timing.IsUrgent) && isLadderRung(s.version.Layout.Manifest, index)
	if isSegment {
		sequence.Switches, sequence.MaxLength = s.forecastSwitches(sequence.ReaderID, index), s.timing.signal.MaxWindowLength
	}
}

// forecastSwitches records the request for the segment at index. It returns zero unless that has alternatives.
func (s *streamRequest) forecastSwitches(readerID uint32, index int) (forecast selection.SwitchForecast) {
	runs := s.version.Layout.Manifest.ListSegmentRuns()
	runIndex := slices.IndexFunc(runs, func(run video.Run) bool { return !run.IsAuxiliary && run.Segments.Contains(index) })
	if runIndex < 0 {
		return forecast
	}
	class := model.ClassifyRun(runs, runIndex)
	if class.Count == 1 {
		return forecast
	}
	return s.server.switches.RecordRequest(selection.RungRequest{
		ReaderID: readerID, Class: class, Position: index - int(runs[runIndex].Segments.First), IsStarting: s.arrivedAt.Sub(s.startedAt) < climbPeriod,
	})
}

// isLadderRung reports whether the object at index belongs to one of several variants, and not to audio or subtitles.
func isLadderRung(stored *manifest.Manifest, index int) bool {
	return strings.Count(stored.Package.Multivariant, "#EXT-X-STREAM-INF") > 1 && !isAuxiliarySegment(stored, index)
}

// isAuxiliarySegment reports whether the object at index is a segment of a package's audio or subtitles.
func isAuxiliarySegment(stored *manifest.Manifest, index int) bool {
	return slices.ContainsFunc(stored.ListSegmentRuns(), func(run video.Run) bool { return run.IsAuxiliary && run.Segments.Contains(index) })
}
