package memoryetcd

import (
	"bytes"
	"context"
	"path"
	"slices"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// ConnectDiverged returns a client of 3 members of shard 0. Scans have all keys. The other reads of the first
// lackingCount members lack those with prefix, unless they also read another key.
func (s *Store) ConnectDiverged(prefix string, lackingCount *atomic.Int32) *catalog.Catalog {
	members := []string{"a", "b", "c"}
	serveCall := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		err := s.serveCall(ctx, method, request, reply, connection, nil)
		transaction, isTransaction := request.(*pb.TxnRequest)
		if isTransaction && slices.Index(members, path.Base(path.Dir(connection.Target()))) < int(lackingCount.Load()) &&
			!slices.ContainsFunc(transaction.Success, func(read *pb.RequestOp) bool {
				return !bytes.HasPrefix(read.GetRequestRange().GetKey(), []byte(prefix))
			}) {
			for _, result := range reply.(*pb.TxnResponse).Responses {
				result.GetResponseRange().Kvs = []*mvccpb.KeyValue{}
			}
		}
		return err
	}
	client, err := catalog.Connect(kv.Endpoints{Shards: [][]string{{"a/0", "b/0", "c/0"}}, DialOptions: append(s.getDialOptions(), grpc.WithUnaryInterceptor(serveCall))})
	require.NoError(s.t, err)
	s.t.Cleanup(client.Close)
	return client
}
