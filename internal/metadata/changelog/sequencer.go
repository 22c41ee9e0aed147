// Package changelog stores the ordered log of each shard's writes (journal/change-log.md). A write puts its
// entries under a key of its own, so writes do not conflict. Any process then numbers the entries of published writes.
package changelog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

const (
	// Retention and MaxEntryCount bound the log of a shard. That many entries take 80 to 250 MB.
	Retention     = 30 * 24 * time.Hour
	MaxEntryCount = 1_000_000

	// These keep a transaction within etcd's limits.
	writesPerSegment = 64
	writesPerPage    = 8 * writesPerSegment
)

// segment is consecutive entries of the log. Its key has the number of the last one, and the first entry of a log has 1.
type segment struct {
	// CreatedAt follows the publication of its writes.
	CreatedAt time.Time           `cbor:"1,keyasint"`
	Changes   []videostate.Change `cbor:"2,keyasint"`
}

func formatSegmentKey(lastNumber uint64) string {
	return fmt.Sprintf("%s%016x", schema.LogPrefix, lastNumber)
}

func parseSegmentKey(key []byte) (lastNumber uint64, err error) {
	return strconv.ParseUint(strings.TrimPrefix(string(key), schema.LogPrefix), 16, 64)
}

// PutNewChanges returns the operation that adds the entries of one write, which are of one ID, to its transaction.
func PutNewChanges(changes []videostate.Change) clientv3.Op {
	return clientv3.OpPut(schema.NewChangePrefix+changes[0].ID+schema.IDSeparator+rand.Text(), schema.EncodeValue(changes))
}

// parseID returns the <id> of <prefix><id>!<random>.
func parseID(entry *mvccpb.KeyValue) string {
	_, rest, _ := bytes.Cut(entry.Key, []byte("/"))
	id, _, _ := bytes.Cut(rest, []byte(schema.IDSeparator))
	return string(id)
}

// AppendNewChanges numbers the entries of all writes that were published before the call.
func AppendNewChanges(ctx context.Context, shard *kv.Shard, readClock func() time.Time) error {
	for keys := kv.GetPrefixRange(schema.NewChangePrefix); keys.Start < keys.End; {
		var nextStart string
		err := shard.Update(ctx, func(ctx context.Context) (next *kv.Change, err error) {
			next, nextStart, err = prepareSegments(ctx, shard, keys, readClock)
			return next, err
		})
		if err != nil {
			return err
		}
		keys.Start = nextStart
	}
	return nil
}

// prepareSegments moves the first writes of keys to the log, and returns where the remaining ones start.
func prepareSegments(ctx context.Context, shard *kv.Shard, keys kv.Range, readClock func() time.Time) (_ *kv.Change, nextStart string, err error) {
	writes, end, nextStart, err := readNewWrites(ctx, shard, keys)
	if err != nil || len(writes) == 0 {
		return nil, nextStart, err
	}
	// A write stores its pending key in its own transaction, so this later read has it until the publication.
	results, err := shard.Read(ctx, clientv3.OpGet(schema.PendingPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()), clientv3.OpGet(schema.UnspreadPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()))
	if err != nil {
		return nil, "", err
	}
	var lastNumber uint64
	endRevision, err := schema.DecodeOptionalValue(end, &lastNumber)
	firstPending, firstUnspread := findFirstRevisions(results[0]), findFirstRevisions(results[1])
	writes = slices.DeleteFunc(writes, func(write *mvccpb.KeyValue) bool {
		revision, isPending := firstPending[parseID(write)]
		return isPending && write.ModRevision >= revision
	})
	if err != nil || len(writes) == 0 {
		return nil, nextStart, err
	}
	next, byteCount, now := &kv.Change{Conditions: []clientv3.Cmp{kv.HasRevision(schema.LogEndKey, endRevision)}}, 0, readClock()
	// An empty shard may have replaced this one since the reads.
	next.Conditions = append(next.Conditions, kv.HasRevision(string(writes[0].Key), writes[0].ModRevision))
	for len(writes) > 0 && byteCount < kv.BytesPerBatch && len(next.Operations) < writesPerPage/writesPerSegment {
		created, operations := segment{CreatedAt: now}, []clientv3.Op{}
		for ; len(writes) > 0 && byteCount < kv.BytesPerBatch && len(operations) < writesPerSegment; writes = writes[1:] {
			write, id := writes[0], parseID(writes[0])
			var changes []videostate.Change
			if schema.DecodeValue(write, &changes) != nil { // Consumers must still learn that the video has changed.
				changes = []videostate.Change{{ID: id, Operation: videostate.OperationUnknown, UnixMicro: now.UnixMicro()}}
			}
			for index := range changes {
				changes[index].IsUnspread = firstUnspread[id] > 0
			}
			created.Changes, operations = append(created.Changes, changes...), append(operations, clientv3.OpDelete(string(write.Key)))
			byteCount += len(write.Key) + len(write.Value)
		}
		lastNumber += uint64(len(created.Changes))
		operations = append(operations, clientv3.OpPut(formatSegmentKey(lastNumber), schema.EncodeValue(created)))
		next.Operations = append(next.Operations, clientv3.OpTxn(nil, operations, nil))
	}
	if len(writes) > 0 {
		nextStart = keys.Start
	}
	next.Operations = append(next.Operations, clientv3.OpPut(schema.LogEndKey, schema.EncodeValue(lastNumber)))
	return next, nextStart, nil
}

