package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// ListDeletedIDs reads up to limit keys, and returns the IDs among them that have a recorded delete or a deny list.
// after is empty, or the cursor of the previous call. The last cursor is empty.
func (c *Catalog) ListDeletedIDs(ctx context.Context, after string, limit int) (ids []string, cursor string, err error) {
	prefixes := []string{schema.DeletionPrefix, schema.PublicPrefix}
	indexText, lastKey, _ := strings.Cut(after, ":")
	rangeIndex, err := strconv.Atoi(indexText)
	if after != "" && (err != nil || rangeIndex < 0) {
		return nil, "", fmt.Errorf("%w %.40q, expected the next_after of a page", changelog.ErrInvalidCursor, after)
	}
	for ; rangeIndex < len(c.shards)*len(prefixes); rangeIndex, lastKey = rangeIndex+1, "" {
		shard, keys := c.shards[rangeIndex/len(prefixes)], kv.GetPrefixRange(prefixes[rangeIndex%len(prefixes)])
		keys.Start = max(keys.Start, lastKey+"\x00")
		request := keys.NewRequest()
		request.KeysOnly = true
		err = shard.runPublishedRead(ctx, func(ctx context.Context) ([]kv.Range, error) {
			page, err := shard.ReceivePage(ctx, request, limit)
			for _, entry := range page {
				id := schema.ParseVideoID(entry.Key)
				lastKey, limit = string(entry.Key), limit-1
				if (lastKey == schema.DeletionPrefix+id || lastKey == formatDenyListKey(id)) && id != siteID && !video.IsStagingID(id) {
					ids = append(ids, id)
				}
			}
			return nil, err
		})
		if err != nil || limit == 0 {
			return ids, fmt.Sprint(rangeIndex, ":", lastKey), err
		}
	}
	return ids, "", nil
}
