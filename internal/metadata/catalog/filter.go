package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	// A filter reads firstFilterPageSize IDs from each shard, which is enough for a frequent word, and
	// then doubles the page up to maxFilterPageSize. A larger page would delay the member's lookups.
	firstFilterPageSize = 64
	maxFilterPageSize   = 4096
	concurrentLookups   = 16
)

// FilterLimits end a scan. ScannedCount and Duration are checked after each page of all shards.
type FilterLimits struct {
	MatchCount, ScannedCount int
	Duration                 time.Duration
}

// FilterResult is complete for the IDs up to NextAfter, or for all if that is empty.
type FilterResult struct {
	Matches      []*video.Placement
	ScannedCount int
	NextAfter    string
}

// FilterVideos returns, in ID order, the current versions whose ID is greater than after and
// satisfies isMatch, which is called concurrently. It reads the extra copies of the matches only.
func (c *Catalog) FilterVideos(ctx context.Context, after string, isMatch func(id, sourceName string) bool, limits FilterLimits) (result FilterResult, err error) {
	var matchedIDs []string
	startedAt := time.Now()
	for pageSize := firstFilterPageSize; ; pageSize = min(2*pageSize, maxFilterPageSize) {
		pages, matches := make([][]string, len(c.shards)), make([][]string, len(c.shards))
		err := c.forEachShard(ctx, func(ctx context.Context, shard *shard) (err error) {
			pages[shard.Index], matches[shard.Index], err = shard.listVideoIDs(ctx, after, pageSize, isMatch)
			return err
		})
		if err != nil {
			return result, err
		}
		// The round is complete up to the first ID at which a page or the list of matches is cut off.
		matchedIDs, after = slices.Sorted(slices.Values(slices.Concat(append(matches, matchedIDs)...))), schema.LastKey
		if len(matchedIDs) >= limits.MatchCount {
			after = matchedIDs[limits.MatchCount-1]
		}
		for _, page := range pages {
			if len(page) == pageSize {
				after = min(after, page[pageSize-1])
			}
		}
		matchedIDs = matchedIDs[:countThrough(matchedIDs, after)]
		for _, page := range pages {
			result.ScannedCount += countThrough(page, after)
		}
		if after == schema.LastKey {
			break
		}
		if len(matchedIDs) == limits.MatchCount || result.ScannedCount >= limits.ScannedCount || time.Since(startedAt) >= limits.Duration {
			result.NextAfter = after
			break
		}
	}
	result.Matches, err = c.getExistingVideos(ctx, matchedIDs)
	return result, err
}

// countThrough returns the number of sortedIDs that are not greater than last.
func countThrough(sortedIDs []string, last string) int {
	count, _ := slices.BinarySearch(sortedIDs, last+"\x00")
	return count
}

func (s *shard) listVideoIDs(ctx context.Context, after string, limit int, isMatch func(id, sourceName string) bool) (ids, matchedIDs []string, err error) {
	keys := kv.GetPrefixRange(schema.CurrentPrefix)
	keys.Start += max(after, video.StagingEnd) + "\x00"
	entries, err := s.readPage(ctx, keys.NewRequest(), limit)
	ids = make([]string, len(entries))
	for index, entry := range entries {
		var record video.Record
		if len(entry.Value) > 0 && entry.Value[0]&schema.SourceNameFlag != 0 {
			_ = schema.DecodeRecord(entry, &record) // An undecodable record fails only a filter that its ID satisfies.
		}
		if ids[index] = schema.ParseVideoID(entry.Key); isMatch(ids[index], record.SourceName) {
			matchedIDs = append(matchedIDs, ids[index])
		}
	}
	return ids, matchedIDs, err
}

// getExistingVideos returns the current versions of ids, omitting those that have been deleted.
func (c *Catalog) getExistingVideos(ctx context.Context, ids []string) ([]*video.Placement, error) {
	placements := make([]*video.Placement, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for index, id := range ids {
		group.Go(func() (err error) {
			if placements[index], err = c.GetVideo(ctx, id); err == nil || errors.Is(err, kv.ErrNotFound) {
				return nil
			}
			placements[index], err = listUndecodableVideo(id, err)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(placements, func(placement *video.Placement) bool { return placement == nil }), nil
}
