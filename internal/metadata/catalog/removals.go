package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	removalSlotCount = 64
	// maxRemovalRounds bounds the reads of one ListRemovals.
	maxRemovalRounds = 64
)

// ErrRemovalsUnknown means that the removals since a revision can no longer be listed.
var ErrRemovalsUnknown = errors.New("the log of removed versions is incomplete")

func getRemovalSlot(version video.Version) byte { return version[0] % removalSlotCount }

// recordRemoval returns the operation that tells gateways about the removal of record.
func recordRemoval(record *video.Record) clientv3.Op {
	slotKey := fmt.Sprintf("%s%02x", schema.RemovalPrefix, getRemovalSlot(record.Version))
	return clientv3.OpPut(slotKey, schema.EncodeValue(record.Reference()))
}

// ListRemovals returns the versions that were removed from a shard after afterRevision, and the
// revision for the next call. That revision is also valid with ErrRemovalsUnknown.
func (c *Catalog) ListRemovals(ctx context.Context, shardIndex int, afterRevision int64) (removed []video.Reference, revision int64, err error) {
	shard := c.shards[shardIndex]
	latest, revision, err := shard.readCompleteWithRevision(ctx, clientv3.OpGet(schema.RemovalPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(afterRevision+1)))
	if err != nil {
		return nil, 0, err
	}
	// A restore restarts the revisions.
	if afterRevision == 0 || revision < afterRevision {
		return nil, revision, ErrRemovalsUnknown
	}
	for entries, round := latest[0], 0; len(entries) > 0; round++ {
		previousValues := make([]clientv3.Op, len(entries))
		for index, entry := range entries {
			var reference video.Reference
			if err := schema.DecodeValue(entry, &reference); err != nil {
				return nil, revision, errors.Join(ErrRemovalsUnknown, err)
			}
			removed = append(removed, reference)
			previousValues[index] = clientv3.OpGet(string(entry.Key), clientv3.WithRev(entry.ModRevision-1), clientv3.WithMinModRev(afterRevision+1))
		}
		results, err := shard.Read(ctx, previousValues...)
		if errors.Is(err, rpctypes.ErrCompacted) || round == maxRemovalRounds {
			return nil, revision, ErrRemovalsUnknown
		}
		if err != nil {
			return nil, 0, err
		}
		entries = slices.Concat(results...)
	}
	return removed, revision, nil
}
