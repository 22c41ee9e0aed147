package api

// PublicPatterns selects the files of a package that viewers may fetch although no playlist
// references them. A pattern has the syntax of path.Match, and selects a file or a whole directory.
type PublicPatterns struct {
	Patterns []string `json:"patterns"`
}

// PublicFiles lists the unreferenced files of a video's current version, and which of them are public.
type PublicFiles struct {
	VideoID      string             `json:"video_id"`
	Version      string             `json:"version"`
	Patterns     []string           `json:"patterns"`
	Unreferenced []UnreferencedFile `json:"unreferenced"`
}

// UnreferencedFile is a file of a package that no playlist references.
type UnreferencedFile struct {
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	Public bool   `json:"public"`
}
