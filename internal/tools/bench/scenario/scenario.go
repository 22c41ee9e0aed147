// Package scenario defines the benchmark's scenario files. scenarios/README.md is the reference.
package scenario

import (
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/bytesize"
)

// Scenario describes a cluster, its catalog, its audience and its faults. Every "at" counts from
// the start of the measurement, which follows Warmup.
type Scenario struct {
	Name    string `yaml:"-"`
	Version int    `yaml:"version"`
	// Extends is the relative path of the file whose keys this file overrides.
	Extends string `yaml:"extends"`
	Seed    uint64 `yaml:"seed"`
	// ByteScale multiplies every bitrate, bandwidth and memory size of the file.
	ByteScale float64 `yaml:"byte_scale"`
	// MetadataByteScale multiplies the bytes that physical disks charge for manifests and headers; 0 means 1.
	MetadataByteScale float64 `yaml:"metadata_byte_scale"`
	// Preroll precedes Warmup. During it the initial population opens its streams.
	Preroll  time.Duration `yaml:"preroll"`
	Warmup   time.Duration `yaml:"warmup"`
	Duration time.Duration `yaml:"duration"`
	// Ramp is the first part of Warmup. If it is set, the initial population joins during it.
	Ramp time.Duration `yaml:"ramp"`
	// WaitForReplicas makes the set-up load Catalog.History and wait until the read replicas are built
	// and the nodes have measured their disks.
	WaitForReplicas bool `yaml:"wait_for_replicas"`

	Cluster Cluster       `yaml:"cluster"`
	Fleet   []ServerGroup `yaml:"fleet"`
	Catalog Catalog       `yaml:"catalog"`

	// Load is the peak segment demand, premieres included, as a fraction of the roofline. On physical
	// disks only played segments count. Viewers and ViewersPerDisk state it in other units.
	Load            float64          `yaml:"load"`
	Viewers         int              `yaml:"viewers"`
	ViewersPerDisk  float64          `yaml:"viewers_per_disk"`
	LoadChanges     []LoadChange     `yaml:"load_changes"`
	Players         []Player         `yaml:"players"`
	Behavior        Behavior         `yaml:"behavior"`
	BehaviorChanges []BehaviorChange `yaml:"behavior_changes"`
	Premieres       []Premiere       `yaml:"premieres"`
	Faults          []Fault          `yaml:"faults"`
	Uploads         Uploads          `yaml:"uploads"`
	// Downloads is the number of clients that download one video after another.
	Downloads   int         `yaml:"downloads"`
	SharedCache SharedCache `yaml:"shared_cache"`

	Limits  Limits   `yaml:"limits"`
	Windows []Window `yaml:"windows"`
	// EfficiencyWindow names the window whose efficiency is quoted; the default is the whole run.
	EfficiencyWindow string `yaml:"efficiency_window"`
}

// Cluster configures a local cluster.
type Cluster struct {
	Policy   string `yaml:"policy"`
	Gateways int    `yaml:"gateways"`
	// GatewayCPUs pins each gateway to the CPU with this index among those of the benchmark. Gateways that share one are slower.
	GatewayCPUs []int `yaml:"gateway_cpus"`
	// LeastRequests makes the load balancer select the one of two random gateways that has fewer requests in progress.
	LeastRequests bool `yaml:"least_requests"`
	// Zones is the number of zones, zone-0 and so on, to which the storage nodes belong in turn; 0 means none.
	Zones int `yaml:"zones"`
	// CacheFraction is each gateway's cache size as a fraction of the catalog's bytes.
	CacheFraction float64 `yaml:"cache_fraction"`
	// CacheBytes is added to each gateway's cache.
	CacheBytes bytesize.Size `yaml:"cache_bytes"`
	// StorageCacheBytes is added to each storage node's memory, and FlashBytes is its flash.
	StorageCacheBytes bytesize.Size `yaml:"storage_cache_bytes"`
	FlashBytes        bytesize.Size `yaml:"flash_bytes"`
	// MemoryPerViewer is divided among the storage nodes, except for GatewayMemoryShare of it.
	MemoryPerViewer    bytesize.Size `yaml:"memory_per_viewer"`
	GatewayMemoryShare float64       `yaml:"gateway_memory_share"`
	// ExtraCopyFraction is the budget for replicas and extra copies, as a fraction of the stored bytes. The default
	// is what Fill leaves, and without Fill that of disks with 5% left.
	ExtraCopyFraction float64 `yaml:"extra_copy_fraction"`
	// AdmissionReserve is the controllers' --admission-reserve.
	AdmissionReserve float64 `yaml:"admission_reserve"`
	// Fill, unless it is 0, gives each storage node a FileSystem of its own, on a loop device. The
	// library's fragments take this fraction of their space.
	Fill       float64 `yaml:"fill"`
	FileSystem string  `yaml:"file_system"`
	// NoInjection means that Fleet describes the real disks of a running cluster.
	NoInjection bool                      `yaml:"no_injection"`
	Flags       map[cluster.Role][]string `yaml:"flags"`
}

