// Package memoryetcd answers a gRPC client's etcd calls from etcd's own storage engine, without
// Raft or a socket, so that it works in the simulated time of testing/synctest.
package memoryetcd

import (
	"context"
	"fmt"
	"io"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
)

var logger = zap.NewNop()

// History is the write transactions of each shard, in order.
type History [][]*pb.TxnRequest

// Store is a sharded metadata store. It is safe for concurrent use.
type Store struct {
	// LosesNextResponse applies the next write that it accepts, and then fails it.
	LosesNextResponse atomic.Pointer[func(context.Context) bool]
	// BeforeCall runs at the start of each call, and may block it.
	BeforeCall atomic.Pointer[func(shardIndex int)]
	// ReplicaAge is the time.Duration that a stale read reports.
	ReplicaAge atomic.Int64

	t      testing.TB
	mutex  sync.Mutex // guards shards, and makes each transaction atomic
	shards []*shard
}

type shard struct {
	backend backend.Backend
	keys    mvcc.KV
	history []*pb.TxnRequest
}

// Start returns an empty store, which ends with the test.
func Start(t testing.TB, shardCount int) *Store {
	store := &Store{t: t}
	store.Reset(make(History, shardCount))
	t.Cleanup(func() { store.Reset(nil) })
	return store
}

// Connect returns a client that is closed at the end of the test.
func (s *Store) Connect() *catalog.Catalog {
	endpoints := kv.Endpoints{DialOptions: s.getDialOptions()}
	for shardIndex := range s.GetHistory() {
		endpoints.Shards = append(endpoints.Shards, []string{strconv.Itoa(shardIndex)})
	}
	client, err := catalog.Connect(endpoints)
	require.NoError(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}

func (s *Store) getDialOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithUnaryInterceptor(s.serveCall), grpc.WithStreamInterceptor(s.openStream), grpc.WithTransportCredentials(insecure.NewCredentials())}
}

// CloseShards is the metadata members' part of a forced recovery.
func (s *Store) CloseShards() {
	for shardIndex := range s.GetHistory() {
		connection, err := grpc.NewClient(fmt.Sprint("passthrough:///", shardIndex), s.getDialOptions()...)
		require.NoError(s.t, err)
		require.NoError(s.t, registry.CloseShard(s.t.Context(), clientv3.NewKVFromKVClient(pb.NewKVClient(connection), nil), math.MaxUint64))
		require.NoError(s.t, connection.Close())
	}
}

// GetHistory returns what a member that stopped now would have on its disk.
func (s *Store) GetHistory() (history History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, current := range s.shards {
		history = append(history, slices.Clip(current.history))
	}
	return history
}

// Reset replaces the content, the revisions and the shard count by those of history.
func (s *Store) Reset(history History) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, previous := range s.shards {
		require.NoError(s.t, previous.keys.Close())
		require.NoError(s.t, previous.backend.Close())
	}
	s.shards = nil
	for _, requests := range history {
		config := backend.DefaultBackendConfig(logger)
		config.Path, config.UnsafeNoFsync, config.MmapSize, config.BatchInterval = filepath.Join(s.t.TempDir(), "db"), true, 64<<20, 10*time.Second
		next := &shard{backend: backend.New(config)}
		next.keys = mvcc.NewStore(logger, next.backend, &lease.FakeLessor{}, mvcc.StoreConfig{})
		for _, request := range requests {
			_, err := next.applyTransaction(request)
			require.NoError(s.t, err)
		}
		s.shards = append(s.shards, next)
	}
}

func (s *shard) applyTransaction(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := validateTransaction(request); err != nil {
		return nil, err
	}
	response, _, err := txn.Txn(context.Background(), logger, request, true, s.keys, &lease.FakeLessor{}, false)
	if err == nil && !txn.IsTxnReadonly(request) {
		s.history = append(s.history, request)
	}
	return response, err
}

func (s *Store) serveTransaction(ctx context.Context, connection *grpc.ClientConn, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	shardIndex, _ := strconv.Atoi(path.Base(connection.Target())) // Connect has formatted it.
	if beforeCall := s.BeforeCall.Load(); beforeCall != nil {
		(*beforeCall)(shardIndex)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	} else if shardIndex >= len(s.shards) {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	response, err := s.shards[shardIndex].applyTransaction(request)
	if accepts := s.LosesNextResponse.Load(); accepts != nil && !txn.IsTxnReadonly(request) && (*accepts)(ctx) {
		s.LosesNextResponse.Store(nil)
		return nil, rpctypes.ErrGRPCTimeout
	}
	return response, err
}

func (s *Store) serveRange(ctx context.Context, connection *grpc.ClientConn, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.serveTransaction(ctx, connection, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}})
	if err != nil {
		return nil, err
	}
	return response.Responses[0].GetResponseRange(), nil
}

func (s *Store) serveCall(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	for _, option := range options {
		if header, isStaleRead := option.(grpc.HeaderCallOption); isStaleRead {
			*header.HeaderAddr = kv.ReplicaState{Age: time.Duration(s.ReplicaAge.Load())}.FormatHeader()
		}
	}
	var response proto.Message
	switch request := request.(type) {
	case *pb.RangeRequest:
		response, err = s.serveRange(ctx, connection, request)
	case *pb.TxnRequest:
		response, err = s.serveTransaction(ctx, connection, request)
	default:
		panic(fmt.Sprintf("got a call of %s, expected Range or Txn", method))
	}
	if err == nil {
		proto.Merge(reply.(proto.Message), response)
	}
	return err
}

func (s *Store) openStream(ctx context.Context, _ *grpc.StreamDesc, connection *grpc.ClientConn, _ string, _ grpc.Streamer, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &rangeStream{read: func(request *pb.RangeRequest) (*pb.RangeResponse, error) {
		return s.serveRange(ctx, connection, request)
	}}, nil
}

// rangeStream is a RangeStream call with one chunk.
type rangeStream struct {
	grpc.ClientStream // nil: generated clients call only the methods below
	read              func(*pb.RangeRequest) (*pb.RangeResponse, error)
	response          *pb.RangeResponse
}

func (r *rangeStream) SendMsg(request any) (err error) {
	r.response, err = r.read(request.(*pb.RangeRequest))
	return err
}

func (r *rangeStream) CloseSend() error { return nil }

func (r *rangeStream) RecvMsg(reply any) error {
	if r.response == nil {
		return io.EOF
	}
	reply.(*pb.RangeStreamResponse).RangeResponse, r.response = r.response, nil
	return nil
}
