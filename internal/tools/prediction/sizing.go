package prediction

import (
	"fmt"
	"io"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	// recommendedLoad of the disks' time and recommendedFill of their space leave room for faults and maintenance.
	recommendedLoad, recommendedFill = 0.9, 0.8
	// gatewayBitsPerSecond is 70% of a link of 25 Gbit/s.
	gatewayBitsPerSecond = 17.5e9
	// The gateways' CPU seconds for a byte that they deliver over HTTPS, and those that asking a stream's owner adds (docs/benchmarks.md).
	deliverySeconds, forwardingSeconds = 1.8e-9, 0.4e-9
	// rebuildShare of the spare bandwidth is what a rebuild reaches between playback's operations.
	rebuildShare = 0.3
)

// Sizing is the capacity of a fleet of physical disks under the default policy, and the hardware that
// the scenario's audience needs. Sizes are not scaled by byte_scale.
type Sizing struct {
	Servers int     `json:"servers"`
	Disks   int     `json:"disks"`
	Videos  float64 `json:"videos"`
	Viewers float64 `json:"viewers"`
	// CapacityViewers includes those that a CDN serves.
	CapacityViewers float64 `json:"capacity_viewers"`
	ViewersPerDisk  float64 `json:"viewers_per_disk"`
	// Of the bytes that the cluster delivers, HitRatio comes from memory or flash, and ReplicaRatio from replicas on disks.
	HitRatio     float64 `json:"hit_ratio"`
	ReplicaRatio float64 `json:"replica_ratio"`
	// RequiredDisks is the largest of the disks for the viewers, for the bytes, and for the smallest cluster.
	RequiredDisks   int     `json:"required_disks"`
	DisksForViewers int     `json:"disks_for_viewers"`
	DisksForBytes   int     `json:"disks_for_bytes"`
	DiskBytes       float64 `json:"disk_bytes"`
	// ForwardedRatio of the delivered bytes is requested from a gateway that has to ask the stream's owner.
	// GatewayCores is what each one uses.
	RequiredGateways int     `json:"required_gateways"`
	GatewayCores     float64 `json:"gateway_cores"`
	ForwardedRatio   float64 `json:"forwarded_ratio"`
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
func SizeCluster(s *scenario.Scenario, cdnHitRatio, admissionReserve float64) (Sizing, error) {
	hasReplicas := s.Cluster.Policy == "full"
	if !s.HasPhysicalDisks() || !hasReplicas && s.Cluster.Policy != "full,no-replicas" {
		return Sizing{}, fmt.Errorf("policy is %q and bytes_per_second is %d: sizing needs physical disks, and the policy full or full,no-replicas", s.Cluster.Policy, s.Fleet[0].BytesPerSecond)
	}
	if !(cdnHitRatio >= 0 && cdnHitRatio < 1) {
		return Sizing{}, fmt.Errorf("--cdn-hit-ratio is %v, expected at least 0 and less than 1", cdnHitRatio)
	}
	if s = reduceScenario(s); !hasReplicas {
		s.Cluster.ExtraCopyFraction = 0
	}
	sample := sampleAudience(s, cdnHitRatio)
	result := Sizing{Servers: len(s.ListInjections()), Disks: s.CountDisks(), Viewers: s.CountViewers(1), FlashBytes: float64(s.Cluster.FlashBytes)}
	result.computeCapacity(s, &readModel{sample: sample, demand: newLibraryDemand(sample), admissionReserve: admissionReserve, offsets: map[int][]int64{}})
	result.sizeDisks(s, sample, admissionReserve)
	result.sizeGateways(s, sample)
	return result, nil
}

func (r *Sizing) computeCapacity(s *scenario.Scenario, reads *readModel) {
	gatewayBytes, storageBytes := s.ComputeMemoryCaps()
	// All gateways cache the same objects, so one of them counts.
	memoryBytes, cacheBytes := float64(r.Servers)*float64(storageBytes), float64(gatewayBytes)
	if s.Cluster.ExtraCopyFraction > 0 {
		layout := RankReplicas(s, reads.sample.Workload)
		reads.replicas = layout.groupByVideo()
		cacheBytes -= float64(r.Servers) * float64(layout.AssignedMemoryBytes) // Its hits are those of the ranges with isCached.
	}
	if reads.replicas == nil || s.Catalog.History == nil { // The nodes fill their flash themselves.
		cacheBytes += float64(r.Servers) * float64(s.ScaleBytes(s.Cluster.FlashBytes))
	}
	// Windows take the memory first, and the caches get the rest.
	var used usage
	sizeFactor := math.Exp(model.FindRoot(0, 15, func(logSizeFactor float64) float64 {
		_, used = reads.countViewers(s, math.Exp(logSizeFactor), 0)
		return math.Round(100 * math.Log((used.heldByteSeconds+1)/(selection.TargetFill*memoryBytes+1))) // 1% is close enough.
	}))
	windowBytes := min(used.heldByteSeconds/selection.TargetFill, memoryBytes)
	r.CapacityViewers, used = reads.countViewers(s, sizeFactor, reads.demand.FindResidence(max(float64(gatewayBytes), cacheBytes+memoryBytes-windowBytes)))
	deliveredBytes := max(1, r.CapacityViewers*reads.sample.originBytes/reads.sample.watchSeconds)
	r.ViewersPerDisk, r.HitRatio, r.ReplicaRatio = r.CapacityViewers/float64(r.Disks), used.cachedBytes/deliveredBytes, used.replicaBytes/deliveredBytes
	r.WindowBytes, r.MemoryBytes = windowBytes/float64(r.Servers)/s.ByteScale, float64(storageBytes)/s.ByteScale
}

func (r *Sizing) sizeDisks(s *scenario.Scenario, sample *audienceSample, admissionReserve float64) {
	var sourceBytes float64
	for _, member := range sample.Videos {
		r.Videos += member.Weight
		for _, rendition := range member.Renditions {
			sourceBytes += member.Weight * float64(member.SegmentCount*rendition.SegmentBytes) / s.ByteScale
		}
	}
	for _, group := range s.Fleet {
		r.DiskBytes += float64(group.Servers*group.Channels) * float64(group.DiskBytes) / float64(r.Disks)
	}
	fragmentBytes := sourceBytes * video.TotalFragments / video.DataFragments / float64(r.Servers)
	r.Videos, r.StoredBytes = math.Round(r.Videos), fragmentBytes*(1+s.Cluster.ExtraCopyFraction)
	r.DisksForViewers = int(math.Ceil(r.Viewers / recommendedLoad / r.ViewersPerDisk))
	requiredBytes := r.StoredBytes
	if s.Cluster.Fill > 0 { // The replicas take what is free.
		requiredBytes = fragmentBytes
	}
	r.DisksForBytes = int(math.Ceil(float64(r.Servers) * requiredBytes / recommendedFill / r.DiskBytes))
	r.RequiredDisks = max(r.DisksForViewers, r.DisksForBytes, video.TotalFragments+1)
	// Each rebuilt byte takes 8 reads and one write. Repair also uses the admission reserve.
	bandwidth := s.ComputeRoofline() * float64(s.ComputeMeanSegmentBytes()) / s.ByteScale
	r.RebuildSeconds = (video.DataFragments + 1) * fragmentBytes / bandwidth / max(model.BackgroundShare, rebuildShare*(1-sample.computeAdmittedShare(admissionReserve)*min(1, r.Viewers/r.CapacityViewers)))
}

func (r *Sizing) sizeGateways(s *scenario.Scenario, sample *audienceSample) {
	bytesPerSecond := r.Viewers * sample.originBytes / sample.watchSeconds / s.ByteScale
	r.BitsPerSecond = 8 * bytesPerSecond / float64(r.Servers)
	servingCount := max(1, math.Ceil(8*bytesPerSecond/gatewayBitsPerSecond))
	// A request to a random gateway is forwarded unless that gateway owns the stream. Its bytes still pass only one.
	r.ForwardedRatio = (1 - 1/servingCount) * sample.anyGatewayBytes / max(1, sample.originBytes)
	r.RequiredGateways = 1 + int(servingCount)
	r.GatewayCores = bytesPerSecond * (deliverySeconds + r.ForwardedRatio*forwardingSeconds) / servingCount
}

// WriteText prints the sizing for a terminal.
func (r Sizing) WriteText(output io.Writer) error {
	formatBytes := func(bytes float64) string { return humanize.Bytes(uint64(bytes)) }
	_, err := fmt.Fprintf(output, `Fleet:       %d servers, %d disks of %s, %.0f videos, %.0f viewers
Capacity:    %.0f viewers, %.0f for each disk; caches serve %.0f%% of the bytes, and replicas on disks %.0f%%
Disks:       %d required: %d for the viewers at %.0f%% load, and %d for the bytes at %.0f%% full
Gateways:    %d of 25 Gbit/s required, each using %.1f cores; they forward %.0f%% of the requests
Each server: %s stored, %s of memory (%s for windows), %s of flash, %.2f Gbit/s
Rebuild:     %.0f min for one server, under this load
`, r.Servers, r.Disks, formatBytes(r.DiskBytes), r.Videos, r.Viewers, r.CapacityViewers, r.ViewersPerDisk, 100*r.HitRatio, 100*r.ReplicaRatio,
		r.RequiredDisks, r.DisksForViewers, 100*recommendedLoad, r.DisksForBytes, 100*recommendedFill, r.RequiredGateways, r.GatewayCores, 100*r.ForwardedRatio,
		formatBytes(r.StoredBytes), formatBytes(r.MemoryBytes), formatBytes(r.WindowBytes), formatBytes(r.FlashBytes), r.BitsPerSecond/1e9, r.RebuildSeconds/60)
	return err
}
