// Package api defines the JSON documents of vodstore's HTTP API.
package api

import "time"

// Video is the record of a video's current version.
type Video struct {
	ID              string    `json:"id"`
	Version         string    `json:"version"`
	CreatedAt       time.Time `json:"created_at"`
	Size            int64     `json:"size"`
	SHA256          string    `json:"sha256"`
	DurationSeconds float64   `json:"duration_seconds"`
	SegmentCount    int       `json:"segment_count"`
	// SourceName is the file's name, if the ID was derived from it and cannot spell it.
	SourceName string `json:"source_name,omitempty"`
	// Availability is absent if viewers can play the video at any time.
	Availability *Availability `json:"availability,omitempty"`
	// PlaybackPath is signed, expires, and works on every gateway.
	PlaybackPath      string    `json:"playback_path"`
	PlaybackExpiresAt time.Time `json:"playback_expires_at,omitzero"`
	// DASHPath is PlaybackPath for DASH players. It is empty in lists, and for a video without an MPD.
	DASHPath string `json:"dash_path,omitempty"`
	// Fragments[i] names the servers that hold fragment index i: the home server, then extra copies.
	Fragments [][]string `json:"fragments"`
	// Replicas names the servers that hold read replicas of the video, which total about ReplicaBytes.
	Replicas     []string `json:"replicas"`
	ReplicaBytes int64    `json:"replica_bytes,omitempty"`
	// Replaced is the version that this write replaced. Only the response to an upload or a rollback has it.
	Replaced *Version `json:"replaced,omitempty"`
	// ReplacedTrack is the file of the same name that the upload of a track replaced.
	ReplacedTrack *TrackFile `json:"replaced_track,omitempty"`
	// Warnings names the tracks that are stored but not served, and anything that will impair playback.
	// Lists have it only for a video whose record cannot be decoded, which has no Version.
	Warnings []string `json:"warnings,omitempty"`
}

// VideoList is one page of videos in ID order.
type VideoList struct {
	Videos []Video `json:"videos"`
	// ClusterID is the same on all gateways of a cluster. It is set only with with_cluster_id=true.
	ClusterID string `json:"cluster_id,omitempty"`
}

// Premiere announces that ExpectedViewers will start within RampSeconds after StartsAt.
type Premiere struct {
	VideoID         string    `json:"video_id,omitempty"` // in responses only
	StartsAt        time.Time `json:"starts_at"`
	RampSeconds     float64   `json:"ramp_seconds"`
	ExpectedViewers int       `json:"expected_viewers"`
}

// PremiereList is one page of the premieres whose ramp has not ended, in video ID order.
type PremiereList struct {
	Premieres []Premiere `json:"premieres"`
}

// Schedule is how the current plan reads one video.
type Schedule struct {
	VideoID string `json:"video_id"`
	Version string `json:"version"`
	// ReadsPerSecond is the measured rate of segments read from storage nodes.
	ReadsPerSecond float64         `json:"reads_per_second"`
	Copies         []ScheduledCopy `json:"copies"`
	// Bounds is absent while a server is overloaded or has no measured service model.
	Bounds *StallBounds `json:"bounds,omitempty"`
}

// ScheduledCopy is one copy of a fragment. The probabilities of a video's copies add up to 8.
type ScheduledCopy struct {
	Fragment    int     `json:"fragment"`
	Node        string  `json:"node"`
	Extra       bool    `json:"extra"`
	Up          bool    `json:"up"`
	Probability float64 `json:"probability"`
	Utilization float64 `json:"utilization"`
}

// StallBounds are the model's upper bounds for one playback of the whole video.
type StallBounds struct {
	// LateStartProbability bounds the chance that the first segment takes over DeadlineSeconds.
	DeadlineSeconds      float64 `json:"deadline_seconds"`
	LateStartProbability float64 `json:"late_start_probability"`
	MeanStartupSeconds   float64 `json:"mean_startup_seconds"`
	P99StartupSeconds    float64 `json:"p99_startup_seconds"`
	// MeanStallSeconds bounds the total stall time, and StallTailProbability the chance of any stall.
	MeanStallSeconds     float64 `json:"mean_stall_seconds"`
	StallTailProbability float64 `json:"stall_tail_probability"`
}

// Verification is the result of checking every block of every copy of one video.
type Verification struct {
	VideoID string `json:"video_id"`
	Version string `json:"version"`
	// HealthyFragments counts the intact home copies: 12 is complete, and 8 are needed to read.
	HealthyFragments int            `json:"healthy_fragments"`
	Copies           []VerifiedCopy `json:"copies"`
}

// VerifiedCopy is the result for one copy.
type VerifiedCopy struct {
	Fragment int    `json:"fragment"`
	Node     string `json:"node"`
	Extra    bool   `json:"extra"`
	// Replica marks a read replica, whose Fragment is 12.
	Replica bool      `json:"replica,omitempty"`
	State   CopyState `json:"state"`
	Detail  string    `json:"detail,omitempty"`
}

// CopyState is the outcome of verifying a copy.
type CopyState string

// The outcomes of verifying a copy.
const (
	CopyHealthy     CopyState = "healthy"
	CopyCorrupt     CopyState = "corrupt"
	CopyMissing     CopyState = "missing"
	CopyUnreachable CopyState = "unreachable"
)
