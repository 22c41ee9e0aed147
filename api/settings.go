package api

// VideoSettings is what is needed, besides its source, to store a video's current version again.
type VideoSettings struct {
	ID      string `json:"id"`
	Version string `json:"version"`
	Size    int64  `json:"size"`
	SHA256  string `json:"sha256"`
	// Format is synthetic, mp4, matroska, mpegts, hls (any package) or title.
	Format       string `json:"format"`
	SourceName   string `json:"source_name,omitempty"`
	SegmentBytes int    `json:"segment_bytes,omitempty"`
	// Playlists are the playlists and the MPD of a package that are served, sorted. They identify its entry.
	Playlists      []string `json:"playlists,omitempty"`
	PublicPatterns []string `json:"public_patterns,omitempty"`
	// HiddenPatterns is PublicFiles.HiddenPatterns, and HiddenFiles are the paths in this version that it selects.
	HiddenPatterns []string `json:"hidden_patterns,omitempty"`
	HiddenFiles    []string `json:"hidden_files,omitempty"`
	// Hides has HiddenPatterns with their exceptions.
	Hides       []HideEntry `json:"hides,omitempty"`
	Period      Period      `json:"period,omitzero"`
	IsWithdrawn bool        `json:"withdrawn,omitempty"`
}
