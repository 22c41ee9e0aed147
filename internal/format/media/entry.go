package media

import (
	"io"
	"slices"
)

// FindEntry returns the argument of OpenWithEntry with which a package serves exactly playlists. It returns "" if none is needed or found.
func FindEntry(source io.ReaderAt, size int64, playlists []string) string {
	if len(playlists) == 0 {
		return ""
	}
	for _, entryPath := range append([]string{""}, playlists...) {
		if asset, err := OpenWithEntry(source, size, entryPath); err == nil && slices.Equal(asset.template.ListPackagedPlaylists(), playlists) {
			return entryPath
		}
	}
	return ""
}
