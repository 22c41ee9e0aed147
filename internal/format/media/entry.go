package media

import (
	"io"
	"path"
	"slices"
	"strings"
)

// FindEntry returns the argument of OpenWithEntry with which a package serves exactly playlists, or else exactly
// their HLS playlists: v0.7.0 also served the MPD of another title. It returns "" if none is needed or found.
func FindEntry(source io.ReaderAt, size int64, playlists []string) string {
	if len(playlists) == 0 {
		return ""
	}
	var hlsEntries []string
	for _, entryPath := range append([]string{""}, playlists...) {
		asset, err := OpenWithEntry(source, size, entryPath)
		if err != nil {
			continue
		} else if served := asset.template.ListPackagedPlaylists(); slices.Equal(served, playlists) {
			return entryPath
		} else if slices.Equal(omitMPDs(served), omitMPDs(playlists)) {
			hlsEntries = append(hlsEntries, entryPath)
		}
	}
	return append(hlsEntries, "")[0]
}

func omitMPDs(playlists []string) []string {
	return slices.DeleteFunc(slices.Clone(playlists), func(filePath string) bool { return strings.EqualFold(path.Ext(filePath), ".mpd") })
}
