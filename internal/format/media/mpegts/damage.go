package mpegts

import (
	"math"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxFrozenSeconds bounds the pictures that are dropped although they are complete.
const maxFrozenSeconds = 5

// pictureDamage records which pictures lost packets have made undecodable.
type pictureDamage struct {
	// pending are the losses in pictures that are not complete yet.
	pending []loss
	// isIncomplete has the index of each sample that lacks bytes (true) or that follows lost pictures (false).
	isIncomplete map[int]bool
}

// loss applies to the picture that contains payloadOffset.
type loss struct {
	payloadOffset int64
	isIncomplete  bool
}

// addLoss records a loss at payloadOffset, which has truncated the picture before it, or removed references of the one after it.
func (d *pictureDamage) addLoss(payloadOffset int64, isTruncated, lacksReference bool) {
	if isTruncated {
		d.pending = append(d.pending, loss{payloadOffset - 1, true})
	}
	if lacksReference { // The zeros before a picture's start code count for the previous picture.
		d.pending = append(d.pending, loss{payloadOffset + int64(len(track.StartCode)), false})
	}
}

// assignLosses is called for each sample in order, with the payload offset of its end.
func (d *pictureDamage) assignLosses(sampleIndex int, end int64) {
	for ; len(d.pending) > 0 && d.pending[0].payloadOffset < end; d.pending = d.pending[1:] {
		if d.isIncomplete == nil {
			d.isIncomplete = map[int]bool{}
		}
		d.isIncomplete[sampleIndex] = d.isIncomplete[sampleIndex] || d.pending[0].isIncomplete
	}
}

// removeUndecodablePictures drops the samples from each loss up to the next intact keyframe, because Chromium stops at a
// decoding error. Other players conceal one, so it drops only the incomplete samples if the picture would be frozen for
// long. It keeps all and returns false if most are incomplete, where the counters are probably wrong.
func (c *sampleCollector) removeUndecodablePictures() (isRepaired bool) {
	t := c.stream.Track
	if len(c.damage.isIncomplete) == 0 {
		return true
	} else if c.stream.continuity.hasWrongCounters() {
		return false
	}
	isDropped := c.damage.findUndecodable(t.Samples)
	// After a recovery point of H.264, pictures still name those of the previous GOP, and Chromium fails if they are missing.
	if t.Signals.HasOpenGOP && c.stream.getSyntax() == track.H264 || isMostlyTrue(isDropped) {
		for index := range isDropped {
			isDropped[index] = c.damage.isIncomplete[index]
		}
	}
	if isMostlyTrue(isDropped) {
		return false
	}
	var droppedTicks int64
	kept := t.Samples[:0]
	for index, sample := range t.Samples {
		switch {
		case isDropped[index]:
			droppedTicks += int64(sample.Duration)
			continue
		case len(kept) == 0:
			t.StartTime += droppedTicks
		default:
			previous := &kept[len(kept)-1]
			previous.Duration = uint32(min(int64(previous.Duration)+droppedTicks, math.MaxUint32))
		}
		kept, droppedTicks = append(kept, sample), 0
	}
	t.Samples = kept
	return true
}

func isMostlyTrue(flags []bool) bool {
	trueCount := 0
	for _, flag := range flags {
		trueCount += int(track.ConvertFlag(flag))
	}
	return 2*trueCount > len(flags)
}

// findUndecodable marks each incomplete sample, and those from a loss to the next intact keyframe if they last at most maxFrozenSeconds.
func (d *pictureDamage) findUndecodable(samples []track.Sample) (isDropped []bool) {
	isDropped = make([]bool, len(samples))
	firstBrokenIndex, brokenTime, decodeTime, resumeTime := -1, int64(0), int64(0), int64(math.MinInt64)
	dropBroken := func(end int) (isShort bool) {
		isShort = firstBrokenIndex >= 0 && decodeTime-brokenTime <= maxFrozenSeconds*timescale
		for index := firstBrokenIndex; isShort && index < end; index++ {
			isDropped[index] = true
		}
		firstBrokenIndex = -1
		return isShort
	}
	for index, sample := range samples {
		presentationTime := decodeTime + int64(sample.CompositionOffset)
		isIncomplete, hasLoss := d.isIncomplete[index]
		if hasLoss && firstBrokenIndex < 0 {
			firstBrokenIndex, brokenTime = index, decodeTime
		}
		if sample.IsSync && !isIncomplete && dropBroken(index) {
			resumeTime = presentationTime
		}
		// In an open GOP, the pictures that are shown before the keyframe refer to the previous GOP.
		isDropped[index] = isIncomplete || presentationTime < resumeTime
		decodeTime += int64(sample.Duration)
	}
	dropBroken(len(samples))
	return isDropped
}
