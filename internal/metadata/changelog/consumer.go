package changelog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// maxBatchEntries bounds the entries that one ReadBatch examines.
const maxBatchEntries = 4096

// Consumer names a task of the cluster that follows each shard's log with a stored cursor. Unlike a client, it
// keeps that cursor through a forced recovery, and continues at the oldest entry if it has fallen behind the retention.
type Consumer string

// The consumers. The names are a stored format.
const (
	ConsumerDeletes     Consumer = "deletes"
	ConsumerPurgeEvents Consumer = "purge-events"
)

func (c Consumer) formatKey() string { return schema.LogCursorPrefix + string(c) }

// Batch is the next entries of a consumer.
type Batch struct {
	// Changes are those that the consumer has selected.
	Changes []videostate.Change
	// FirstAppendedAt is the time of the first entry after the cursor, selected or not.
	FirstAppendedAt time.Time
	// Advance moves the cursor past the batch, unless another process has moved it. It is nil if there is no new entry.
	Advance *kv.Change
}

// BatchLimit ends a batch. A zero field is no limit.
type BatchLimit struct {
	AppendedBefore time.Time
	LastNumber     uint64
	// TaskCount may be exceeded by the batch's last entry.
	TaskCount int
}

func (l BatchLimit) excludes(number uint64, appendedAt time.Time, taskCount int) bool {
	return !l.AppendedBefore.IsZero() && appendedAt.After(l.AppendedBefore) || l.LastNumber > 0 && number > l.LastNumber || l.TaskCount > 0 && taskCount >= l.TaskCount
}

// ReadBatch returns the entries after the cursor and within limit, for which countTasks is positive.
func (c Consumer) ReadBatch(ctx context.Context, shard *kv.Shard, limit BatchLimit, countTasks func(*videostate.Change) int) (batch Batch, err error) {
	stored, err := shard.ReadKeys(ctx, c.formatKey(), schema.LogEndKey)
	var cursor, lastNumber uint64
	_ = stored.DecodeValue(c.formatKey(), &cursor) // Repeating entries is harmless.
	if err := cmp.Or(err, stored.DecodeValue(schema.LogEndKey, &lastNumber)); err != nil || cursor >= lastNumber {
		return batch, err
	}
	position, taskCount, errBatchEnd := cursor, 0, errors.New("the batch is complete")
	err = scanEntries(ctx, shard, cursor, func(change *videostate.Change, number uint64, appendedAt time.Time) error {
		if limit.excludes(number, appendedAt, taskCount) || position-cursor >= maxBatchEntries {
			return errBatchEnd
		} else if position == cursor {
			batch.FirstAppendedAt = appendedAt
		}
		position = number
		if count := countTasks(change); count > 0 {
			batch.Changes, taskCount = append(batch.Changes, *change), taskCount+count
		}
		return nil
	})
	if err != nil && !errors.Is(err, errBatchEnd) {
		return Batch{}, err
	} else if position > cursor {
		// An empty shard may replace this one, and must stay empty for a restore.
		conditions := append(stored.AreUnchanged(c.formatKey()), clientv3.Compare(clientv3.ModRevision(schema.LogEndKey), ">", 0))
		batch.Advance = &kv.Change{Conditions: conditions, Operations: []clientv3.Op{clientv3.OpPut(c.formatKey(), schema.EncodeValue(position))}}
	}
	return batch, nil
}

// ScanUnconsumed visits the entries that the consumer has yet to pass, also those that have no number yet.
func (c Consumer) ScanUnconsumed(ctx context.Context, shard *kv.Shard, visit func(*videostate.Change)) error {
	// An entry passes through the keys in the order of these reads, so none is missed.
	err := kv.ScanValues(ctx, shard, schema.NewChangePrefix, func(_ *mvccpb.KeyValue, changes []videostate.Change) error {
		for index := range changes {
			visit(&changes[index])
		}
		return nil
	})
	stored, readErr := shard.ReadKeys(ctx, c.formatKey())
	if err := cmp.Or(err, readErr); err != nil {
		return err
	}
	var cursor uint64
	_ = stored.DecodeValue(c.formatKey(), &cursor)
	return scanEntries(ctx, shard, cursor, func(change *videostate.Change, _ uint64, _ time.Time) error {
		visit(change)
		return nil
	})
}

// scanEntries visits the retained entries after afterNumber.
func scanEntries(ctx context.Context, shard *kv.Shard, afterNumber uint64, visit func(_ *videostate.Change, number uint64, appendedAt time.Time) error) error {
	return shard.ScanRange(ctx, kv.Range{Start: formatSegmentKey(afterNumber + 1), End: kv.GetPrefixRange(schema.LogPrefix).End}, func(entry *mvccpb.KeyValue) error {
		number, stored, err := decodeSegment(entry)
		for index := 0; index < len(stored.Changes) && err == nil; index++ {
			if number++; number > afterNumber {
				err = visit(&stored.Changes[index], number, stored.CreatedAt)
			}
		}
		return err
	})
}
