package upload

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// isOtherSource reports whether the ID is probably the first of two paths from a pattern such as *. info describes the second.
func (c *Command) isOtherSource(ctx context.Context, info fs.FileInfo) bool {
	id := c.IDOrPath
	other, err := os.Stat(id)
	switch {
	case err != nil || filepath.Base(id) == info.Name() || os.SameFile(other, info):
		return false
	case discovery.HasVideoExtension(id):
		return true
	case filepath.Dir(filepath.Clean(id)) != filepath.Dir(filepath.Clean(c.Path)) || id == discovery.TrimExtension(info.Name()): // as in `upload pilot pilot.tar`
		return false
	case other.IsDir():
		return info.IsDir() || discovery.Directory(id).ContainsPlaylist()
	}
	header, _ := discovery.Directory("").ReadStart(ctx, discovery.File{Name: id, Size: other.Size()}, media.HeaderBytes) // An unreadable file is no source.
	return c.SegmentBytes > 0 || media.HasVideoSignature(header) || hlspackage.HasSignature(header)
}
