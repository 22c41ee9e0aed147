package api

import "time"

// Version describes the current or a retained version of a video.
type Version struct {
	Version         string    `json:"version"`
	Current         bool      `json:"current"`
	CreatedAt       time.Time `json:"created_at"`
	Size            int64     `json:"size"`
	SHA256          string    `json:"sha256"`
	DurationSeconds float64   `json:"duration_seconds"`
	// StoredBytes is the space that the version's 12 fragments hold on the storage nodes.
	StoredBytes int64 `json:"stored_bytes"`
	// ExpiresAt is when a retained version is purged. It is absent for the current version.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// VersionList holds a video's current version, followed by its retained ones, the most recently
// replaced first. The totals also count the retained versions beyond the request's limit.
type VersionList struct {
	VideoID  string    `json:"video_id"`
	Versions []Version `json:"versions"`
	RetainedSpace
}

// RetainedSpace is the number of retained versions, and the sum of their StoredBytes.
type RetainedSpace struct {
	RetainedCount int   `json:"retained_count"`
	RetainedBytes int64 `json:"retained_bytes"`
}

// RetainedVideo is the space that one video's retained versions hold.
type RetainedVideo struct {
	VideoID string `json:"video_id"`
	RetainedSpace
}

// RetentionReport is the space that all retained versions hold, with the videos that hold the most.
type RetentionReport struct {
	Videos []RetainedVideo `json:"videos"`
	RetainedSpace
	// TrashCount and TrashBytes are the same for the versions of deleted videos, which the other fields omit.
	TrashCount int   `json:"trash_count"`
	TrashBytes int64 `json:"trash_bytes"`
}

// Purge is the result of purging retained versions.
type Purge struct {
	VideoID     string `json:"video_id"`
	PurgedCount int    `json:"purged_count"`
	FreedBytes  int64  `json:"freed_bytes"`
}
