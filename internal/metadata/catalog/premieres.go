package catalog

import (
	"context"

	"github.com/sovira/vodstore/internal/format/video"
)

// PutPremiere creates or replaces the announced peak of premiere.VideoID.
func (c *Catalog) PutPremiere(ctx context.Context, premiere video.Premiere) error {
	return c.shards[0].setValue(ctx, premierePrefix+premiere.VideoID, encodeValue(premiere))
}

// DeletePremiere removes the announced peak of the video, if there is one.
func (c *Catalog) DeletePremiere(ctx context.Context, videoID string) error {
	return c.shards[0].setValue(ctx, premierePrefix+videoID, "")
}

// ListPremieres returns all announced peaks in ID order.
func (c *Catalog) ListPremieres(ctx context.Context) ([]video.Premiere, error) {
	return listValues[video.Premiere](ctx, c.shards[0], premierePrefix)
}
