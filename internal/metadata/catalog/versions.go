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
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// RetirementGrace is how long the copies of a deleted version or an aborted upload remain stored,
// for the reads and writes in flight.
const RetirementGrace = 5 * time.Second

// ErrVersionNotFound is ErrNotFound for one version of a video that may exist.
var ErrVersionNotFound = fmt.Errorf("%w", kv.ErrNotFound)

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
	return clientv3.OpPut(key, schema.EncodeValue(retirement))
}

// putRecord returns the operation that stores a current or replaced record.
func putRecord(record *video.Record) clientv3.Op {
	return clientv3.OpPut(schema.FormatRecordKey(record), schema.EncodeRecord(record))
}

// putExtras returns the operation that stores a batch of extra copies. Every transaction that
// changes a batch also rewrites the record, so the record's revision covers the whole placement.
func putExtras(reference video.Reference, batchID uint64, copies []video.Copy) clientv3.Op {
	return clientv3.OpPut(schema.FormatExtrasKey(reference, batchID), schema.EncodeCopies(copies))
}

// storedVersion is a placement as it was read at one revision.
type storedVersion struct {
	video.Placement
	revision int64
}

// isUnchanged is the condition that neither the record nor its extra copies have changed.
func (v *storedVersion) isUnchanged() clientv3.Cmp {
	return kv.HasRevision(schema.FormatRecordKey(&v.Record), v.revision)
}

// retirePlacement returns the operations that remove the keys of a version and retire all its copies.
func retirePlacement(placement *video.Placement, removal videostate.Removal, now time.Time) []clientv3.Op {
	reference := placement.Reference()
	return []clientv3.Op{
		clientv3.OpDelete(schema.FormatRecordKey(&placement.Record)),
		clientv3.OpDelete(schema.FormatVersionKey(schema.ExtrasPrefix, reference)+"/", clientv3.WithPrefix()),
		clientv3.OpDelete(schema.FormatVersionKey(schema.PublicPrefix, reference), clientv3.WithPrefix()),
		putRetirement(Retirement{Reference: reference, Copies: placement.ListCopies(), NotBefore: now.Add(RetirementGrace)}),
		putRemoval(reference, removal),
	}
}

func decodeVersion(record *mvccpb.KeyValue, extras []*mvccpb.KeyValue) (*storedVersion, error) {
	stored := &storedVersion{revision: record.ModRevision}
	if err := schema.DecodePlacement(record, extras, &stored.Placement); err != nil {
		return nil, err
	}
	return stored, nil
}

func newVersionNotFoundError(reference video.Reference) error {
	return fmt.Errorf("version %s of video %q: %w", reference.Version, reference.ID, ErrVersionNotFound)
}

func newVideoNotFoundError(id string) error { return fmt.Errorf("video %q: %w", id, kv.ErrNotFound) }

// readVersion returns a version as it is stored, also from the trash, or ErrNotFound.
func (s *shard) readVersion(ctx context.Context, reference video.Reference) (*storedVersion, error) {
	results, err := s.readComplete(ctx, append(listVersionReads(reference), clientv3.OpGet(schema.CurrentPrefix+reference.ID))...)
	if err != nil {
		return nil, err
	}
	for _, record := range slices.Concat(results[2], results[0]) {
		if stored, err := decodeVersion(record, results[1]); err != nil || stored.Version == reference.Version {
			return stored, err
		}
	}
	return nil, newVersionNotFoundError(reference)
}
