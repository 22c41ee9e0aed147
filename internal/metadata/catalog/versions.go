package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
)

// RetirementGrace is how long the copies of a deleted version or an aborted upload remain stored,
// for the reads and writes in flight.
const RetirementGrace = 5 * time.Second

// ErrVersionNotFound is ErrNotFound for one version of a video that may exist.
var ErrVersionNotFound = fmt.Errorf("%w", ErrNotFound)

// Retirement is the evidence that copies are no longer referenced and never will be again. It is
// written in the transaction that removes the last reference.
type Retirement struct {
	Reference video.Reference
	Copies    []video.Copy
	NotBefore time.Time
}

// putRetirement returns the operation that stores retirement. Keys sort by NotBefore.
func putRetirement(retirement Retirement) clientv3.Op {
	key := fmt.Sprintf("%s%016x/%s", formatRetirementPrefix(retirement.NotBefore), rand.Uint64(), retirement.Reference.ID)
	return clientv3.OpPut(key, encodeValue(retirement))
}

// putRecord returns the operation that stores a current or replaced record.
func putRecord(record *video.Record) clientv3.Op {
	return clientv3.OpPut(formatRecordKey(record), encodeRecord(record))
}

// putExtras returns the operation that stores a batch of extra copies. Every transaction that
// changes a batch also rewrites the record, so the record's revision covers the whole placement.
func putExtras(reference video.Reference, batchID uint64, copies []video.Copy) clientv3.Op {
	return clientv3.OpPut(formatExtrasKey(reference, batchID), encodeCopies(copies))
}

// storedVersion is a placement as it was read at one revision.
type storedVersion struct {
	video.Placement
	revision int64
}

// isUnchanged is the condition that neither the record nor its extra copies have changed.
func (v *storedVersion) isUnchanged() clientv3.Cmp {
	return hasRevision(formatRecordKey(&v.Record), v.revision)
}

// retire returns the change that removes the version and retires all its copies.
func (v *storedVersion) retire(now time.Time) *change {
	return &change{conditions: []clientv3.Cmp{v.isUnchanged()}, operations: append(retirePlacement(&v.Placement, getRemovalOrder(&v.Record, now), now), recordRemoval(&v.Record))}
}

// retirePlacement returns the operations that remove the keys of a version and retire all its copies.
func retirePlacement(placement *video.Placement, removalOrder uint64, now time.Time) []clientv3.Op {
	reference := placement.Reference()
	return []clientv3.Op{
		clientv3.OpDelete(formatRecordKey(&placement.Record)),
		clientv3.OpDelete(formatVersionKey(extrasPrefix, reference)+"/", clientv3.WithPrefix()),
		clientv3.OpDelete(formatVersionKey(publicPrefix, reference), clientv3.WithPrefix()),
		putRetirement(Retirement{Reference: reference, Copies: placement.ListCopies(), NotBefore: now.Add(RetirementGrace)}),
		putRemovedVersion(reference, removalOrder),
	}
}

// decodeVersion decodes a record with those entries of extras that belong to its version.
func decodeVersion(record *mvccpb.KeyValue, extras []*mvccpb.KeyValue) (*storedVersion, error) {
	stored := &storedVersion{revision: record.ModRevision}
	if err := decodeRecord(record, &stored.Record); err != nil {
		return nil, err
	}
	if err := decodeReplicaSection(record.Key, &stored.Placement); err != nil {
		return nil, err
	}
	for _, entry := range extras {
		reference, err := parseVersionKey(entry.Key)
		if err != nil {
			return nil, err
		}
		if reference != stored.Reference() {
			continue
		}
		if stored.Extras, err = appendCopies(stored.Extras, entry); err != nil {
			return nil, err
		}
	}
	return stored, nil
}

// getVersionKeys returns the reads whose results selectVersion decodes.
func getVersionKeys(reference video.Reference) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpGet(currentPrefix + reference.ID),
		clientv3.OpGet(formatVersionKey(replacedPrefix, reference)),
		clientv3.OpGet(formatVersionKey(extrasPrefix, reference)+"/", clientv3.WithPrefix()),
	}
}

// selectVersion returns the current or replaced version in results, or ErrNotFound.
func selectVersion(reference video.Reference, results [][]*mvccpb.KeyValue) (*storedVersion, error) {
	for _, record := range slices.Concat(results[0], results[1]) {
		stored, err := decodeVersion(record, results[2])
		if err != nil || stored.Version == reference.Version {
			return stored, err
		}
	}
	return nil, fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, ErrVersionNotFound)
}

// readVersion returns the current or replaced version, or ErrNotFound.
func (s *shard) readVersion(ctx context.Context, reference video.Reference) (*storedVersion, error) {
	results, err := s.readComplete(ctx, getVersionKeys(reference)...)
	if err != nil {
		return nil, err
	}
	return selectVersion(reference, results)
}
