package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
)

const (
	formatVersion   = 1
	maxDuration     = 24 * time.Hour
	maxLoad         = 100
	maxServerCount  = 10_000
	maxWindowCount  = 64
	minSegmentBytes = 8
	maxSegmentBytes = 64 << 20
)

var roles = []cluster.Role{cluster.RoleStorage, cluster.RoleGateway, cluster.RoleController, cluster.RoleMetadata}

// problems collects validation errors.
type problems []error

func (p *problems) require(condition bool, format string, arguments ...any) {
	if !condition {
		*p = append(*p, fmt.Errorf(format, arguments...))
	}
}

func checkRange[T cmp.Ordered](p *problems, key string, value, minimum, maximum T) {
	p.require(value >= minimum && value <= maximum, "%s is %v, expected %v to %v", key, value, minimum, maximum)
}

func (p *problems) checkLength(key string, length time.Duration) {
	checkRange(p, key, length, video.SegmentDuration, maxDuration)
	p.require(length%video.SegmentDuration == 0, "%s is %v, expected a multiple of %v", key, length, video.SegmentDuration)
}

// validateRoofline checks the keys on which the roofline depends.
func (s *Scenario) validateRoofline() error {
	var p problems
	checkRange(&p, "version", s.Version, formatVersion, formatVersion)
	checkRange(&p, "byte_scale", s.ByteScale, 1e-6, 1)
	checkRange(&p, "metadata_byte_scale", s.MetadataByteScale, 0, 1)
	checkRange(&p, "catalog.segment_bytes", s.Catalog.SegmentBytes, minSegmentBytes, maxSegmentBytes)
	checkRange(&p, "the number of catalog.bitrates", len(s.Catalog.Bitrates), 0, 16)
	for index, bitrate := range s.Catalog.Bitrates {
		key := fmt.Sprintf("catalog.bitrates[%d].", index)
		s.checkBitrate(&p, key+"mbps", bitrate.Mbps)
		p.require(index == 0 || bitrate.Mbps > s.Catalog.Bitrates[index-1].Mbps, "%smbps is %v, expected ascending bitrates", key, bitrate.Mbps)
		checkRange(&p, key+"weight", bitrate.Weight, 1e-6, 1e6)
	}
	serverCount := 0
	for index, group := range s.Fleet {
		key := fmt.Sprintf("fleet[%d].", index)
		serverCount += group.Servers
		checkRange(&p, key+"servers", group.Servers, 1, maxServerCount)
		checkRange(&p, key+"channels", group.Channels, 1, 1024)
		checkRange(&p, key+"fastest", group.Fastest, time.Microsecond, time.Second)
		checkRange(&p, key+"slowest", group.Slowest, group.Fastest, time.Second)
		checkRange(&p, key+"shift_fraction", group.ShiftFraction, 0, 1)
		checkRange(&p, key+"hiccup_probability", group.HiccupProbability, 0, 1)
		checkRange(&p, key+"hiccup", group.Hiccup, 0, time.Minute)
		checkRange(&p, key+"seek", group.Seek, 0, group.Fastest)
		p.require((group.BytesPerSecond > 0) == s.HasPhysicalDisks(), "%sbytes_per_second is %d, expected it in all groups or in none", key, group.BytesPerSecond)
		checkRange(&p, key+"hiccup_period", group.HiccupPeriod, 0, time.Minute)
		checkRange(&p, key+"open_operations", group.OpenOperations, 0, 16)
		checkRange(&p, key+"limit_operations_per_second", cmp.Or(group.LimitOperationsPerSecond, 1), 1, 1e9)
		checkRange(&p, key+"burst", group.Burst, 0, maxDuration)
		p.require(group.OpenOperations == 0 && group.LimitOperationsPerSecond == 0 && group.LimitBytesPerSecond == 0 || s.HasPhysicalDisks(),
			"%sopen_operations and the rate limits need bytes_per_second", key)
		checkRange(&p, key+"inner_rate_ratio", group.InnerRateRatio, 0, 1)
		p.require(group.InnerRateRatio == 0 || s.HasPhysicalDisks(), "%sinner_rate_ratio needs bytes_per_second", key)
		p.require(group.Seek == 0 || s.HasPhysicalDisks(), "%sseek needs bytes_per_second", key)
	}
	checkRange(&p, "the number of servers in fleet", serverCount, video.TotalFragments, maxServerCount)
	return errors.Join(p...)
}

