package api

// TrackList names the files from which the current version of a video is made.
type TrackList struct {
	VideoID string      `json:"video_id"`
	Version string      `json:"version"`
	Tracks  []TrackFile `json:"tracks"`
}

// TrackFile is a video, audio or subtitle file of a title.
type TrackFile struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}