// SharedCache is a segment cache between the viewers of one shard and the gateways, such as a CDN.
type SharedCache struct {
	Bytes bytesize.Size `yaml:"bytes"`
	// Authorize sends each request's URI to a gateway first, as deploy/nginx does.
	Authorize bool `yaml:"authorize"`
	// LossAt lists the times at which the cache loses its content, in ascending order.
	LossAt []time.Duration `yaml:"loss_at"`
}

// ServerGroup is a set of storage nodes whose mean service times, hiccups excluded, are evenly
// spaced from Fastest to Slowest.
type ServerGroup struct {
	Servers           int           `yaml:"servers"`
	Channels          int           `yaml:"channels"`
	Fastest           time.Duration `yaml:"fastest"`
	Slowest           time.Duration `yaml:"slowest"`
	ShiftFraction     float64       `yaml:"shift_fraction"`
	HiccupProbability float64       `yaml:"hiccup_probability"`
	Hiccup            time.Duration `yaml:"hiccup"`
	// HiccupPeriod makes HiccupProbability apply to each such period of busy time.
	HiccupPeriod time.Duration `yaml:"hiccup_period"`
	// BytesPerSecond makes each channel a physical disk. Seek is the part of its mean service time
	// that depends on the order of operations.
	BytesPerSecond bytesize.Size `yaml:"bytes_per_second"`
	Seek           time.Duration `yaml:"seek"`
	// InnerRateRatio is the transfer rate of the innermost zone over that of the outermost; 0 means no zones.
	InnerRateRatio float64 `yaml:"inner_rate_ratio"`
	// DiskBytes is the size of each disk for `vodstore plan`. With Cluster.Fill, a trial uses the ratios of the sizes.
	DiskBytes bytesize.Size `yaml:"disk_bytes"`
	// OpenOperations is the number of random accesses that opening a file costs.
	OpenOperations int `yaml:"open_operations"`
	// LimitOperationsPerSecond and LimitBytesPerSecond limit each physical disk's sustained rates. An
	// idle disk accumulates the allowance of at most Burst.
	LimitOperationsPerSecond float64       `yaml:"limit_operations_per_second"`
	LimitBytesPerSecond      bytesize.Size `yaml:"limit_bytes_per_second"`
	Burst                    time.Duration `yaml:"burst"`
	// FlashLatency and FlashBytesPerSecond are the service time of each server's flash.
	FlashLatency        time.Duration `yaml:"flash_latency"`
	FlashBytesPerSecond bytesize.Size `yaml:"flash_bytes_per_second"`
}

// Catalog describes the synthetic videos.
type Catalog struct {
	SegmentBytes int `yaml:"segment_bytes"`
	// Bitrates replaces SegmentBytes. Each video has one of them, unless Ladder is set.
	Bitrates []Bitrate    `yaml:"bitrates"`
	Ladder   *Ladder      `yaml:"ladder"`
	Groups   []VideoGroup `yaml:"groups"`
	Drift    Drift        `yaml:"drift"`
	History  *History     `yaml:"history"`
}

// History is the view counts of the week before the run, which are drawn at random.
type History struct {
	// ViewsPerVideo is their mean over the library.
	ViewsPerVideo float64 `yaml:"views_per_video"`
	// Drift is the standard deviation of the logarithm of a video's popularity then over that in the run.
	Drift float64 `yaml:"drift"`
	// NewShare of the videos, whatever their popularity, have no views.
	NewShare float64 `yaml:"new_share"`
}

// Bitrate has a relative share of the videos, or of a ladder's viewers.
type Bitrate struct {
	Mbps   float64 `yaml:"mbps"`
	Weight float64 `yaml:"weight"`
}

