package api

import "time"

// LinkType selects what a link serves.
type LinkType string

// The types of links.
const (
	LinkHLS  LinkType = "hls"  // a playback path
	LinkDASH LinkType = "dash" // the same for DASH players
	LinkMP4  LinkType = "mp4"  // the uploaded MP4 file, for progressive playback
	LinkFile LinkType = "file" // a public file of a package, such as a poster
)

// Link is a signed path that needs no header and works on every gateway.
type Link struct {
	Path string `json:"path"`
	// ExpiresAt is absent from a link that does not expire.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// PurgeEvent is the body that gateways post to --purge-url.
type PurgeEvent struct {
	Event   string `json:"event"`
	VideoID string `json:"video_id"`
	Version string `json:"version"`
	// PathPrefix starts every path of the video, of all its versions.
	PathPrefix string `json:"path_prefix"`
}