func (s *Scenario) checkBitrate(p *problems, key string, mbps float64) {
	checkRange(p, key, mbps, 0.001, 100)
	checkRange(p, "the scaled segment size of "+key, s.ComputeSegmentBytes(mbps), minSegmentBytes, maxSegmentBytes)
}

// Validate checks a parsed scenario again after its load or policy was overridden.
func (s *Scenario) Validate() error {
	var p problems
	checkRange(&p, "preroll", s.Preroll, time.Second, maxDuration)
	checkRange(&p, "warmup", s.Warmup, 0, maxDuration)
	checkRange(&p, "ramp", s.Ramp, 0, s.Warmup)
	checkRange(&p, "duration", s.Duration, time.Second, maxDuration)
	checkRange(&p, "load", s.Load, 0.001, maxLoad)
	checkRange(&p, "cluster.gateways", s.Cluster.Gateways, 1, 100)
	if cpus := s.Cluster.GatewayCPUs; len(cpus) > 0 {
		p.require(len(cpus) == s.Cluster.Gateways && slices.Min(cpus) >= 0, "cluster.gateway_cpus is %v, expected an index from 0 for each of %d gateways", cpus, s.Cluster.Gateways)
	}
	checkRange(&p, "cluster.zones", s.Cluster.Zones, 0, len(s.ListInjections()))
	checkRange(&p, "cluster.cache_fraction", s.Cluster.CacheFraction, 0, 1)
	checkRange(&p, "cluster.gateway_memory_share", s.Cluster.GatewayMemoryShare, 0, 1)
	checkRange(&p, "cluster.extra_copy_fraction", s.Cluster.ExtraCopyFraction, 0, 10)
	checkRange(&p, "cluster.admission_reserve", s.Cluster.AdmissionReserve, 0, 0.9)
	checkRange(&p, "cluster.fill", cmp.Or(s.Cluster.Fill, 0.1), 0.1, 0.95)
	p.require(s.Cluster.FileSystem == "ext4" || s.Cluster.FileSystem == "xfs", "cluster.file_system is %q, expected ext4 or xfs", s.Cluster.FileSystem)
	p.require(!s.WaitForReplicas || s.HasPhysicalDisks(), "wait_for_replicas needs a fleet with bytes_per_second")
	if _, err := policy.Parse(s.Cluster.Policy); err != nil {
		p = append(p, err)
	}
	for role := range s.Cluster.Flags {
		p.require(slices.Contains(roles, role), "cluster.flags has the key %q, expected one of %v", role, roles)
	}
	s.validateCatalog(&p)
	s.validateAudience(&p)
	s.validateBehaviorChanges(&p)
	s.validateEvents(&p)
	return errors.Join(p...)
}

// ValidateVideoCount checks that the catalog is small enough to generate each of its videos.
func (s *Scenario) ValidateVideoCount() error {
	var p problems
	for index, group := range s.Catalog.Groups {
		checkRange(&p, fmt.Sprintf("catalog.groups[%d].videos", index), group.Videos, 1, 10_000_000)
	}
	return errors.Join(p...)
}

func (s *Scenario) validateCatalog(p *problems) {
	if ladder := s.Catalog.Ladder; ladder != nil {
		p.require(len(s.Catalog.Bitrates) >= 2, "catalog.ladder needs at least 2 catalog.bitrates")
		s.checkBitrate(p, "catalog.ladder.audio_mbps", ladder.AudioMbps)
		checkRange(p, "catalog.ladder.switch_interval", ladder.SwitchInterval, 0, maxDuration)
	}
	checkRange(p, "the number of catalog.groups", len(s.Catalog.Groups), 1, 100)
	for index, group := range s.Catalog.Groups {
		key := fmt.Sprintf("catalog.groups[%d].", index)
		checkRange(p, key+"videos", group.Videos, 1, 1_000_000_000)
		p.require(group.Length == 0 || len(group.Lengths) == 0, "both %slength and lengths are set, expected one of them", key)
		for _, length := range group.ListLengths() {
			p.checkLength(key+"length", length.Length)
			checkRange(p, key+"lengths.weight", length.Weight, 1e-6, 1e6)
		}
		if sample := group.Sample; sample != nil {
			checkRange(p, key+"sample.head", sample.Head, 0, group.Videos-1)
			checkRange(p, key+"sample.skip", sample.Skip, 0, sample.Of)
			checkRange(p, key+"sample.stride", sample.Stride, 1, float64(sample.Of-sample.Skip)/float64(group.Videos))
		}
		checkRange(p, key+"zipf", group.Zipf, 0, 10)
		checkRange(p, key+"weight", group.Weight, 1e-6, 1e6)
	}
	if s.Catalog.Drift != (Drift{}) {
		checkRange(p, "catalog.drift.interval", s.Catalog.Drift.Interval, time.Second, maxDuration)
		checkRange(p, "catalog.drift.ranks", s.Catalog.Drift.Ranks, 1, 10_000_000)
	}
	if history := s.Catalog.History; history != nil {
		checkRange(p, "catalog.history.views_per_video", history.ViewsPerVideo, 1e-3, 1e9)
		checkRange(p, "catalog.history.drift", history.Drift, 0, 5)
		checkRange(p, "catalog.history.new_share", history.NewShare, 0, 1)
	}
	checkRange(p, "downloads", s.Downloads, 0, 1000)
	if s.Uploads != (Uploads{}) {
		checkRange(p, "uploads.interval", s.Uploads.Interval, time.Millisecond, maxDuration)
		p.checkLength("uploads.length", s.Uploads.Length)
	}
}

