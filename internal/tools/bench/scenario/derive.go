package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/bytesize"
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
				BytesPerSecond: float64(s.ScaleBytes(group.BytesPerSecond)), SeekMS: 1000 * group.Seek.Seconds(), InnerRateRatio: group.InnerRateRatio,
				FlashShiftMS: 1000 * group.FlashLatency.Seconds(), FlashBytesPerSecond: float64(s.ScaleBytes(group.FlashBytesPerSecond)),
				HiccupPeriodMS: 1000 * group.HiccupPeriod.Seconds(), OpenOperations: group.OpenOperations, MetadataByteScale: s.MetadataByteScale,
				LimitOperationsPerSecond: group.LimitOperationsPerSecond, LimitBytesPerSecond: float64(s.ScaleBytes(group.LimitBytesPerSecond)), BurstSeconds: group.Burst.Seconds(),
			})
		}
	}
	return injections
}

// HasPhysicalDisks reports whether the disks charge for operations and bytes, and not for fragments.
func (s *Scenario) HasPhysicalDisks() bool { return s.Fleet[0].BytesPerSecond > 0 }

// HasReplicas reports whether the run begins with read replicas.
func (s *Scenario) HasReplicas() bool {
	parsed, _ := policy.Parse(s.Cluster.Policy) // Validate reports the error.
	return s.WaitForReplicas && parsed.Replicas && s.Cluster.ExtraCopyFraction > 0
}

// ComputeDisk returns the model of the group's mean physical disk, with scaled bytes and without seek order.
func (s *Scenario) ComputeDisk(group ServerGroup) model.Disk {
	disk := model.Disk{Positioning: model.Service{Channels: 1, Shift: (group.Fastest + group.Slowest).Seconds() / 2}, SecondsPerByte: 1 / float64(s.ScaleBytes(group.BytesPerSecond))}
	if group.HiccupPeriod == 0 {
		disk.Positioning.HiccupProbability, disk.Positioning.Hiccup = group.HiccupProbability, group.Hiccup.Seconds()
	} else {
		slowdown := 1 + group.HiccupProbability*group.Hiccup.Seconds()/group.HiccupPeriod.Seconds()
		disk.Positioning.Shift, disk.SecondsPerByte = slowdown*disk.Positioning.Shift, slowdown*disk.SecondsPerByte
	}
	return disk
}

// CountDisks returns the number of channels in the fleet.
func (s *Scenario) CountDisks() (diskCount int) {
	for _, group := range s.Fleet {
		diskCount += group.Servers * group.Channels
	}
	return diskCount
}

// ScaleBytes applies ByteScale to a size of the file. A positive size stays positive.
func (s *Scenario) ScaleBytes(size bytesize.Size) int64 {
	return max(min(int64(size), 1), int64(math.Round(float64(size)*s.ByteScale)))
}

// ComputeSegmentBytes returns the scaled size of a segment with the given bitrate.
func (s *Scenario) ComputeSegmentBytes(mbps float64) int {
	return int(s.ScaleBytes(bytesize.Size(math.Round(mbps * 1e6 / 8 * video.SegmentSeconds))))
}

// ComputeMeanSegmentBytes returns the scaled bytes that the mean viewer plays in one segment.
func (s *Scenario) ComputeMeanSegmentBytes() int {
	if len(s.Catalog.Bitrates) == 0 {
		return s.Catalog.SegmentBytes
	}
	mbps := computeMean(s.Catalog.Bitrates, func(bitrate Bitrate) (float64, float64) { return bitrate.Mbps, bitrate.Weight })
	if s.Catalog.Ladder != nil {
		mbps += s.Catalog.Ladder.AudioMbps
	}
	return s.ComputeSegmentBytes(mbps)
}

func computeMean[T any](entries []T, split func(T) (value, weight float64)) float64 {
	var sum, totalWeight float64
	for _, entry := range entries {
		value, weight := split(entry)
		sum, totalWeight = sum+value*weight, totalWeight+weight
	}
	return sum / totalWeight
}

// ComputeSegmentRate returns the segments per second that one node adds to the roofline.
func (s *Scenario) ComputeSegmentRate(injection api.Injection) float64 {
	if s.HasPhysicalDisks() {
		return float64(injection.Channels) * min(injection.BytesPerSecond, cmp.Or(injection.LimitBytesPerSecond, math.Inf(1))) / float64(s.ComputeMeanSegmentBytes())
	}
	return ConvertToService(injection).Rate() / video.DataFragments
}

// ComputeRoofline returns the segments per second that the fleet can serve without a cache: the
// bandwidth limit of physical disks, and otherwise the limit of the read rates.
func (s *Scenario) ComputeRoofline() (segmentRate float64) {
	for _, injection := range s.ListInjections() {
		segmentRate += s.ComputeSegmentRate(injection)
	}
	return segmentRate
}