// Ladder makes each video a packaged HLS directory with all bitrates and a separate audio rendition.
type Ladder struct {
	AudioMbps float64 `yaml:"audio_mbps"`
	// SwitchInterval is the mean media time between a player's switches; 0 means none after the start.
	SwitchInterval time.Duration `yaml:"switch_interval"`
	// Climb starts players on the lowest rung, and not on the one below their preferred rung.
	Climb bool `yaml:"climb"`
}

// Length has a relative share of a group's videos.
type Length struct {
	Length time.Duration `yaml:"length"`
	Weight float64       `yaml:"weight"`
}

// Sample makes a group stand for a catalog of Of videos on a fleet that is Stride times as large.
// Each of its first Head videos has the starts of Stride consecutive ranks. The other videos receive
// the remaining starts in rotation, so that their viewers share few reads, as in a long tail.
type Sample struct {
	Of     int     `yaml:"of"`
	Stride float64 `yaml:"stride"`
	Head   int     `yaml:"head"`
	// Skip is the number of top ranks that get no starts, because a CDN serves them wholly.
	Skip int `yaml:"skip"`
}

// VideoGroup is a set of videos with Zipf popularity. Weight is its relative share of the starts.
// Length is short for Lengths with one entry.
type VideoGroup struct {
	Videos  int           `yaml:"videos"`
	Length  time.Duration `yaml:"length"`
	Lengths []Length      `yaml:"lengths"`
	Zipf    float64       `yaml:"zipf"`
	Sample  *Sample       `yaml:"sample"`
	Weight  float64       `yaml:"weight"`
}

// Drift gives the top Ranks of each group to other videos once every Interval.
type Drift struct {
	Interval time.Duration `yaml:"interval"`
	Ranks    int           `yaml:"ranks"`
}

// LoadChange multiplies the arrival rate of ordinary viewers by Factor from At on.
type LoadChange struct {
	At     time.Duration `yaml:"at"`
	Factor float64       `yaml:"factor"`
}

// Player is a type of player. Weight is its relative share of the starts.
type Player struct {
	Weight float64       `yaml:"weight"`
	Buffer time.Duration `yaml:"buffer"`
	// BufferBytes extends Buffer to the duration of this many bytes, as hls.js does.
	BufferBytes bytesize.Size `yaml:"buffer_bytes"`
	NoCMCD      bool          `yaml:"no_cmcd"`
	// AnyGateway sends each request to a random gateway, as a per-request load balancer does.
	AnyGateway bool `yaml:"any_gateway"`
	// OwnConnections gives each viewer connections of its own, which it closes when it leaves. Otherwise all
	// viewers share theirs, as behind a proxy.
	OwnConnections bool `yaml:"own_connections"`
	// SeparateAudio requests every segment twice, the second time AudioDelay later, like a player
	// whose audio and video renditions are slices of one stored object.
	SeparateAudio bool          `yaml:"separate_audio"`
	AudioDelay    time.Duration `yaml:"audio_delay"`
	// Adaptation names the real player whose rules lower the rung when responses are slow. With
	// CMSD, the player also obeys the maximum bitrate in a response's CMSD-Dynamic header.
	Adaptation string `yaml:"adaptation"`
	CMSD       bool   `yaml:"cmsd"`
}

// The values of Player.Adaptation.
const (
	AdaptationHLSJS  = "hls.js"
	AdaptationShaka  = "shaka"
	AdaptationDashJS = "dash.js"
)

// Behavior describes what viewers do.
type Behavior struct {
	ResumeProbability float64 `yaml:"resume_probability"`
	// LeaveProbability is the share of viewers who leave after an exponential time with mean LeaveAfter.
	LeaveProbability float64       `yaml:"leave_probability"`
	LeaveAfter       time.Duration `yaml:"leave_after"`
	// WatchTime is the mean of the other viewers' exponential watch time; 0 means the video's length.
	WatchTime time.Duration `yaml:"watch_time"`
	// LinkSpeed is the mean ratio of a viewer's bandwidth to the bitrate; 0 means unlimited.
	LinkSpeed float64 `yaml:"link_speed"`
	// SeekInterval is the mean watch time between seeks; 0 means no seeks.
	SeekInterval time.Duration `yaml:"seek_interval"`
	// Retries is how often a viewer repeats a refused start, each time after Retry-After.
	Retries int `yaml:"retries"`
}

