package changelog

import (
	"context"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Checkpoint identifies the writes of one shard up to one revision. The zero value is unknown.
type Checkpoint struct {
	isKnown               bool
	history, installation string
	lastNumber            uint64
	// segmentHash is that of the segment that ends at lastNumber, or 0 without one. A restart on old disks uses numbers again.
	segmentHash uint64
	// unnumberedKeys are those of the writes that are in no segment yet.
	unnumberedKeys map[string]bool
}

// CountUnnumberedWrites returns the number of keys that ListChangedIDs has read beside the segments. It grows without a controller.
func (c Checkpoint) CountUnnumberedWrites() int { return len(c.unnumberedKeys) }

// ListChangedIDs returns at least the IDs that were written between after and next, also by pending writes, or nil if those
// are unknown. next includes every commit from before the call.
func ListChangedIDs(ctx context.Context, read ShardReader, after Checkpoint) (isChanged map[string]bool, next Checkpoint, err error) {
	if !after.isKnown {
		results, err := read(ctx, clientv3.OpGet(schema.LogEndKey))
		if err != nil {
			return nil, next, err
		} else if _, err := schema.DecodeOptionalValue(results[0], &after.lastNumber); err != nil {
			return nil, next, err
		}
	}
	firstKey := formatSegmentKey(after.lastNumber)
	results, err := read(ctx,
		clientv3.OpGet(schema.HistoryKey), clientv3.OpGet(schema.InstallationKey), clientv3.OpGet(schema.LogEndKey),
		clientv3.OpGet(firstKey, clientv3.WithRange(formatSegmentKey(after.lastNumber+maxScanCount))),
		clientv3.OpGet(schema.NewChangePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	if err != nil {
		return nil, next, err
	}
	next = Checkpoint{isKnown: true, history: getOptionalValue(results[0]), installation: getOptionalValue(results[1]), unnumberedKeys: map[string]bool{}}
	if _, err := schema.DecodeOptionalValue(results[2], &next.lastNumber); err != nil {
		return nil, Checkpoint{}, err
	}
	segments, isChanged := results[3], map[string]bool{}
	if len(segments) > 0 && string(segments[0].Key) == firstKey {
		next.segmentHash, segments = xxh3.Hash(segments[0].Value), segments[1:]
	}
	isContinuous := after.isKnown && next.history == after.history && next.installation == after.installation && next.segmentHash == after.segmentHash
	number := after.lastNumber
	for _, entry := range segments {
		previousNumber, stored, err := decodeSegment(entry)
		if err != nil || previousNumber != number || len(stored.Changes) == 0 {
			return nil, Checkpoint{}, nil
		}
		for _, change := range stored.Changes {
			isChanged[change.ID] = true
		}
		number, next.segmentHash = number+uint64(len(stored.Changes)), xxh3.Hash(entry.Value)
	}
	if number != next.lastNumber {
		return nil, Checkpoint{}, nil
	}
	for _, entry := range results[4] {
		if next.unnumberedKeys[string(entry.Key)] = true; !after.unnumberedKeys[string(entry.Key)] {
			isChanged[parseID(entry)] = true
		}
	}
	if !isContinuous {
		return nil, next, nil
	}
	return isChanged, next, nil
}

func getOptionalValue(entries []*mvccpb.KeyValue) string {
	return string(append(entries, nil)[0].GetValue())
}
