package gateway

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
)

// warningsTimeout bounds the time for which a record waits for the storage nodes.
const warningsTimeout = 2 * time.Second

// readWarnings returns the warnings in a version's manifest. A record stays readable without its
// storage nodes, so a failure becomes a warning too.
func (g *gateway) readWarnings(ctx context.Context, placement *video.Placement) []string {
	if media.IsCertainlySynthetic(&placement.Record) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, warningsTimeout)
	defer cancel()
	version, err := g.versions.openForDownload(ctx, placement)
	if err != nil {
		return []string{"the video's warnings cannot be read now: " + err.Error()}
	}
	return version.layout.Manifest.Warnings
}
