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
func (s *shard) copyPublicPatterns(ctx context.Context, next *change, source, target *video.Record, options *CommitOptions) error {
	key := formatVersionKey(publicPrefix, source.Reference())
	options.PublicPatterns = nil
	revision, err := s.readValue(ctx, key, &options.PublicPatterns)
	next.conditions = append(next.conditions, hasRevision(key, revision))
	next.operations = append(next.operations, putInitialPatterns(target, options.PublicPatterns)...)
	return err
}
