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
