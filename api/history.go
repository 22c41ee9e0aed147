package api

import "time"

// CursorNow is the cursor of the present end of the change log.
const CursorNow = "now"

// Change is one entry of the change log.
type Change struct {
	ID string `json:"id"`
	// Operation is upload, rollback, adopt, availability, public_files, delete, undelete, purge, erase, expire or unknown.
	Operation string    `json:"operation"`
	Time      time.Time `json:"time"`
	// Version is the one that the write has made current, changed or removed, if any.
	Version string `json:"version,omitempty"`
	// Token is the name of the API token, and Address the origin of the request. The cluster's own writes have neither.
	Token   string `json:"token,omitempty"`
	Address string `json:"address,omitempty"`
}

// ChangeList is one page of the change log, in commit order for each ID.
type ChangeList struct {
	Changes []Change `json:"changes"`
	// PurgesAfterExpiry has the purges of versions that had expired, and of which only a copy elsewhere is left. Changes removes each version once.
	PurgesAfterExpiry []Change `json:"purges_after_expiry,omitempty"`
	// Cursor continues after this page.
	Cursor string `json:"cursor"`
	// HasMore is false if the page has reached the end of the log. With a filter, a page may be empty before that.
	HasMore bool `json:"has_more"`
}

// DeletedVideo is a delete that can be undone. Its other fields describe the version that was current.
type DeletedVideo struct {
	ID              string    `json:"id"`
	Version         string    `json:"version"`
	Size            int64     `json:"size"`
	SHA256          string    `json:"sha256"`
	DurationSeconds float64   `json:"duration_seconds"`
	DeletedAt       time.Time `json:"deleted_at"`
	// DeletedBy is the name of the API token. It and Address are empty if the catalog was lost during a rebuild.
	DeletedBy string    `json:"deleted_by,omitempty"`
	Address   string    `json:"address,omitempty"`
	ExpiresAt time.Time `json:"expires_at"`
	// DeletedAgainAt is the time of the last delete that has found the video in the trash, and AlsoDeletedBy the first other token of one.
	DeletedAgainAt time.Time `json:"deleted_again_at,omitzero"`
	AlsoDeletedBy  string    `json:"also_deleted_by,omitempty"`
}

// TrashList is one page of the trash. The deletes of one ID are adjacent.
type TrashList struct {
	Videos []DeletedVideo `json:"videos"`
	// Cursor continues after this page. It is empty after the last.
	Cursor string `json:"cursor,omitempty"`
	// RetentionSeconds is how long the gateway's deletes can be undone.
	RetentionSeconds float64 `json:"retention_seconds"`
}
