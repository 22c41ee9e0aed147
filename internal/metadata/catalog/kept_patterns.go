package catalog

import (
	"context"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// copyPublicPatterns extends next to give target the patterns of source, and sets options.PublicPatterns to them.
func (s *shard) copyPublicPatterns(ctx context.Context, next *change, source, target *video.Record, options *CommitOptions) error {
	key := schema.FormatVersionKey(schema.PublicPrefix, source.Reference())
	stored, err := s.readPatterns(ctx, source.Reference())
	options.PublicPatterns = stored.patterns
	operations := putInitialPatterns(target, stored.patterns)
	if stored.getRevision() != 0 { // The copy counts as edited too, even if it is empty.
		operations = putPublicPatterns(target.Reference(), stored.patterns, patternOrder{Order: 2})
	}
	next.conditions, next.operations = append(next.conditions, kv.HasRevision(key, stored.revision)), append(next.operations, operations...)
	return err
}