func (s *Scenario) validateAudience(p *problems) {
	checkRange(p, "the number of players", len(s.Players), 1, 100)
	for index, player := range s.Players {
		key := fmt.Sprintf("players[%d].", index)
		checkRange(p, key+"weight", player.Weight, 1e-6, 1e6)
		checkRange(p, key+"buffer", player.Buffer, 2*video.SegmentDuration, maxDuration)
		checkRange(p, key+"audio_delay", player.AudioDelay, 0, time.Second)
		adaptations := []string{AdaptationHLSJS, AdaptationShaka, AdaptationDashJS}
		p.require(player.Adaptation == "" || slices.Contains(adaptations, player.Adaptation), "%sadaptation is %q, expected one of %v", key, player.Adaptation, adaptations)
		p.require(player.Adaptation == "" || s.Catalog.Ladder != nil, "%sadaptation needs catalog.ladder", key)
		p.require(!player.CMSD || player.Adaptation != "", "%scmsd needs adaptation", key)
	}
	checkRange(p, "behavior.resume_probability", s.Behavior.ResumeProbability, 0, 1)
	checkRange(p, "behavior.leave_probability", s.Behavior.LeaveProbability, 0, 1)
	checkRange(p, "behavior.watch_time", cmp.Or(s.Behavior.WatchTime, time.Second), time.Second, maxDuration)
	checkRange(p, "behavior.link_speed", cmp.Or(s.Behavior.LinkSpeed, 3), 3, 1e6)
	checkRange(p, "behavior.retries", s.Behavior.Retries, 0, 100)
	if s.Behavior.LeaveProbability > 0 {
		checkRange(p, "behavior.leave_after", s.Behavior.LeaveAfter, time.Second, maxDuration)
	}
	if s.Behavior.SeekInterval != 0 {
		checkRange(p, "behavior.seek_interval", s.Behavior.SeekInterval, time.Second, maxDuration)
	}
	earliest := -s.Warmup
	for index, change := range s.LoadChanges {
		checkRange(p, fmt.Sprintf("load_changes[%d].at", index), change.At, earliest, s.Duration)
		checkRange(p, fmt.Sprintf("load_changes[%d].factor", index), change.Factor, 0, 1e5)
		earliest = change.At
	}
	earliest = -s.Warmup
	for index, at := range s.SharedCache.LossAt {
		checkRange(p, fmt.Sprintf("shared_cache.loss_at[%d]", index), at, earliest, s.Duration)
		earliest = at
	}
	p.require(len(s.SharedCache.LossAt) == 0 || s.SharedCache.Bytes > 0, "shared_cache.loss_at needs shared_cache.bytes")
}

func (s *Scenario) validateBehaviorChanges(p *problems) {
	earliest := -s.Warmup
	for index, change := range s.BehaviorChanges {
		key := fmt.Sprintf("behavior_changes[%d].", index)
		checkRange(p, key+"at", change.At, earliest, s.Duration)
		checkRange(p, key+"seek_share", change.SeekShare, 0, 1)
		checkRange(p, key+"leave_share", change.LeaveShare, 0, 1)
		checkRange(p, key+"pause_share", change.PauseShare, 0, 1)
		checkRange(p, key+"spread", change.Spread, 0, maxDuration)
		checkRange(p, key+"seek_interval", cmp.Or(change.SeekInterval, time.Second), time.Second, maxDuration)
		checkRange(p, key+"switch_interval", change.SwitchInterval, 0, maxDuration)
		if change.PauseShare > 0 {
			checkRange(p, key+"pause", change.Pause, time.Second, maxDuration)
		}
		p.require(change.SwitchInterval == 0 || s.Catalog.Ladder != nil, "%sswitch_interval needs catalog.ladder", key)
		earliest = change.At + change.Spread
	}
}

