package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
)

const (
	formatVersion  = 1
	maxDuration    = 24 * time.Hour
	maxLoad        = 100
	maxServerCount = 10_000
	maxWindowCount = 64
	// PacedBuffer is the buffer of the default player.
	PacedBuffer = 30 * time.Second
)

var roles = []cluster.Role{cluster.RoleStorage, cluster.RoleGateway, cluster.RoleController, cluster.RoleMetadata}

// Load reads and validates the scenario file at path.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	parsed.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return parsed, nil
}

// Parse decodes and validates a scenario. An unknown key is an error.
func Parse(text []byte) (*Scenario, error) {
	parsed := &Scenario{
		Seed: 1, Preroll: 5 * time.Second, Warmup: PacedBuffer, Duration: 45 * time.Second,
		Cluster: Cluster{Policy: "full", Gateways: 2}, Catalog: Catalog{SegmentBytes: 8192}, Players: []Player{{}},
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(parsed); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document, expected one")
	}
	parsed.applyDefaults()
	if err := parsed.validateFleet(); err != nil {
		return nil, err
	}
	if parsed.Viewers != 0 {
		if parsed.Load != 0 {
			return nil, fmt.Errorf("both load (%v) and viewers (%d) are set, expected one of them", parsed.Load, parsed.Viewers)
		}
		parsed.Load = float64(parsed.Viewers) / video.SegmentSeconds / parsed.ComputeRoofline()
	}
	return parsed, parsed.Validate()
}

func (s *Scenario) applyDefaults() {
	for index := range s.Fleet {
		group := &s.Fleet[index]
		group.Channels, group.Slowest = cmp.Or(group.Channels, 1), cmp.Or(group.Slowest, group.Fastest)
	}
	for index := range s.Catalog.Groups {
		s.Catalog.Groups[index].Weight = cmp.Or(s.Catalog.Groups[index].Weight, 1)
	}
	for index := range s.Players {
		player := &s.Players[index]
		player.Weight, player.Buffer = cmp.Or(player.Weight, 1), cmp.Or(player.Buffer, PacedBuffer)
	}
	for index := range s.Faults {
		fault := &s.Faults[index]
		fault.Name, fault.Count = cmp.Or(fault.Name, fault.Action+"-"+fault.Target), cmp.Or(fault.Count, 1)
		fault.Duration = cmp.Or(fault.Duration, s.Duration-fault.At)
	}
	for index := range s.Windows {
		s.Windows[index].Duration = cmp.Or(s.Windows[index].Duration, s.Duration-s.Windows[index].At)
	}
}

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

func (s *Scenario) validateFleet() error {
	var p problems
	checkRange(&p, "version", s.Version, formatVersion, formatVersion)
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
	}
	checkRange(&p, "the number of servers in fleet", serverCount, video.TotalFragments, maxServerCount)
	return errors.Join(p...)
}

// Validate checks a parsed scenario again after its load or policy was overridden.
func (s *Scenario) Validate() error {
	var p problems
	checkRange(&p, "preroll", s.Preroll, time.Second, maxDuration)
	checkRange(&p, "warmup", s.Warmup, 0, maxDuration)
	checkRange(&p, "duration", s.Duration, time.Second, maxDuration)
	checkRange(&p, "load", s.Load, 0.001, maxLoad)
	checkRange(&p, "cluster.gateways", s.Cluster.Gateways, 1, 100)
	checkRange(&p, "cluster.cache_fraction", s.Cluster.CacheFraction, 0, 1)
	if _, err := policy.Parse(s.Cluster.Policy); err != nil {
		p = append(p, err)
	}
	for role := range s.Cluster.Flags {
		p.require(slices.Contains(roles, role), "cluster.flags has the key %q, expected one of %v", role, roles)
	}
	s.validateCatalog(&p)
	s.validateAudience(&p)
	s.validateEvents(&p)
	return errors.Join(p...)
}

func (s *Scenario) validateCatalog(p *problems) {
	checkRange(p, "catalog.segment_bytes", s.Catalog.SegmentBytes, 8, 64<<20)
	checkRange(p, "the number of catalog.groups", len(s.Catalog.Groups), 1, 100)
	for index, group := range s.Catalog.Groups {
		key := fmt.Sprintf("catalog.groups[%d].", index)
		checkRange(p, key+"videos", group.Videos, 1, 10_000_000)
		p.checkLength(key+"length", group.Length)
		checkRange(p, key+"zipf", group.Zipf, 0, 10)
		checkRange(p, key+"weight", group.Weight, 1e-6, 1e6)
	}
	if s.Catalog.Drift != (Drift{}) {
		checkRange(p, "catalog.drift.interval", s.Catalog.Drift.Interval, time.Second, maxDuration)
		checkRange(p, "catalog.drift.ranks", s.Catalog.Drift.Ranks, 1, 10_000_000)
	}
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
	}
	checkRange(p, "behavior.resume_probability", s.Behavior.ResumeProbability, 0, 1)
	checkRange(p, "behavior.leave_probability", s.Behavior.LeaveProbability, 0, 1)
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
		checkRange(p, fmt.Sprintf("load_changes[%d].factor", index), change.Factor, 0, maxLoad)
		earliest = change.At
	}
}

func (s *Scenario) validateEvents(p *problems) {
	storageTargets := []string{TargetHottest, TargetOnePerSet, string(cluster.RoleStorage)}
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
	actions := []string{ActionPause, ActionKill, ActionWipe, ActionSlow, ActionDrain}
	for index, fault := range s.Faults {
		key := fmt.Sprintf("faults[%d].", index)
		p.require(slices.Contains(actions, fault.Action), "%saction is %q, expected one of %v", key, fault.Action, actions)
		checkRange(p, key+"count", fault.Count, 1, maxServerCount)
		role, _, _ := strings.Cut(fault.Target, "-")
		isStorage := role == string(cluster.RoleStorage) || slices.Contains(storageTargets, fault.Target)
		p.require(isStorage || slices.Contains(roles, cluster.Role(role)), "%starget is %q, expected a role, a node's name or one of %v", key, fault.Target, storageTargets)
		p.require(isStorage || fault.Action == ActionPause || fault.Action == ActionKill, "%saction %q applies to storage nodes, but the target is %q", key, fault.Action, fault.Target)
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
		checkRange(p, window.Name+".limits.min_spare_use", window.Limits.MinSpareUse, 0, 1)
	}
	p.require(s.EfficiencyWindow == "" || names[s.EfficiencyWindow], "efficiency_window is %q, which names no window", s.EfficiencyWindow)
}