// BehaviorChange changes what the ordinary viewers do at At.
type BehaviorChange struct {
	At time.Duration `yaml:"at"`
	// SeekShare of the viewers seek once, LeaveShare leave and PauseShare pause for Pause, each at a random time within Spread.
	LeaveShare float64       `yaml:"leave_share"`
	SeekShare  float64       `yaml:"seek_share"`
	PauseShare float64       `yaml:"pause_share"`
	Pause      time.Duration `yaml:"pause"`
	Spread     time.Duration `yaml:"spread"`
	// SeekInterval and SwitchInterval replace those of Behavior and Ladder from At on, unless they are 0.
	SeekInterval   time.Duration `yaml:"seek_interval"`
	SwitchInterval time.Duration `yaml:"switch_interval"`
}

// Premiere is a crowd that arrives at a constant rate during Ramp and watches a video of its own
// from Position to the end. Share is its part of the scenario's load.
type Premiere struct {
	Name      string        `yaml:"name"`
	At        time.Duration `yaml:"at"`
	Ramp      time.Duration `yaml:"ramp"`
	Share     float64       `yaml:"share"`
	Length    time.Duration `yaml:"length"`
	Position  time.Duration `yaml:"position"`
	Announced bool          `yaml:"announced"`
	Limits    *Limits       `yaml:"limits"`
}

// The fault actions.
const (
	ActionPause   = "pause" // SIGSTOP, and SIGCONT after the duration
	ActionKill    = "kill"  // SIGKILL, and a restart after the duration
	ActionWipe    = "wipe"  // SIGKILL, and an immediate restart on an empty data directory
	ActionSlow    = "slow"  // service times multiplied by the factor for the duration; other roles run for 1/factor of the time
	ActionAdd     = "add"   // new storage nodes with the disks of the existing ones
	ActionDrain   = "drain"
	ActionRestart = "restart" // SIGTERM and a restart, of one node after another during the duration
)

// The fault targets, besides a role, a node's name, a zone and a premiere's name.
const (
	TargetAll       = "all"
	TargetHottest   = "hottest"
	TargetOnePerSet = "one-per-set"
)

// Fault applies Action to Count nodes of Target, and defines a window of the report unless it begins in the warm-up.
type Fault struct {
	Name     string        `yaml:"name"`
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	Action   string        `yaml:"action"`
	Target   string        `yaml:"target"`
	Count    int           `yaml:"count"`
	Factor   float64       `yaml:"factor"`
	Limits   *Limits       `yaml:"limits"`
}

// Uploads adds one video of Length every Interval during the run.
type Uploads struct {
	Interval time.Duration `yaml:"interval"`
	Length   time.Duration `yaml:"length"`
}

// Window is a period that is reported and checked separately.
type Window struct {
	Name     string        `yaml:"name"`
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	Limits   *Limits       `yaml:"limits"`
}

// Limits adjusts the smooth-stream limits of a window. The zero value is the standard limits.
type Limits struct {
	// Delay is the limit of the p99 startup and seek delays; the default is 2 s.
	Delay time.Duration `yaml:"delay" json:"delay_nanoseconds,omitempty"`
	// AdmittedOnly checks stalls only, so that starts may be refused or late.
	AdmittedOnly  bool    `yaml:"admitted_only" json:"admitted_only,omitempty"`
	NoRefusals    bool    `yaml:"no_refusals" json:"no_refusals,omitempty"`
	MinEfficiency float64 `yaml:"min_efficiency" json:"min_efficiency,omitempty"`
	// StallRatio replaces the limits on the stall ratio and on the stalled viewers, unless it is 0.
	StallRatio float64 `yaml:"stall_ratio" json:"stall_ratio,omitempty"`
	// IdleDisks allows refusals while the disks are idle, where the gateways are the bottleneck.
	IdleDisks bool `yaml:"idle_disks" json:"idle_disks,omitempty"`
	// MinSpareUse is the part of the capacity left by playback that pending copies must use.
	MinSpareUse float64 `yaml:"min_spare_use" json:"min_spare_use,omitempty"`
	// MinRepairs is the number of repairs that must complete.
	MinRepairs int64 `yaml:"min_repairs" json:"min_repairs,omitempty"`
	// MaxCatalogReads limits the bytes that the disks read, as a multiple of the catalog's, unless it is 0.
	MaxCatalogReads float64 `yaml:"max_catalog_reads" json:"max_catalog_reads,omitempty"`
}