// ConvertToLoad returns the load of the given number of viewers for each disk.
func (s *Scenario) ConvertToLoad(viewersPerDisk float64) float64 {
	return viewersPerDisk * float64(s.CountDisks()) / video.SegmentSeconds / s.ComputeRoofline()
}

// ComputeMemoryCaps returns the scaled cap of each gateway and of each storage node.
func (s *Scenario) ComputeMemoryCaps() (gatewayBytes, storageBytes int64) {
	c := &s.Cluster
	viewerBytes := s.CountViewers(1) * float64(s.ScaleBytes(c.MemoryPerViewer))
	gatewayBytes = s.ScaleBytes(c.CacheBytes) + int64(c.CacheFraction*float64(s.CountCatalogBytes())+viewerBytes*c.GatewayMemoryShare/float64(c.Gateways))
	return gatewayBytes, s.ScaleBytes(c.StorageCacheBytes) + int64(viewerBytes*(1-c.GatewayMemoryShare)/float64(len(s.ListInjections())))
}

// CountViewers returns the number of paced viewers that demand the given share of the load.
func (s *Scenario) CountViewers(share float64) float64 {
	return share * s.Load * s.ComputeRoofline() * video.SegmentSeconds
}

// CountCatalogBytes returns the expected size of all videos' segments, premieres included.
func (s *Scenario) CountCatalogBytes() int64 {
	seconds := 0.0
	for _, group := range s.Catalog.Groups {
		seconds += float64(group.Videos) * computeMean(group.ListLengths(), func(length Length) (float64, float64) { return length.Length.Seconds(), length.Weight })
	}
	for _, premiere := range s.Premieres {
		seconds += premiere.Length.Seconds()
	}
	segmentBytes := s.ComputeMeanSegmentBytes()
	if s.Catalog.Ladder != nil {
		segmentBytes = s.ComputeSegmentBytes(s.Catalog.Ladder.AudioMbps)
		for _, bitrate := range s.Catalog.Bitrates {
			segmentBytes += s.ComputeSegmentBytes(bitrate.Mbps)
		}
	}
	return int64(seconds/video.SegmentSeconds) * int64(segmentBytes)
}

// ListLengths returns the distribution of the group's lengths.
func (g VideoGroup) ListLengths() []Length {
	if len(g.Lengths) == 0 {
		return []Length{{g.Length, 1}}
	}
	return g.Lengths
}

// GetSwitchInterval returns the mean media time between a ladder player's switches at the given time.
func (s *Scenario) GetSwitchInterval(at time.Duration) time.Duration {
	for _, change := range slices.Backward(s.BehaviorChanges) {
		if change.At <= at && change.SwitchInterval > 0 {
			return change.SwitchInterval
		}
	}
	return s.Catalog.Ladder.SwitchInterval
}

// ListWindows returns every window of the report with its effective limits: the whole run, then
// one for each premiere's audience, each fault and each declared window.
func (s *Scenario) ListWindows() []Window {
	// A minimum or a total applies to the window that states it, and is not inherited.
	inherited := s.Limits
	inherited.MinEfficiency, inherited.MinSpareUse, inherited.MinRepairs, inherited.MaxCatalogReads = 0, 0, 0, 0
	windows := []Window{{Name: RunWindow, Duration: s.Duration, Limits: &s.Limits}}
	for _, premiere := range s.Premieres {
		windows = append(windows, Window{premiere.Name, premiere.At, s.Duration - premiere.At, cmp.Or(premiere.Limits, &inherited)})
	}
	for _, fault := range s.Faults {
		if fault.At >= 0 {
			windows = append(windows, Window{fault.Name, fault.At, fault.Duration, cmp.Or(fault.Limits, &inherited)})
		}
	}
	for _, window := range s.Windows {
		windows = append(windows, Window{window.Name, window.At, window.Duration, cmp.Or(window.Limits, &inherited)})
	}
	return windows
}

// SelectOnePerSet takes each candidate in turn unless it shares a set with one already taken.
func SelectOnePerSet[T comparable](candidates []T, sets [][]T) (selected []T) {
	excluded := map[T]bool{}
	for _, candidate := range candidates {
		if excluded[candidate] {
			continue
		}
		selected = append(selected, candidate)
		for _, set := range sets {
			if slices.Contains(set, candidate) {
				for _, member := range set {
					excluded[member] = true
				}
			}
		}
	}
	return selected
}

// GetPlannerConfig returns the planner's defaults with the scenario's budget for extra copies and admission reserve.
func (s *Scenario) GetPlannerConfig() planner.Config {
	config := planner.DefaultConfig
	config.ExtraCopyFraction, config.AdmissionReserve = s.Cluster.ExtraCopyFraction, s.Cluster.AdmissionReserve
	return config
}
