package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	removalSlotCount = 64
	// maxRemovalRounds bounds the reads of one ListRestrictions.
	maxRemovalRounds = 64
)

// ErrRemovalsUnknown means that the removals since a revision can no longer be listed.
var ErrRemovalsUnknown = errors.New("the log of removed versions is incomplete")

func getRemovalSlot(version video.Version) byte { return version[0] % removalSlotCount }

// Restriction tells gateways that they may no longer serve what they have looked up.
type Restriction struct {
	// Reference is a version that is gone for good, or has only an ID.
	video.Reference
	// Order, without a version, outdates each lookup of the ID whose video.Placement.GetVideoOrder is lower.
	Order uint64 `cbor:",omitempty"`
}

func putRestriction(restriction Restriction) clientv3.Op {
	slot := getRemovalSlot(restriction.Version)
	if restriction.Order > 0 {
		slot = byte(xxh3.HashString(restriction.ID) % removalSlotCount)
	}
	return clientv3.OpPut(fmt.Sprintf("%s%02x", schema.RemovalPrefix, slot), schema.EncodeValue(restriction))
}

// ListRestrictions returns those of a shard after afterRevision, and the
// revision for the next call. That revision is also valid with ErrRemovalsUnknown.
func (c *Catalog) ListRestrictions(ctx context.Context, shardIndex int, afterRevision int64) (restrictions []Restriction, revision int64, err error) {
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
			var restriction Restriction
			if err := schema.DecodeValue(entry, &restriction); err != nil {
				return nil, revision, errors.Join(ErrRemovalsUnknown, err)
			}
			restrictions = append(restrictions, restriction)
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
	return restrictions, revision, nil
}
