package media

import (
	"iter"
	"math"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// A browser plays only where every track has samples, and plays audio frames back to back whatever
// their timestamps. Differences up to these limits need no padding (journal/track-padding.md).
const (
	// Shaka Player starts all tracks together, so their delay becomes an error of synchronization.
	toleratedDelaySeconds = 0.125
	maxDecodeLeadSeconds  = 0.1
	// toleratedUncoveredSeconds applies to the start of video, and to the end of audio.
	toleratedUncoveredSeconds = 0.25
	// toleratedVideoDelaySeconds applies instead to the start of video if padder.isLegacy.
	toleratedVideoDelaySeconds = 1.5
	// A return to the last keyframe is visible, so video may end this early.
	toleratedEarlyEndSeconds = 3
	toleratedGapSeconds      = 0.08
	toleratedOverlapSeconds  = 0.1
	// minPaddingBudgetBytes is the padding that any file may get. A larger file may get its own size.
	minPaddingBudgetBytes = 64 << 20
)

// padder makes each track cover the whole timeline, which starts at 0.
type padder struct {
	movie      *track.Movie
	source     *track.Reader
	endSeconds float64
	isLegacy   bool
	// The budget that is left for padding.
	remainingSamples, remainingBytes int64
}

func padTracks(movie *track.Movie, tracks []*track.Track, source *track.Reader, isLegacy bool) {
	p := padder{movie: movie, source: source, isLegacy: isLegacy, remainingSamples: track.MaxSampleCount, remainingBytes: max(source.Size(), minPaddingBudgetBytes)}
	for _, t := range tracks {
		p.endSeconds = max(p.endSeconds, t.ToSeconds(t.StartTime+t.SumDurations()))
		p.remainingSamples -= int64(len(t.Samples))
	}
	for _, t := range tracks {
		if t.Kind == track.Video {
			p.padVideo(t)
		} else {
			p.padAudio(t)
		}
	}
}

// reserve reports whether the budget allows count samples like filler.
func (p *padder) reserve(filler track.Sample, count int64) bool {
	const copyCount = 3 // the padding, and the sample list before and after it grows
	if filler.Size == 0 || count > p.remainingSamples || count*int64(filler.Size) > p.remainingBytes || !p.source.ReserveSampleMemory(copyCount*count) {
		return false
	}
	p.remainingSamples, p.remainingBytes = p.remainingSamples-count, p.remainingBytes-count*int64(filler.Size)
	return true
}

// repeatSample returns copies of filler that last ticks together and about fillerTicks each, or nil beyond the budget.
func (p *padder) repeatSample(filler track.Sample, fillerTicks float64, ticks int64) []track.Sample {
	count := max(int64(math.Round(float64(ticks)/max(fillerTicks, 1))), 1)
	if !p.reserve(filler, count) {
		return nil
	}
	return spreadDuration(slices.Repeat([]track.Sample{filler}, int(count)), ticks)
}

// spreadDuration divides ticks evenly among samples.
func spreadDuration(samples []track.Sample, ticks int64) []track.Sample {
	step := float64(ticks) / float64(len(samples))
	for i := range samples {
		samples[i].Duration = uint32(math.Round(float64(i+1)*step) - math.Round(float64(i)*step))
	}
	return samples
}

// padEnds extends t to the start with first and to the end with last. It returns the seconds that were and were not filled.
func (p *padder) padEnds(t *track.Track, first, last track.Sample, fillerTicks, maxDelaySeconds, maxEarlySeconds float64) (filled, missing float64) {
	pad := func(filler track.Sample, ticks int64, toleratedSeconds float64) (padding []track.Sample) {
		if t.ToSeconds(ticks) <= toleratedSeconds {
			return nil
		}
		if padding = p.repeatSample(filler, fillerTicks, ticks); padding == nil {
			missing += t.ToSeconds(ticks)
		} else {
			filled += t.ToSeconds(ticks)
		}
		return padding
	}
	leading := pad(first, t.StartTime, maxDelaySeconds)
	trailing := pad(last, p.measureEarlyEnd(t), maxEarlySeconds)
	if leading != nil {
		t.StartTime = 0
	}
	if filled > 0 {
		t.Samples = slices.Concat(leading, t.Samples, trailing)
	}
	return filled, missing
}

// measureEarlyEnd returns the ticks from the end of t to the end of the timeline.
func (p *padder) measureEarlyEnd(t *track.Track) int64 {
	return int64(p.endSeconds*float64(t.Timescale)) - t.StartTime - t.SumDurations()
}

// findRepeatableKeyframe returns the first keyframe in samples whose copies are a valid stream, or an empty
// sample. In H.264 and HEVC, that is an IDR picture.
func (p *padder) findRepeatableKeyframe(t *track.Track, samples iter.Seq2[int, track.Sample]) track.Sample {
	reader := t.OpenSamples(p.source)
	for _, sample := range samples {
		if !sample.IsSync {
			continue
		}
		isOpen := false
		for role := range t.ListLeadingUnits(reader, sample) {
			isOpen = role.IsSlice() && role != track.RoleKeyframeSlice
		}
		if p.source.Fail(reader.Err()); !isOpen || p.isLegacy {
			sample.Origin = track.Repeated
			return sample
		}
	}
	return track.Sample{}
}

// padVideo repeats the first and the last keyframe, once a second: a decoder outputs a picture only after several more.
func (p *padder) padVideo(t *track.Track) {
	var first, last track.Sample
	maxDelaySeconds := toleratedUncoveredSeconds
	if p.isLegacy {
		maxDelaySeconds = toleratedVideoDelaySeconds
	}
	if t.ToSeconds(t.StartTime) > maxDelaySeconds {
		first = p.findRepeatableKeyframe(t, slices.All(t.Samples[:1]))
	}
	if t.ToSeconds(p.measureEarlyEnd(t)) > toleratedEarlyEndSeconds {
		last = p.findRepeatableKeyframe(t, slices.Backward(t.Samples))
	}
	command := track.FormatPadVideoCommand(p.endSeconds)
	switch filled, missing := p.padEnds(t, first, last, float64(t.Timescale), maxDelaySeconds, toleratedEarlyEndSeconds); {
	case missing > 0:
		p.movie.AddWarning("%s has no pictures for %.1f s of the audio, which players skip or stall at; pad it with: %s", t, missing, command)
	case t.ToSeconds(t.StartTime) > 2*toleratedDelaySeconds: // Late sound is less noticeable than early sound.
		p.movie.AddWarning("the audio starts %.3f s before %s, so hls.js skips that interval and Shaka Player loses synchronization; pad it with: %s", t.ToSeconds(t.StartTime), t, command)
	case filled > 0:
		p.movie.AddWarning("%s has no pictures for %.1f s of the audio, where its nearest keyframe is shown", t, filled)
	}
	// A start within the last seconds needs those further pictures too.
	const maxDecoderDelayFrames = 16
	if final := t.Samples[len(t.Samples)-1]; final.Origin == track.Repeated {
		if padding := p.repeatSample(final, float64(final.Duration)/maxDecoderDelayFrames, int64(final.Duration)); padding != nil {
			t.Samples = append(t.Samples[:len(t.Samples)-1], padding...)
		}
	}
}

func (p *padder) padAudio(t *track.Track) {
	frame, frameSeconds := t.BuildSilence()
	if p.isLegacy && (t.Codec == "ac-3" || t.Codec == "ec-3") {
		frame = nil
	}
	t.SilentFrame = frame
	silence, silenceTicks := track.Sample{Size: uint32(len(frame)), IsSync: true, Origin: track.Silent}, frameSeconds*float64(t.Timescale)
	missingInside := p.synchronizeAudio(t, silence, silenceTicks)
	maxEarlySeconds := toleratedUncoveredSeconds
	if p.isLegacy {
		maxEarlySeconds = toleratedEarlyEndSeconds
	}
	if _, missing := p.padEnds(t, silence, silence, silenceTicks, toleratedDelaySeconds, maxEarlySeconds); missing+missingInside > 0 {
		p.movie.AddWarning("%s has no frames for %.1f s, where players may stall or lose synchronization; convert it with: %s", t, missing+missingInside, track.AudioCommand)
	}
}

// synchronizeAudio inserts silence and drops frames wherever the decoded audio would drift from its
// timestamps, which do not change. It returns the seconds of gaps that it could not fill.
func (p *padder) synchronizeAudio(t *track.Track, silence track.Sample, silenceTicks float64) (missingSeconds float64) {
	measureFrame, timescale := p.newFrameMeasure(t, silenceTicks), float64(t.Timescale)
	var edited []track.Sample // replaces t.Samples[:copiedCount]
	copiedCount := 0
	var gapTicks float64 // the next timestamp minus the decoded duration
	for i, sample := range t.Samples[:len(t.Samples)-1] {
		frameTicks := measureFrame(sample)
		if gapTicks < -max(toleratedOverlapSeconds*timescale, frameTicks) {
			edited, copiedCount = append(edited, t.Samples[copiedCount:i]...), i+1
			edited[len(edited)-1].Duration += sample.Duration
			frameTicks = 0
		}
		if gapTicks += float64(sample.Duration) - frameTicks; gapTicks <= max(toleratedGapSeconds*timescale, silenceTicks/2) {
			continue
		}
		count := int64(math.Round(gapTicks / max(silenceTicks, 1)))
		if !p.reserve(silence, count) {
			missingSeconds, gapTicks = missingSeconds+gapTicks/timescale, 0
			continue
		}
		edited, copiedCount = append(edited, t.Samples[copiedCount:i+1]...), i+1
		beforeGap := len(edited) - 1
		edited = append(edited, slices.Repeat([]track.Sample{silence}, int(count))...)
		spreadDuration(edited[beforeGap:], int64(edited[beforeGap].Duration))
		gapTicks -= float64(count) * silenceTicks
	}
	if copiedCount > 0 {
		t.Samples = append(edited, t.Samples[copiedCount:]...)
	}
	return missingSeconds
}

// newFrameMeasure returns a function that returns the decoded duration of a sample of t, in ticks.
func (p *padder) newFrameMeasure(t *track.Track, frameTicks float64) func(track.Sample) float64 {
	isNominal := func(ticks float64) bool { return math.Abs(ticks-frameTicks) <= 0.05*frameTicks }
	switch t.Codec {
	case "fLaC": // frameTicks is the maximum.
		return func(sample track.Sample) float64 { return min(float64(sample.Duration), frameTicks) }
	case "Opus":
		return func(sample track.Sample) float64 {
			if !isNominal(float64(sample.Duration)) {
				frameTicks = float64(opus.PacketDuration2(p.source.Peek(sample.Offset, int(min(sample.Size, 2))))) / 48000 * float64(t.Timescale)
			}
			return frameTicks
		}
	}
	// A configuration that contradicts the usual duration of the frames is not trusted.
	const probeCount = 101
	durations := make([]uint32, probeCount)
	for i := range durations {
		durations[i] = t.Samples[i*len(t.Samples)/probeCount].Duration
	}
	slices.Sort(durations)
	if median := float64(durations[probeCount/2]); !isNominal(median) && !isNominal(float64(t.SumDurations())/float64(len(t.Samples))) {
		return func(sample track.Sample) float64 {
			if ticks := float64(sample.Duration); ticks <= 4*max(median, frameTicks) {
				return ticks
			}
			return median
		}
	}
	return func(track.Sample) float64 { return frameTicks }
}
