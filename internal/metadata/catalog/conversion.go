package catalog

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/format/video"
)

// commitConversion extends next to replace current by its conversion (journal/package-layout.md).
func (s *shard) commitConversion(ctx context.Context, next *change, current currentVersion, converted *video.Record, options *CommitOptions) error {
	if current.record == nil || current.record.Version != converted.Origin {
		return fmt.Errorf("%w: version %s was replaced, deleted or converted during its conversion", video.ErrPreconditionFailed, converted.Origin)
	}
	if converted.SHA256 != current.record.SHA256 {
		return fmt.Errorf("%w: the conversion has SHA-256 %x, expected %x", video.ErrPreconditionFailed, converted.SHA256, current.record.SHA256)
	}
	converted.OrderDirectlyAfter(current.record)
	current.swap(next, converted, s.now().Add(options.RetainReplacedFor))
	return s.copyPublicPatterns(ctx, next, current.record, converted, options)
}

// copyPublicPatterns extends next to give target the patterns of source, and sets options.PublicPatterns to them.
// A conversion has the commit order of its origin, so only the order of its patterns shows which video.Hiding they follow.
func (s *shard) copyPublicPatterns(ctx context.Context, next *change, source, target *video.Record, options *CommitOptions) error {
	key := formatVersionKey(publicPrefix, source.Reference())
	stored, err := s.readPatterns(ctx, source.Reference())
	options.PublicPatterns, options.patternOrder = stored.patterns, 0
	operations := putInitialPatterns(target, stored.patterns)
	if stored.getRevision() != 0 { // The copy counts as edited too, even if it is empty.
		if target.IsConverted() {
			options.patternOrder = stored.order.Order
		}
		operations = putPublicPatterns(target.Reference(), stored.patterns, patternOrder{Order: max(2, options.patternOrder)})
	}
	next.conditions, next.operations = append(next.conditions, hasRevision(key, stored.revision)), append(next.operations, operations...)
	return err
}
