package service

import (
	"context"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/playback"
)

// warningsTimeout bounds the time for which a record waits for the storage nodes.
const warningsTimeout = 2 * time.Second

// ReadManifestFields adds the warnings and the DASH path. A record stays readable without its
// storage nodes, so a failure becomes a warning too.
func (s *Service) ReadManifestFields(ctx context.Context, placement *video.Placement, record *api.Video) {
	if media.IsCertainlySynthetic(&placement.Record) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, warningsTimeout)
	defer cancel()
	version, err := s.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		record.Warnings = []string{"the video's warnings cannot be read now: " + err.Error()}
		return
	}
	playback.AddManifestFields(record, version.Layout.Manifest)
}
