package scenario

import (
	"cmp"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// RunWindow is the name of the window that covers the whole measurement.
const RunWindow = "run"

// CountSegments returns the number of segments in length.
func CountSegments(length time.Duration) int { return int(length / video.SegmentDuration) }

// ConvertToService returns the queueing model with the parameters of injection.
func ConvertToService(injection api.Injection) model.Service {
	return model.Service{
		Channels: injection.Channels, Shift: injection.ShiftMS / 1000, ExpMean: injection.ExpMeanMS / 1000,
		HiccupProbability: injection.HiccupProbability, Hiccup: injection.HiccupMS / 1000,
	}
}

// ListInjections returns the service time of every storage node.
func (s *Scenario) ListInjections() []api.Injection {
	var injections []api.Injection
	for _, group := range s.Fleet {
		for index := range group.Servers {
			fraction := float64(index) / float64(max(1, group.Servers-1))
			meanMS := 1000 * (group.Fastest.Seconds() + fraction*(group.Slowest-group.Fastest).Seconds())
			injections = append(injections, api.Injection{
				Channels: group.Channels, ShiftMS: meanMS * group.ShiftFraction, ExpMeanMS: meanMS * (1 - group.ShiftFraction),
				HiccupProbability: group.HiccupProbability, HiccupMS: 1000 * group.Hiccup.Seconds(),
			})
		}
	}
	return injections
}

// ComputeRoofline returns the segments per second that the fleet can serve without a cache.
func (s *Scenario) ComputeRoofline() float64 {
	readRate := 0.0
	for _, injection := range s.ListInjections() {
		readRate += ConvertToService(injection).Rate()
	}
	return readRate / video.DataFragments
}

// CountViewers returns the number of paced viewers that demand the given share of the load.
func (s *Scenario) CountViewers(share float64) float64 {
	return share * s.Load * s.ComputeRoofline() * video.SegmentSeconds
}

// CountCatalogBytes returns the size of all videos, premieres included.
func (s *Scenario) CountCatalogBytes() int64 {
	segmentCount := 0
	for _, group := range s.Catalog.Groups {
		segmentCount += group.Videos * CountSegments(group.Length)
	}
	for _, premiere := range s.Premieres {
		segmentCount += CountSegments(premiere.Length)
	}
	return int64(segmentCount) * int64(s.Catalog.SegmentBytes)
}

// ListWindows returns every window of the report with its effective limits: the whole run, then
// one for each premiere's audience, each fault and each declared window.
func (s *Scenario) ListWindows() []Window {
	// A minimum applies to the window that states it, and is not inherited.
	inherited := s.Limits
	inherited.MinEfficiency, inherited.MinSpareUse = 0, 0
	windows := []Window{{Name: RunWindow, Duration: s.Duration, Limits: &s.Limits}}
	for _, premiere := range s.Premieres {
		windows = append(windows, Window{premiere.Name, premiere.At, s.Duration - premiere.At, cmp.Or(premiere.Limits, &inherited)})
	}
	for _, fault := range s.Faults {
		windows = append(windows, Window{fault.Name, fault.At, fault.Duration, cmp.Or(fault.Limits, &inherited)})
	}
	for _, window := range s.Windows {
		windows = append(windows, Window{window.Name, window.At, window.Duration, cmp.Or(window.Limits, &inherited)})
	}
	return windows
}
