package media

import (
	"io"
	"slices"
)

// ServesPlaylists reports whether OpenWithEntry gives the package that serves playlists. An empty entryPath has the tolerance of FindEntry.
func ServesPlaylists(source io.ReaderAt, size int64, entryPath string, playlists []string) bool {
	if entryPath == "" {
		return FindEntry(source, size, playlists) == ""
	}
	asset, err := OpenWithEntry(source, size, entryPath)
	return err == nil && slices.Equal(asset.template.ListPackagedPlaylists(), playlists)
}
