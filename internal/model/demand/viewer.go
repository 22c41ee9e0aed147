package demand

import "github.com/sovira/vodstore/internal/format/video"

// EstimateViewerRate returns the objects per second that one viewer of a video reads. A video with
// several renditions has more objects than segments, and a viewer reads two: video and audio.
func EstimateViewerRate(placement *video.Placement) float64 {
	segments := max(placement.SegmentCount, 1)
	return float64(segments*min(max(placement.ObjectCount/segments, 1), 2)) / max(placement.Duration.Seconds(), 1)
}
