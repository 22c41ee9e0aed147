package demand

import "github.com/sovira/vodstore/internal/format/video"

// EstimateViewerRate returns the objects per second that one viewer of a video reads. A video with
// several renditions has more objects than segments, and a viewer reads two: video and audio.
func EstimateViewerRate(placement *video.Placement) float64 {
	return float64(countViewerObjects(placement)) / max(placement.Duration.Seconds(), 1)
}

// EstimateObjectBytes returns the mean size of the objects that one viewer of a video reads.
func EstimateObjectBytes(placement *video.Placement) float64 {
	// A record does not tell renditions from audio and subtitles. Most bytes are in the few highest renditions.
	const maxRenditionCount = 3
	renditionCount := min(max(countRuns(placement)-1, 1), maxRenditionCount)
	return float64(video.DataFragments*placement.FragmentBytes) / float64(renditionCount*countViewerObjects(placement))
}

func countRuns(placement *video.Placement) int {
	return max(placement.ObjectCount/max(placement.SegmentCount, 1), 1)
}

func countViewerObjects(placement *video.Placement) int {
	return max(placement.SegmentCount, 1) * min(countRuns(placement), 2)
}
