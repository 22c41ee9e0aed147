package fetch

import "github.com/sovira/vodstore/internal/format/video"

// AddPendingLocalWindow adds a window of all objects after the first, whose reads never end.
func (r *Reader) AddPendingLocalWindow(version video.Version, layout *Layout) {
	r.localWindows.addWindow(localKey{version: version}, len(layout.Manifest.Objects), layout, 1)
}