// findFirstRevisions returns the lowest revision of each ID's keys.
func findFirstRevisions(entries []*mvccpb.KeyValue) map[string]int64 {
	revisions := map[string]int64{}
	for _, entry := range entries {
		id := parseID(entry)
		revisions[id] = min(cmp.Or(revisions[id], entry.ModRevision), entry.ModRevision)
	}
	return revisions
}

// readNewWrites returns, in commit order, all writes of the first IDs in keys. A condition on end, the entry of LogEndKey, covers them.
func readNewWrites(ctx context.Context, shard *kv.Shard, keys kv.Range) (writes, end []*mvccpb.KeyValue, nextStart string, err error) {
	response, err := shard.Txn(ctx).Then(clientv3.OpGet(schema.LogEndKey), clientv3.OpGet(keys.Start, clientv3.WithRange(keys.End), clientv3.WithLimit(writesPerPage))).Commit()
	if err != nil {
		return nil, nil, "", err
	}
	page := response.Responses[1].GetResponseRange()
	if writes, nextStart = page.GetKvs(), keys.End; page.GetMore() { // The keys of one ID are not in commit order, so all of them are needed.
		lastID := parseID(writes[len(writes)-1])
		lastKeys := kv.GetPrefixRange(schema.NewChangePrefix + lastID + schema.IDSeparator)
		results, err := shard.Read(ctx, clientv3.OpGet(lastKeys.Start, clientv3.WithRange(lastKeys.End)))
		if err != nil {
			return nil, nil, "", err
		}
		writes, nextStart = append(slices.DeleteFunc(writes, func(write *mvccpb.KeyValue) bool { return parseID(write) == lastID }), results[0]...), lastKeys.End
	}
	slices.SortFunc(writes, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	return writes, response.Responses[0].GetResponseRange().GetKvs(), nextStart, nil
}

// ListExpiredSegments returns the operation that deletes the segments which are older than Retention or beyond maxEntryCount, if there are
// any, and the number of their last entry.
func ListExpiredSegments(ctx context.Context, shard *kv.Shard, now time.Time, maxEntryCount uint64) (deletions []clientv3.Op, expiredNumber uint64, err error) {
	var lastNumber uint64
	if _, err := shard.ReadValue(ctx, schema.LogEndKey, &lastNumber); err != nil {
		return nil, 0, err
	}
	errRetained, excessEnd := errors.New("segment is retained"), formatSegmentKey(max(lastNumber, maxEntryCount)-maxEntryCount+1)
	err = shard.Scan(ctx, schema.LogPrefix, func(entry *mvccpb.KeyValue) error {
		var stored segment
		if key := string(entry.Key); key >= excessEnd && schema.DecodeValue(entry, &stored) == nil && now.Sub(stored.CreatedAt) <= Retention {
			return errRetained
		}
		deletions = []clientv3.Op{clientv3.OpDelete(schema.LogPrefix, clientv3.WithRange(string(entry.Key)+"\x00"))}
		if number, err := parseSegmentKey(entry.Key); err == nil {
			expiredNumber = number
		}
		return nil
	})
	if errors.Is(err, errRetained) {
		err = nil
	}
	return deletions, expiredNumber, err
}
