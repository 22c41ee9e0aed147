package api

import "time"

// DelayKind says what a viewer experienced.
type DelayKind string

// The kinds of delays.
const (
	// DelayStall is a segment that came or failed after the buffer had run out, or a seek that took over 2 s.
	DelayStall DelayKind = "stall"
	// DelaySlow is a segment that took over 2 s or failed, which the buffer covered.
	DelaySlow DelayKind = "slow"
	// DelayReported is a segment that was ready in time, but whose CMCD says that the buffer had run out before.
	DelayReported DelayKind = "reported"
	// DelayStart is a start that was refused, failed or took over 2 s.
	DelayStart DelayKind = "start"
)

// DelayKinds lists all kinds.
var DelayKinds = []DelayKind{DelayStall, DelaySlow, DelayReported, DelayStart}

// MaxDelays is the most delays that one request returns.
const MaxDelays = 1000

// DelayFilter selects delays. Each zero field selects all.
type DelayFilter struct {
	Session, Stream, VideoID string
	Kind                     DelayKind
	Since, Until             time.Time
	// Limit is the number of the newest ones. 0 means 100.
	Limit int
}

// DelayList has the newest delays first.
type DelayList struct {
	Delays []Delay `json:"delays"`
	// MatchCount includes those beyond the limit.
	MatchCount int `json:"match_count"`
	// CompleteSince is the time from which no gateway that answered has discarded a delay of the selected kind, or restarted.
	CompleteSince time.Time `json:"complete_since"`
	// UnreachableGateways are missing from the list.
	UnreachableGateways []string `json:"unreachable_gateways,omitempty"`
}

// Delay is one playback request that was late or failed.
type Delay struct {
	// Time is the request's arrival at Gateway.
	Time    time.Time `json:"time"`
	Kind    DelayKind `json:"kind"`
	Gateway string    `json:"gateway"`
	VideoID string    `json:"video_id"`
	// ReadingGateway, if set, has the viewer's connection, and read the segment on Gateway's order.
	ReadingGateway string `json:"reading_gateway,omitempty"`
	// Session is the CMCD key sid. Stream identifies one start, also without CMCD.
	Session string `json:"session,omitempty"`
	Stream  string `json:"stream,omitempty"`
	// Resource is the URI within the stream. BufferSeconds is what the player had left to play, reported or inferred.
	Resource      string  `json:"resource,omitempty"`
	BufferSeconds float64 `json:"buffer_seconds"`
	// Seconds is the time until the response was ready. LookupSeconds of it found the stream's owner and opened the video, or
	// awaited admission. ReadSeconds read from storage nodes. The rest waited for a gateway or another request's read.
	Seconds       float64 `json:"seconds"`
	LookupSeconds float64 `json:"lookup_seconds"`
	ReadSeconds   float64 `json:"read_seconds"`
	// Servers are those that the read waited for, the longest first.
	Servers []ServerDelay `json:"servers,omitempty"`
	Error   string        `json:"error,omitempty"`
	// Cause summarizes the other fields in words.
	Cause string `json:"cause"`
}

// ServerDelay is the wait for one storage node.
type ServerDelay struct {
	Node string `json:"node"`
	// Seconds may be up to 1 s too low.
	Seconds float64 `json:"seconds"`
	// Unresponsive means that the node did not answer heartbeats meanwhile.
	Unresponsive bool `json:"unresponsive,omitempty"`
	// Disk is the data directory with the copy. It is empty if the node does not tell.
	Disk string `json:"disk,omitempty"`
	// QueueSeconds and ServiceSeconds divide the disk operation's time. They are 0 if the node remembers no slow one.
	QueueSeconds   float64 `json:"queue_seconds,omitempty"`
	ServiceSeconds float64 `json:"service_seconds,omitempty"`
}
