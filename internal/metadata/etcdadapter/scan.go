package etcdadapter

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	// chunkBytes keeps a chunk of records within gRPC's pooled buffers of 32 KiB.
	chunkBytes           = 30 << 10
	maxRevisionsPerChunk = 4096
	// Field numbers of mvccpb.KeyValue and pb.RangeResponse.
	keyField, versionField = 1, 4
	entriesField           = 2
)

// rangeStreamer answers the RangeStream calls that have one of package catalog's headers, at a
// fraction of etcd's cost. See journal/catalog-scans.md.
type rangeStreamer struct {
	server *etcdserver.EtcdServer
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

// sendUnordered reads a snapshot of the database in revision order, without the key index, and
// forwards the stored encoding of each key's newest revision. It allocates nothing for a record,
// because each garbage collection marks the whole key index.
func (r rangeStreamer) sendUnordered(stream grpc.ServerStream, request *pb.RangeRequest) error {
	snapshot := r.server.Backend().Snapshot()
	defer snapshot.Close()
	// etcd's snapshot embeds a bbolt transaction. Its own readers copy each range into new slices.
	database := snapshot.(interface{ Bucket([]byte) *bolt.Bucket })
	revisions := database.Bucket(schema.Key.Name()).Cursor()
	// Up to the compacted revision each key occurs once, so only later revisions can supersede one.
	var compacted mvcc.Revision
	if encoded := database.Bucket(schema.Meta.Name()).Get(schema.FinishedCompactKeyName); encoded != nil {
		compacted = mvcc.BytesToRev(encoded)
	}
	newest := map[string]mvcc.Revision{}
	err := sendRevisions(stream, revisions, compacted.Main+1, func(stored storedRevision) bool {
		if _, isKnown := newest[string(stored.key)]; isKnown || stored.version != 1 {
			newest[string(stored.key)] = stored.revision
		}
		return false
	})
	if err != nil {
		return err
	}
	return sendRevisions(stream, revisions, 1, func(stored storedRevision) bool {
		last, isKnown := newest[string(stored.key)]
		return stored.version > 0 && (!isKnown || last == stored.revision) &&
			bytes.Compare(stored.key, request.Key) >= 0 && bytes.Compare(stored.key, request.RangeEnd) < 0
	})
}

// storedRevision is one write in the database.
type storedRevision struct {
	revision mvcc.Revision
	key      []byte
	version  uint64 // 1 when the write created the key, 0 when it deleted it
}

// sendRevisions sends the writes from revision first on that isSelected accepts. It sends empty
// chunks too, which tell the client that the scan makes progress.
func sendRevisions(stream grpc.ServerStream, revisions *bolt.Cursor, first int64, isSelected func(storedRevision) bool) error {
	var chunk []byte
	for revision, value := revisions.Seek(mvcc.RevToBytes(mvcc.Revision{Main: first}, mvcc.NewRevBytes())); revision != nil; {
		chunk = chunk[:0]
		for count := 0; revision != nil && count < maxRevisionsPerChunk && len(chunk) < chunkBytes; count++ {
			stored := storedRevision{revision: mvcc.BytesToRev(revision)}
			if err := stored.parse(value); err != nil {
				return err
			}
			if isSelected(stored) {
				chunk = protowire.AppendBytes(protowire.AppendTag(chunk, entriesField, protowire.BytesType), value)
			}
			revision, value = revisions.Next()
		}
		response := &pb.RangeResponse{}
		response.ProtoReflect().SetUnknown(chunk) // marshaled verbatim, as the field Kvs
		if err := stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: response}); err != nil {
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
