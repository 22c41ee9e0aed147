package etcdadapter

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	// chunkBytes keeps a chunk of records within gRPC's pooled buffers of 32 KiB.
	chunkBytes           = 30 << 10
	maxRevisionsPerChunk = 4096
	// Field numbers of mvccpb.KeyValue and pb.RangeResponse.
	keyField, versionField, valueField = 1, 4, 5
	entriesField                       = 2
)

// rangeStreamer answers the RangeStream calls that have one of package catalog's headers, at a
// fraction of etcd's cost. See journal/catalog-scans.md.
type rangeStreamer struct {
	server *Server
	nodes  *nodeScanner
}

func (r rangeStreamer) intercept(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	ctx := stream.Context()
	pageSize := metadata.ValueFromIncomingContext(ctx, kv.PageSizeHeader)
	isUnordered := len(metadata.ValueFromIncomingContext(ctx, kv.UnorderedHeader)) > 0
	if info.FullMethod != pb.KV_RangeStream_FullMethodName || (len(pageSize) == 0 && !isUnordered) {
		return next(service, stream)
	}
	request := &pb.RangeRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	if err := r.server.etcd.LinearizableReadNotify(ctx); err != nil {
		return err
	}
	if isSent, err := r.sendNodeRecords(stream); isSent || err != nil {
		return err
	}
	if isUnordered {
		return r.sendUnordered(stream, request)
	}
	limit, err := strconv.Atoi(pageSize[0])
	if err != nil || limit < 1 || limit > catalog.MaxListLimit {
		return fmt.Errorf("%s is %q, expected 1 to %d", kv.PageSizeHeader, pageSize[0], catalog.MaxListLimit)
	}
	request.Limit = int64(limit)
	const withTotalCount = false
	response, _, err := txn.Range(ctx, r.server.etcd.Logger(), r.server.etcd.KV(), request, withTotalCount)
	if err != nil {
		return err
	}
	return stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: response})
}

// sendNodeRecords answers a call that has catalog.NodeHeader, if the index is ready.
func (r rangeStreamer) sendNodeRecords(stream grpc.ServerStream) (isSent bool, err error) {
	var nodes []video.NodeID
	for _, text := range metadata.ValueFromIncomingContext(stream.Context(), catalog.NodeHeader) {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return false, fmt.Errorf("%s is %q, expected a node ID", catalog.NodeHeader, text)
		}
		nodes = append(nodes, video.NodeID(id))
	}
	if len(nodes) == 0 {
		return false, nil
	}
	return r.nodes.sendRecords(stream, nodes)
}

// sendUnordered reads a snapshot of the database in revision order, without the key index, and
// forwards the stored encoding of each key's newest revision. It allocates nothing for a record,
// because each garbage collection marks the whole key index.
func (r rangeStreamer) sendUnordered(stream grpc.ServerStream, request *pb.RangeRequest) error {
	database, newest := r.server.openRevisions(), map[string]mvcc.Revision{}
	defer database.Close()
	err := sendRevisions(stream, database.iterateFrom(mvcc.Revision{Main: database.compacted.Main + 1}), func(stored storedRevision) bool {
		stored.recordIfRewritten(newest)
		return false
	})
	if err != nil {
		return err
	}
	return sendRevisions(stream, database.iterateFrom(mvcc.Revision{}), func(stored storedRevision) bool {
		return stored.isCurrent(newest) && bytes.Compare(stored.key, request.Key) >= 0 && bytes.Compare(stored.key, request.RangeEnd) < 0
	})
}

// sendRevisions sends those of the encoded writes that isSelected accepts. It sends empty chunks too,
// which tell the client that the scan makes progress.
func sendRevisions(stream grpc.ServerStream, writes iter.Seq2[mvcc.Revision, []byte], isSelected func(storedRevision) bool) error {
	var chunk []byte
	sendChunk := func() error {
		response := &pb.RangeResponse{}
		response.ProtoReflect().SetUnknown(chunk) // marshaled verbatim, as the field Kvs
		chunk = chunk[:0]
		return stream.SendMsg(&pb.RangeStreamResponse{RangeResponse: response})
	}
	count := 0
	for revision, value := range writes {
		stored := storedRevision{revision: revision}
		if err := stored.parse(value); err != nil {
			return err
		}
		if isSelected(stored) {
			chunk = protowire.AppendBytes(protowire.AppendTag(chunk, entriesField, protowire.BytesType), value)
		}
		if count++; count%maxRevisionsPerChunk == 0 || len(chunk) >= chunkBytes {
			if err := sendChunk(); err != nil {
				return err
			}
		}
	}
	return sendChunk()
}
