package metadata

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/sovira/vodstore/internal/catalog"
)

const (
	// revisionsPerChunk keeps a chunk of records within gRPC's pooled buffers of 32 KiB.
	revisionsPerChunk = 128
	// Field numbers of mvccpb.KeyValue and pb.RangeResponse.
	keyField, versionField = 1, 4
	entriesField           = 2
)

// rangeStreamer answers the RangeStream calls that have one of package catalog's headers, at a
// fraction of etcd's cost. See journal/catalog-scans.md.
type rangeStreamer struct {
	server *etcdserver.EtcdServer
	slots  *semaphore.Weighted
}

func (r rangeStreamer) intercept(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	ctx := stream.Context()
	pageSize := metadata.ValueFromIncomingContext(ctx, catalog.PageSizeHeader)
	isUnordered := len(metadata.ValueFromIncomingContext(ctx, catalog.UnorderedHeader)) > 0
	if info.FullMethod != pb.KV_RangeStream_FullMethodName || (len(pageSize) == 0 && !isUnordered) {
		return next(service, stream)
	}
	request := &pb.RangeRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	if err := r.server.LinearizableReadNotify(ctx); err != nil {
		return err
	}
	if isUnordered {
		return r.sendUnordered(stream, request)
	}
	limit, err := strconv.Atoi(pageSize[0])
	if err != nil || limit < 1 || limit > catalog.MaxListLimit {
		return fmt.Errorf("%s is %q, expected 1 to %d", catalog.PageSizeHeader, pageSize[0], catalog.MaxListLimit)
	}
	request.Limit = int64(limit)
	const withTotalCount = false
	response, _, err := txn.Range(ctx, r.server.Logger(), r.server.KV(), request, withTotalCount)
	if err != nil {
		return err
	}
	return stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: response})
}

// sendUnordered reads the database in revision order, without the key index, and forwards the
// stored encoding of each key's newest revision.
func (r rangeStreamer) sendUnordered(stream grpc.ServerStream, request *pb.RangeRequest) error {
	scan := revisionScan{rangeStreamer: r, stream: stream, database: r.server.Backend(), last: r.server.KV().Rev()}
	// UnsafeRange cannot page through revisions that are still in the write buffer.
	scan.database.ForceCommit()
	// Up to the compacted revision each key occurs once, so only later revisions can supersede one.
	var compacted int64
	if err := scan.read(func(reader backend.UnsafeReader) error {
		compacted, _ = mvcc.UnsafeReadFinishedCompact(reader)
		return nil
	}); err != nil {
		return err
	}
	newest := map[string]mvcc.Revision{}
	err := scan.sendChunks(compacted+1, func(stored storedRevision) bool {
		if _, isKnown := newest[string(stored.key)]; isKnown || stored.version != 1 {
			newest[string(stored.key)] = stored.revision
		}
		return false
	})
	if err != nil {
		return err
	}
	return scan.sendChunks(1, func(stored storedRevision) bool {
		last, isKnown := newest[string(stored.key)]
		return stored.version > 0 && (!isKnown || last == stored.revision) &&
			bytes.Compare(stored.key, request.Key) >= 0 && bytes.Compare(stored.key, request.RangeEnd) < 0
	})
}

// revisionScan reads the writes up to revision last. They change only by compaction.
type revisionScan struct {
	rangeStreamer
	stream   grpc.ServerStream
	database backend.Backend
	last     int64
}

// storedRevision is one write in the database.
type storedRevision struct {
	revision mvcc.Revision
	key      []byte
	version  uint64 // 1 when the write created the key, 0 when it deleted it
}

// read calls task, which must be short because writers wait for it. A ConcurrentReadTx would not
// do: it can hold a stale copy of the write buffer, whose revisions would be returned twice.
func (s revisionScan) read(task func(backend.UnsafeReader) error) error {
	if err := s.slots.Acquire(s.stream.Context(), 1); err != nil {
		return err
	}
	defer s.slots.Release(1)
	reader := s.database.ReadTx()
	reader.RLock()
	defer reader.RUnlock()
	if s.server.Backend() != s.database {
		return errors.New("the leader has replaced the database during the scan")
	}
	if scheduled, _ := mvcc.UnsafeReadScheduledCompact(reader); scheduled > s.last {
		return fmt.Errorf("revision %d was compacted during the scan", s.last)
	}
	return task(reader)
}

// sendChunks sends the writes from revision first on that isSelected accepts. It sends empty
// chunks too, which tell the client that the scan makes progress.
func (s revisionScan) sendChunks(first int64, isSelected func(storedRevision) bool) error {
	next, end := mvcc.Revision{Main: first}, mvcc.RevToBytes(mvcc.Revision{Main: s.last + 1}, mvcc.NewRevBytes())
	var encoded []byte
	for isComplete := false; !isComplete; {
		err := s.read(func(reader backend.UnsafeReader) error {
			revisions, values := reader.UnsafeRange(schema.Key, mvcc.RevToBytes(next, mvcc.NewRevBytes()), end, revisionsPerChunk)
			encoded, isComplete = encoded[:0], len(values) < revisionsPerChunk
			for index, value := range values {
				stored := storedRevision{revision: mvcc.BytesToRev(revisions[index])}
				if err := stored.parse(value); err != nil {
					return err
				}
				if isSelected(stored) {
					encoded = protowire.AppendBytes(protowire.AppendTag(encoded, entriesField, protowire.BytesType), value)
				}
				next = mvcc.Revision{Main: stored.revision.Main, Sub: stored.revision.Sub + 1}
			}
			return nil
		})
		if err != nil {
			return err
		}
		response := &pb.RangeResponse{}
		response.ProtoReflect().SetUnknown(encoded) // marshaled verbatim, as the field Kvs
		if err := s.stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: response}); err != nil {
			return err
		}
	}
	return nil
}

// parse reads the key and version of an encoded mvccpb.KeyValue without allocating.
func (s *storedRevision) parse(encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[max(tagLength, 0):])
		if tagLength < 0 || valueLength < 0 {
			return fmt.Errorf("decode revision %d: %w", s.revision.Main, errors.Join(protowire.ParseError(tagLength), protowire.ParseError(valueLength)))
		}
		switch number {
		case keyField:
			s.key, _ = protowire.ConsumeBytes(encoded[tagLength:])
		case versionField:
			s.version, _ = protowire.ConsumeVarint(encoded[tagLength:])
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return nil
}
