package playback

import (
	"bytes"
	"context"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// HasMP4Source reports whether version was uploaded as an MP4 or MOV file. It reads the first box,
// because FormatMP4 also describes a remuxed transport stream.
func (s *Server) HasMP4Source(ctx context.Context, version *versions.Version) (bool, error) {
	const boxHeaderBytes = 8
	if version.Layout.Manifest.Format != manifest.FormatMP4 {
		return false, nil
	}
	var header bytes.Buffer
	err := s.Downloads.Copy(ctx, &header, version.NewDownloadSource(), 0, boxHeaderBytes)
	return mp4.HasSignature(header.Bytes()), err
}