func (s *Scenario) validateEvents(p *problems) {
	storageTargets := []string{TargetHottest, TargetOnePerSet, string(cluster.RoleStorage)}
	for index := range s.Cluster.Zones {
		storageTargets = append(storageTargets, fmt.Sprint("zone-", index))
	}
	totalShare := 0.0
	for index, premiere := range s.Premieres {
		key := fmt.Sprintf("premieres[%d].", index)
		checkRange(p, key+"ramp", premiere.Ramp, time.Second, s.Duration-premiere.At)
		checkRange(p, key+"share", premiere.Share, 1e-6, 1)
		p.checkLength(key+"length", premiere.Length)
		checkRange(p, key+"position", premiere.Position, 0, premiere.Length-video.SegmentDuration)
		totalShare += premiere.Share
		storageTargets = append(storageTargets, premiere.Name)
	}
	checkRange(p, "the sum of the premieres' shares", totalShare, 0, 1)
	actions := []string{ActionPause, ActionKill, ActionWipe, ActionSlow, ActionDrain, ActionRestart, ActionAdd}
	for index, fault := range s.Faults {
		key := fmt.Sprintf("faults[%d].", index)
		p.require(slices.Contains(actions, fault.Action), "%saction is %q, expected one of %v", key, fault.Action, actions)
		checkRange(p, key+"count", fault.Count, 1, maxServerCount)
		role, _, _ := strings.Cut(fault.Target, "-")
		isStorage := role == string(cluster.RoleStorage) || slices.Contains(storageTargets, fault.Target)
		p.require(isStorage || fault.Target == TargetAll || slices.Contains(roles, cluster.Role(role)), "%starget is %q, expected all, a role, a node's name or one of %v", key, fault.Target, storageTargets)
		p.require(isStorage || !slices.Contains([]string{ActionWipe, ActionDrain, ActionAdd}, fault.Action), "%saction %q applies to storage nodes, but the target is %q", key, fault.Action, fault.Target)
		p.require(fault.Action != ActionWipe && fault.Action != ActionAdd || s.Cluster.Fill == 0, "%saction %q cannot be combined with cluster.fill", key, fault.Action)
		checkRange(p, key+"at", fault.At, -s.Warmup, s.Duration)
		p.require(fault.At >= 0 || fault.Limits == nil, "%slimits cannot be checked, because at (%v) is in the warm-up", key, fault.At)
		if fault.Action == ActionSlow {
			checkRange(p, key+"factor", fault.Factor, 1, 1000)
		}
	}
	windows := s.ListWindows()
	checkRange(p, "the number of premieres, faults and windows", len(windows)-1, 0, maxWindowCount-1)
	names := map[string]bool{}
	for _, window := range windows {
		p.require(window.Name != "" && !names[window.Name], "the name %q of a premiere, fault or window is empty or used twice", window.Name)
		names[window.Name] = true
		checkRange(p, window.Name+".at", window.At, 0, s.Duration-time.Second)
		checkRange(p, window.Name+".duration", window.Duration, time.Second, s.Duration-window.At)
		checkRange(p, window.Name+".limits.delay", window.Limits.Delay, 0, time.Minute)
		checkRange(p, window.Name+".limits.min_efficiency", window.Limits.MinEfficiency, 0, maxLoad)
		checkRange(p, window.Name+".limits.stall_ratio", window.Limits.StallRatio, 0, 1)
		checkRange(p, window.Name+".limits.min_spare_use", window.Limits.MinSpareUse, 0, 1)
		checkRange(p, window.Name+".limits.min_repairs", window.Limits.MinRepairs, 0, 1e9)
		checkRange(p, window.Name+".limits.max_catalog_reads", window.Limits.MaxCatalogReads, 0, 1e6)
		p.require(window.Limits.MinSpareUse == 0 || !s.HasPhysicalDisks(), "%s.limits.min_spare_use is not measured on a fleet with bytes_per_second", window.Name)
	}
	p.require(s.EfficiencyWindow == "" || names[s.EfficiencyWindow], "efficiency_window is %q, which names no window", s.EfficiencyWindow)
}
