package manifest

// ListPackagedPlaylists returns the sorted paths of the playlists and the MPD that a package serves, or nil for another format.
func (m *Manifest) ListPackagedPlaylists() (paths []string) {
	if m.Format != FormatPackage {
		return nil
	}
	for file := range m.Package.Files.All() {
		if file.Kind == KindPlaylist {
			paths = append(paths, file.Path)
		}
	}
	return paths
}
