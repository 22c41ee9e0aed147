package prediction

import (
	"cmp"
	"fmt"
	"io"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const (
	// recommendedLoad is the fraction of the capacity that leaves room for faults and maintenance.
	recommendedLoad = 0.9
	// gatewayBitsPerSecond is 70% of a link of 25 Gbit/s.
	gatewayBitsPerSecond = 17.5e9
	// rebuildShare of the spare bandwidth is what a rebuild reaches between playback's operations.
	rebuildShare = 0.3
	// cacheEfficiency is the fraction of a cache that holds the truly most popular bytes.
	cacheEfficiency = 0.5
)

// Sizing is the capacity of a fleet of physical disks under the default policy, and the hardware that
// the scenario's audience needs. Sizes are not scaled by byte_scale.
type Sizing struct {
	Servers int     `json:"servers"`
	Disks   int     `json:"disks"`
	Videos  float64 `json:"videos"`
	Viewers float64 `json:"viewers"`
	// CapacityViewers includes those that a CDN serves. HitRatio is that of the cluster's own caches.
	CapacityViewers  float64 `json:"capacity_viewers"`
	ViewersPerDisk   float64 `json:"viewers_per_disk"`
	HitRatio         float64 `json:"hit_ratio"`
	RequiredDisks    int     `json:"required_disks"`
	RequiredGateways int     `json:"required_gateways"`
	// These are for each server.
	StoredBytes    float64 `json:"server_stored_bytes"`
	WindowBytes    float64 `json:"server_window_bytes"`
	MemoryBytes    float64 `json:"server_memory_bytes"`
	FlashBytes     float64 `json:"server_flash_bytes"`
	BitsPerSecond  float64 `json:"server_bits_per_second"`
	RebuildSeconds float64 `json:"server_rebuild_seconds"`
}

// SizeCluster calculates the disk time of a sample of the audience. cdnHitRatio is the fraction of
// the bytes, the most popular ones, that never reach the cluster.
func SizeCluster(s *scenario.Scenario, cdnHitRatio float64) (Sizing, error) {
	if !s.HasPhysicalDisks() || s.Cluster.Policy != "full" {
		return Sizing{}, fmt.Errorf("policy is %q and bytes_per_second is %d: sizing needs the policy full and physical disks", s.Cluster.Policy, s.Fleet[0].BytesPerSecond)
	}
	if !(cdnHitRatio >= 0 && cdnHitRatio < 1) {
		return Sizing{}, fmt.Errorf("--cdn-hit-ratio is %v, expected at least 0 and less than 1", cdnHitRatio)
	}
	servers, disks, sample := float64(len(s.ListInjections())), float64(s.CountDisks()), sampleAudience(s)
	gatewayBytes, storageBytes := s.ComputeMemoryCaps()
	uncachedViewers, windowBytes := sample.countUncachedViewers(s, servers*float64(storageBytes))
	// All gateways cache the same objects, so one of them counts.
	cacheBytes := float64(gatewayBytes) + servers*float64(storageBytes+s.ScaleBytes(s.Cluster.FlashBytes)) - windowBytes
	catalog := describeCatalog(s)
	missRatio := max(catalog.computeMissRatio(cdnHitRatio, cacheEfficiency*max(0, cacheBytes)/catalog.bytes), 0.01*(1-cdnHitRatio))

	result := Sizing{
		Servers: int(servers), Disks: int(disks), Videos: catalog.videoCount, Viewers: s.CountViewers(1),
		CapacityViewers: uncachedViewers / missRatio, ViewersPerDisk: uncachedViewers / missRatio / disks, HitRatio: 1 - missRatio/(1-cdnHitRatio),
		StoredBytes: catalog.bytes / s.ByteScale * video.TotalFragments / video.DataFragments / servers,
		WindowBytes: min(windowBytes/servers, float64(storageBytes)) / s.ByteScale, MemoryBytes: float64(storageBytes) / s.ByteScale, FlashBytes: float64(s.Cluster.FlashBytes),
	}
	result.BitsPerSecond = 8 * result.Viewers * (1 - cdnHitRatio) * sample.fetchedBytes / sample.watchSeconds / s.ByteScale / servers
	result.RequiredDisks = int(math.Ceil(result.Viewers / recommendedLoad / result.ViewersPerDisk))
	result.RequiredGateways = 1 + int(math.Ceil(servers*result.BitsPerSecond/gatewayBitsPerSecond))
	// Each rebuilt byte takes 8 reads and one write.
	bandwidth := s.ComputeRoofline() * float64(s.ComputeMeanSegmentBytes()) / s.ByteScale
	result.RebuildSeconds = (video.DataFragments + 1) * result.StoredBytes / bandwidth / max(model.BackgroundShare, rebuildShare*(1-result.Viewers/result.CapacityViewers))
	return result, nil
}

// catalogShare is the part of the represented catalog that the scenario's fleet would store.
type catalogShare struct {
	groups            []scenario.VideoGroup
	videoCount, bytes float64
}

func describeCatalog(s *scenario.Scenario) catalogShare {
	catalog, listedCount := catalogShare{groups: s.Catalog.Groups}, 0.0
	for _, group := range s.Catalog.Groups {
		sample := getSample(group)
		catalog.videoCount, listedCount = catalog.videoCount+float64(sample.Of)/sample.Stride, listedCount+float64(group.Videos)
	}
	catalog.bytes = catalog.videoCount * float64(s.CountCatalogBytes()) / listedCount
	return catalog
}

func getSample(group scenario.VideoGroup) *scenario.Sample {
	return cmp.Or(group.Sample, &scenario.Sample{Of: group.Videos, Stride: 1})
}

// computeMissRatio returns the fraction of all requests that reach disks, if the caches hold
// cachedFraction of the videos: the most popular ones that the CDN lacks.
func (c catalogShare) computeMissRatio(cdnHitRatio, cachedFraction float64) float64 {
	computeHitRatio := func(fraction float64) float64 {
		var hits, total float64
		for _, group := range c.groups {
			count := float64(getSample(group).Of)
			hits += group.Weight * workload.SumZipfWeights(count*min(fraction, 1), group.Zipf) / workload.SumZipfWeights(count, group.Zipf)
			total += group.Weight
		}
		return hits / total
	}
	cdnFraction := model.FindRoot(0, 1, func(fraction float64) float64 { return computeHitRatio(fraction) - cdnHitRatio })
	return 1 - max(cdnHitRatio, computeHitRatio(cdnFraction+cachedFraction))
}

// WriteText prints the sizing for a terminal.
func (s Sizing) WriteText(output io.Writer) error {
	formatBytes := func(bytes float64) string { return humanize.Bytes(uint64(bytes)) }
	_, err := fmt.Fprintf(output, `Fleet:       %d servers, %d disks, %.0f videos, %.0f viewers
Capacity:    %.0f viewers, %.0f for each disk, with a hit ratio of %.0f%%
Required:    %d such disks at %.0f%% load, and %d gateways of 25 Gbit/s
Each server: %s stored, %s of memory (%s for windows), %s of flash, %.2f Gbit/s
Rebuild:     %.0f min for one server, under this load
`, s.Servers, s.Disks, s.Videos, s.Viewers, s.CapacityViewers, s.ViewersPerDisk, 100*s.HitRatio, s.RequiredDisks, 100*recommendedLoad, s.RequiredGateways,
		formatBytes(s.StoredBytes), formatBytes(s.MemoryBytes), formatBytes(s.WindowBytes), formatBytes(s.FlashBytes), s.BitsPerSecond/1e9, s.RebuildSeconds/60)
	return err
}
