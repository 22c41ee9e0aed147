package manifest

import "strings"

// TrackDirectory holds the tracks of a title, each in a directory named by the hash of its content.
const TrackDirectory = "_tracks/"

// Part is an uploaded file from which tracks of a title are made.
type Part struct {
	Path string
	Size int
}

// GetTrackHash returns the hash in the path of a title's file, or "" if the file belongs to no track.
func GetTrackHash(filePath string) string {
	rest, found := strings.CutPrefix(filePath, TrackDirectory)
	if !found {
		return ""
	}
	hash, _, _ := strings.Cut(rest, "/")
	return hash
}
