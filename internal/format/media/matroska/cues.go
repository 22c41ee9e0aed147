package matroska

import (
	"iter"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// ListCues yields the runs of clusters that the Cues element at offset indexes. The last ends at
// endSeconds unless the file has a duration. An error stays in file.
func ListCues(file *track.Reader, offset int64, endSeconds float64) iter.Seq[track.Subsegment] {
	return func(yield func(track.Subsegment) bool) {
		p := &parser{Reader: file, tickSeconds: 1e-3}
		segmentOffset, durationTicks := p.readSegmentInfo()
		if durationTicks > 0 {
			endSeconds = durationTicks * p.tickSeconds
		}
		var startOffset int64
		var startSeconds float64
		endRun := func(offset int64, seconds float64) bool {
			run := track.Subsegment{Offset: startOffset, Length: offset - startOffset, Seconds: max(seconds-startSeconds, p.tickSeconds)}
			startOffset, startSeconds = offset, seconds
			return run.Offset == 0 || yield(run)
		}
		cues, _ := p.readElement(offset)
		for point := range p.listChildren(cues) {
			if point.id != idCuePoint {
				continue
			}
			position := p.findElement(point, idCueTrackPositions, idCueClusterPosition)
			// Several cue points may name one cluster.
			if clusterOffset := segmentOffset + p.readUint(position, 0, 1<<48); position.id != 0 && clusterOffset > startOffset &&
				!endRun(clusterOffset, float64(p.readUint(p.findElement(point, idCueTime), 0, 1<<53))*p.tickSeconds) {
				return
			}
		}
		endOffset := p.Size()
		if offset > startOffset {
			endOffset = offset
		}
		if cues.id != idCues || startOffset == 0 || startOffset >= endOffset {
			p.Fail(track.NewInvalidError("the element at offset %d indexes no clusters of the file", offset))
		} else if p.Err() == nil {
			endRun(endOffset, endSeconds)
		}
	}
}

// readSegmentInfo sets tickSeconds, and returns the offset from which cluster positions count.
func (p *parser) readSegmentInfo() (segmentOffset int64, durationTicks float64) {
	for current := range p.listChildren(element{end: p.Size()}) {
		switch current.id {
		case idSegment:
			segmentOffset = current.offset
		case idTimestampScale:
			p.readTimestampScale(current)
		case idDuration:
			durationTicks = p.readFloat(current, 0)
		case idCluster:
			return segmentOffset, durationTicks
		}
	}
	return segmentOffset, durationTicks
}
