package kv

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// staleReadHeader, in a request, asks the member to return it with its ReplicaState.
const staleReadHeader = "vodstore-stale-read"

// ReplicaState describes what a member's replica is known to contain.
type ReplicaState struct {
	Incarnation uint64
	// Age is the time since which it may lack commits.
	Age time.Duration
}

// IsStaleRead reports whether the call of ctx, on a metadata member, needs the header of a ReplicaState.
func IsStaleRead(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, staleReadHeader)) > 0
}

// FormatHeader returns that of the response to a stale read, which must follow s.
func (s ReplicaState) FormatHeader() metadata.MD {
	return metadata.Pairs(staleReadHeader, fmt.Sprint(s.Incarnation, int64(s.Age)))
}

// Position is what a read of one shard is known to include: all commits up to Revision of Incarnation, and all from before CurrentAt.
type Position struct {
	Incarnation uint64
	Revision    int64
	CurrentAt   time.Time
}

// StaleView collects the positions of the reads of WithStaleReads.
type StaleView struct {
	mutex  sync.Mutex
	oldest Position
}

type staleViewKey struct{}

// WithStaleReads returns a context whose Get and read-only Txn any one member answers from its own
// replica, which may lack commits. They must be of one shard. Scans and writes are not affected.
func WithStaleReads(ctx context.Context) (context.Context, *StaleView) {
	view := &StaleView{}
	return context.WithValue(ctx, staleViewKey{}, view), view
}

func getStaleView(ctx context.Context) *StaleView {
	view, _ := ctx.Value(staleViewKey{}).(*StaleView)
	return view
}

// GetPosition returns a position that all answered reads include.
func (v *StaleView) GetPosition() Position {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.oldest
}

func (v *StaleView) addPosition(position Position) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.oldest.CurrentAt.IsZero() {
		position.Incarnation, position.Revision = min(position.Incarnation, v.oldest.Incarnation), min(position.Revision, v.oldest.Revision)
		if v.oldest.CurrentAt.Before(position.CurrentAt) {
			position.CurrentAt = v.oldest.CurrentAt
		}
	}
	v.oldest = position
}

type headedResponse interface{ GetHeader() *pb.ResponseHeader }

// readStale is readHedged for a serializable read.
func readStale[Response headedResponse](ctx context.Context, m *memberSet, read func(context.Context, pb.KVClient, grpc.CallOption) (Response, error)) (Response, error) {
	type answer struct {
		response Response
		position Position
	}
	first, err := readHedged(metadata.AppendToOutgoingContext(ctx, staleReadHeader, "1"), m, func(ctx context.Context, member pb.KVClient) (answer, error) {
		var header metadata.MD
		var state ReplicaState
		startedAt := time.Now()
		response, err := read(ctx, member, grpc.Header(&header))
		if err != nil {
			return answer{}, err
		} else if _, err := fmt.Sscan(append(header.Get(staleReadHeader), "")[0], &state.Incarnation, &state.Age); err != nil {
			return answer{}, status.Error(codes.Unavailable, "the member is of a release that reports no age of its replica")
		}
		return answer{response, Position{state.Incarnation, response.GetHeader().GetRevision(), startedAt.Add(-state.Age)}}, nil
	})
	if err == nil {
		getStaleView(ctx).addPosition(first.position)
	}
	return first.response, err
}

func (m *memberSet) readStaleRange(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	request = proto.CloneOf(request)
	request.Serializable = true
	return readStale(ctx, m, func(ctx context.Context, member pb.KVClient, option grpc.CallOption) (*pb.RangeResponse, error) {
		return member.Range(ctx, request, option)
	})
}

func (m *memberSet) readStaleTransaction(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	request = proto.CloneOf(request)
	for _, operation := range append(request.Success, request.Failure...) {
		operation.GetRequestRange().Serializable = true
	}
	return readStale(ctx, m, func(ctx context.Context, member pb.KVClient, option grpc.CallOption) (*pb.TxnResponse, error) {
		return member.Txn(ctx, request, option)
	})
}
