package optimizer

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// MaxPerZone is the most servers of a video that one zone can hold if the video is to survive its loss.
	MaxPerZone = video.ParityFragments
	// maxZoneOverload bounds the share of fragments that an even spread gives a zone, relative to its
	// share of the servers. Without it, a new zone of one server would get a fragment of every video.
	maxZoneOverload = 2
)

// ZoneSizes counts servers by zone. Each server of the empty zone is a failure domain of its own.
type ZoneSizes map[string]int

// GetLimit returns the most fragments of one video in one zone, when they are spread as evenly as
// the zones' sizes allow. isUniform means that every zone is large enough to hold one fewer.
func (sizes ZoneSizes) GetLimit() (limit int, isUniform bool) {
	serverCount := sizes.CountPlaceable(math.MaxInt)
	for limit = 1; ; limit++ {
		total, isUniform := 0, true
		for zone, size := range sizes {
			capacity := size * min(serverCount, maxZoneOverload*video.TotalFragments) // in 1/serverCount fragments
			if zone != "" {
				capacity, isUniform = min(capacity, limit*serverCount), isUniform && capacity >= (limit-1)*serverCount
			}
			total += capacity
		}
		// Zone tolerance outranks an even load.
		if total >= video.TotalFragments*serverCount || limit >= MaxPerZone && sizes.CountPlaceable(limit) >= min(video.TotalFragments, serverCount) {
			return limit, isUniform
		}
	}
}

// CountPlaceable returns how many fragments of one video fit with at most limit in each zone.
func (sizes ZoneSizes) CountPlaceable(limit int) (count int) {
	for zone, size := range sizes {
		if zone != "" {
			size = min(size, limit)
		}
		count += size
	}
	return count
}
