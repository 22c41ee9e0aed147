// Package backup copies the catalog to a file, and restores it into any number of shards.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const backupFormatVersion = 1

type backupHeader struct {
	FormatVersion int
	ClusterID     string
	CreatedAt     time.Time
}

// backupTrailer is read after the shards, so its counters cover everything in the backup.
type backupTrailer struct {
	Incarnation uint64
	LastNodeID  video.NodeID
}

type backupBatch struct {
	ShardIndex int
	Entries    []backupEntry
	Trailer    *backupTrailer
}

type backupEntry struct {
	_     struct{} `cbor:",toarray"`
	Key   string
	Value []byte
}

// entryBatch collects entries up to the limits of one transaction.
type entryBatch struct {
	entries []backupEntry
	bytes   int
}

// add appends entry and reports whether the batch is full.
func (b *entryBatch) add(entry backupEntry) bool {
	// Several shards may have a version's tombstone, and etcd refuses a transaction that writes a key twice.
	if strings.HasPrefix(entry.Key, schema.TombstonePrefix) && slices.ContainsFunc(b.entries, func(other backupEntry) bool { return other.Key == entry.Key }) {
		return false
	}
	b.entries, b.bytes = append(b.entries, entry), b.bytes+len(entry.Key)+len(entry.Value)
	return len(b.entries) == kv.EntriesPerBatch || b.bytes >= kv.BytesPerBatch
}

// take leaves the last of several entries for the next batch if they exceed BytesPerBatch.
func (b *entryBatch) take() []backupEntry {
	entries, byteCount := b.entries, b.bytes
	*b = entryBatch{}
	if last := len(entries) - 1; last > 0 && byteCount > kv.BytesPerBatch {
		b.add(entries[last])
		return entries[:last]
	}
	return entries
}

// Summary describes a backup that was written or restored.
type Summary struct {
	CreatedAt  time.Time `json:"created_at"`
	VideoCount int64     `json:"video_count"`
	KeyCount   int64     `json:"key_count"`
}

func (s *Summary) count(entries []backupEntry) {
	for _, entry := range entries {
		if s.KeyCount++; strings.HasPrefix(entry.Key, schema.CurrentPrefix) {
			s.VideoCount++
		}
	}
}

// isBackedUp excludes intents above all: one that is pending in a backup may commit afterwards, so
// aborting it after a restore would delete the fragments of an acknowledged upload or move.
func isBackedUp(key string) bool {
	for _, prefix := range []string{schema.CurrentPrefix, schema.ReplacedPrefix, schema.ExtrasPrefix, schema.PublicPrefix, schema.RetirementPrefix, schema.TombstonePrefix, schema.DeletionPrefix, schema.UnfinishedDeletePrefix, schema.UnfinishedPurgePrefix, schema.UsedRequestPrefix, schema.PurgeNoticePrefix, schema.NodePrefix, schema.RemovedNodePrefix, schema.DirectoriesPrefix, schema.PremierePrefix, schema.PopularityPrefix, schema.OriginPrefix} {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

// Write writes the catalog to output while the cluster runs. Each shard is read at one
// revision, so the backup has every write that was acknowledged before the call.
func Write(ctx context.Context, client *catalog.Catalog, clusterID string, output io.Writer) (Summary, error) {
	summary := Summary{CreatedAt: time.Now().UTC()}
	header := backupHeader{FormatVersion: backupFormatVersion, ClusterID: clusterID, CreatedAt: summary.CreatedAt}
	if err := cmp.Or(client.CheckRestoreComplete(ctx), client.CheckComplete(ctx)); err != nil {
		return summary, err
	}
	compressor := s2.NewWriter(output)
	defer compressor.Close()
	encoder := schema.CBOREncoding.NewEncoder(compressor)
	if err := encoder.Encode(header); err != nil {
		return summary, err
	}
	var mutex sync.Mutex
	err := client.ForEachShard(ctx, func(ctx context.Context, shard *kv.Shard) error {
		var batch entryBatch
		flush := func() error {
			mutex.Lock()
			defer mutex.Unlock()
			entries := batch.take()
			summary.count(entries)
			return encoder.Encode(backupBatch{ShardIndex: shard.Index, Entries: entries})
		}
		err := client.ScanPublishedShard(ctx, shard.Index, func(entry *mvccpb.KeyValue) error {
			if key := string(entry.Key); isBackedUp(key) && batch.add(backupEntry{Key: key, Value: entry.Value}) {
				return flush()
			}
			return nil
		})
		if err != nil {
			return err
		}
		return flush()
	})
	if err != nil {
		return summary, err
	}
	var trailer backupTrailer
	if trailer.Incarnation, trailer.LastNodeID, err = client.ReadCounters(ctx); err != nil {
		return summary, err
	}
	// An empty catalog may have replaced the members before a shard's scan.
	if err := cmp.Or(client.CheckRestoreComplete(ctx), client.CheckComplete(ctx)); err != nil {
		return summary, err
	}
	return summary, errors.Join(encoder.Encode(backupBatch{Trailer: &trailer}), compressor.Close())
}

// backupReader decodes a backup.
type backupReader struct {
	backupHeader
	backupTrailer // set by readBatches
	decoder       *cbor.Decoder
}

func newBackupReader(input io.Reader) (*backupReader, error) {
	reader := &backupReader{decoder: cbor.NewDecoder(s2.NewReader(input))}
	if err := reader.decoder.Decode(&reader.backupHeader); err != nil {
		return nil, fmt.Errorf("not a catalog backup: %w", err)
	}
	if reader.FormatVersion != backupFormatVersion {
		return nil, fmt.Errorf("backup has format version %d, expected %d", reader.FormatVersion, backupFormatVersion)
	}
	return reader, nil
}

// readBatches returns an error unless it has visited a complete backup.
func (r *backupReader) readBatches(visit func(backupBatch) error) error {
	for {
		var batch backupBatch
		if err := r.decoder.Decode(&batch); err != nil {
			return fmt.Errorf("backup is truncated or corrupt after %d decoded bytes: %w", r.decoder.NumBytesRead(), err)
		}
		if batch.Trailer != nil {
			r.backupTrailer = *batch.Trailer
			return nil
		}
		if batch.ShardIndex < 0 {
			return fmt.Errorf("backup has shard index %d, expected at least 0", batch.ShardIndex)
		}
		if err := visit(batch); err != nil {
			return err
		}
	}
}
