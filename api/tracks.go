package api

// TrackList names the files from which the current version of a video is made.
type TrackList struct {
	VideoID string      `json:"video_id"`
	Version string      `json:"version"`
	Tracks  []TrackFile `json:"tracks"`
	// Renditions are the audio, subtitles and captions among which a viewer chooses.
	Renditions []Rendition `json:"renditions,omitempty"`
}

// TrackFile is a video, audio or subtitle file of a title.
type TrackFile struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// Rendition is a track as players see it.
type Rendition struct {
	Type     string   `json:"type"` // audio, subtitles or closed-captions
	Label    string   `json:"label"`
	Language string   `json:"language"`
	Default  bool     `json:"default"`
	Forced   bool     `json:"forced"`
	Roles    []string `json:"roles,omitempty"`
}
