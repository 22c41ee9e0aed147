package upload

import (
	"errors"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// checkArchiveEntry fails before the transfer if s is a tar archive whose entry a gateway would refuse.
func (s *Source) checkArchiveEntry(entryPath string) error {
	header := make([]byte, min(s.Size, media.HeaderBytes))
	if err := track.ReadFull(s.content, header, 0); err != nil || !hlspackage.HasSignature(header) {
		return nil //nolint:nilerr // The upload reports a source that is unreadable or has changed.
	}
	files, err := hlspackage.ListFiles(s.content, s.Size)
	if err != nil {
		return nil //nolint:nilerr // The gateway reports an invalid archive.
	} else if entryPath != "" {
		return hlspackage.CheckEntry(s.content, files, entryPath)
	}
	files = slices.DeleteFunc(files, func(file *hlspackage.File) bool { return strings.Contains("/"+file.Path, "/.") })
	if err := hlspackage.CheckEntry(s.content, files, ""); errors.Is(err, hlspackage.ErrAmbiguous) {
		return err
	}
	return nil
}
