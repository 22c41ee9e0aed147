package api

// Origin names the objects of a bucket from which a video was imported. It outlasts the video, so
// that no import stores the files of a deleted video under another ID.
type Origin struct {
	ID string `json:"id"`
	// Directory is a URL that ends with a slash. The other names are relative to it. For a video
	// of one object, it is that object's URL with a slash, and Files has only ".".
	Directory string `json:"directory"`
	// Entries are the names of the entry playlists and MPDs, without their extensions. An element
	// with :// is the S3 server, or renamed://PREFIX if a plan replaced the ID that was derived with PREFIX.
	Entries []string `json:"entries"`
	// Files are playlists and media files. The name of a series of segments has * in place of their number.
	Files []string `json:"files"`
}

// OriginList is a page of origins in ID order.
type OriginList struct {
	Origins []Origin `json:"origins"`
	// NextAfter is empty on the last page.
	NextAfter string `json:"next_after,omitempty"`
}
