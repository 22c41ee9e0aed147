package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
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
	// emptyRevision is that of a shard without commits.
	emptyRevision = 1
)

// ErrRemovalsUnknown means that the removals since a cursor can no longer be listed.
var ErrRemovalsUnknown = errors.New("the log of removed versions is incomplete")

func getRemovalSlot(version video.Version) byte { return version[0] % removalSlotCount }

// Restriction tells gateways that they may no longer serve what they have looked up.
type Restriction struct {
	// Reference is a version that is gone for good, or has only an ID.
	video.Reference
	// Order, without a version, outdates each lookup of the ID whose video.Placement.GetVideoOrder is lower.
	Order uint64 `cbor:",omitempty"`
	// IsExtension means that the change at Order forbids nothing, so an outdated lookup stays usable. v0.8.0 ignores it.
	IsExtension bool `cbor:",omitempty"`
}

func putRestriction(restriction Restriction) clientv3.Op {
	slot := getRemovalSlot(restriction.Version)
	if restriction.Order > 0 {
		slot = byte(xxh3.HashString(restriction.ID) % removalSlotCount)
	}
	return clientv3.OpPut(fmt.Sprintf("%s%02x", schema.RemovalPrefix, slot), schema.EncodeValue(restriction))
}

// RemovalCursor identifies the last transaction that has logged a restriction. The zero value is unknown.
type RemovalCursor struct {
	Revision int64
	// checksum is that of the transaction's entries. A restore, or a restart on old disks, uses revisions again.
	checksum uint64
}

func sumChecksums(entries []*mvccpb.KeyValue, revision int64) (sum uint64) {
	for _, entry := range entries {
		if entry.ModRevision == revision {
			sum += xxh3.Hash(entry.Value)
		}
	}
	return sum
}

// ListRestrictions returns those of a shard that follow after, and the
// cursor for the next call. That cursor is also valid with ErrRemovalsUnknown.
func (c *Catalog) ListRestrictions(ctx context.Context, shardIndex int, after RemovalCursor) (restrictions []Restriction, next RemovalCursor, err error) {
	shard := c.shards[shardIndex]
	latest, err := shard.readComplete(ctx, clientv3.OpGet(schema.RemovalPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(after.Revision)))
	if err != nil {
		return nil, next, err
	}
	if len(latest[0]) == 0 && after.Revision > emptyRevision {
		return c.ListRestrictions(ctx, shardIndex, RemovalCursor{})
	}
	next.Revision = emptyRevision
	for _, entry := range latest[0] {
		next.Revision = max(next.Revision, entry.ModRevision)
	}
	next.checksum = sumChecksums(latest[0], next.Revision)
	var checksum uint64
	for entries, round := latest[0], 0; len(entries) > 0 && after.Revision != 0; round++ {
		checksum += sumChecksums(entries, after.Revision)
		var previousValues []clientv3.Op
		for _, entry := range entries {
			var restriction Restriction
			if entry.ModRevision == after.Revision {
				continue
			} else if err := schema.DecodeValue(entry, &restriction); err != nil {
				return nil, next, errors.Join(ErrRemovalsUnknown, err)
			}
			restrictions = append(restrictions, restriction)
			previousValues = append(previousValues, clientv3.OpGet(string(entry.Key), clientv3.WithRev(entry.ModRevision-1), clientv3.WithMinModRev(after.Revision)))
		}
		if len(previousValues) == 0 {
			break
		}
		results, err := shard.Read(ctx, previousValues...)
		if errors.Is(err, rpctypes.ErrCompacted) || round == maxRemovalRounds {
			return nil, next, ErrRemovalsUnknown
		}
		if err != nil {
			return nil, RemovalCursor{}, err
		}
		entries = slices.Concat(results...)
	}
	if after.Revision == 0 || checksum != after.checksum {
		return nil, next, ErrRemovalsUnknown
	}
	return restrictions, next, nil
}
