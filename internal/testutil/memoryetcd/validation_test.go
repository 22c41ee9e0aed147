package memoryetcd

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
)

func TestStoreRejectsTheTransactionsThatEtcdRejects(t *testing.T) {
	newPut := func(valueBytes int) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}}}
	}
	deletion := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("z")}}}
	nested := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{deletion}, int(embed.DefaultMaxTxnOps))}}}
	store := Start(t, 1)
	requireRejection := func(expected error, operations ...*pb.RequestOp) {
		_, err := store.shards[0].applyTransaction(&pb.TxnRequest{Success: operations})
		require.ErrorIs(t, err, expected)
	}
	requireRejection(rpctypes.ErrGRPCDuplicateKey, newPut(0), newPut(0))
	requireRejection(rpctypes.ErrGRPCDuplicateKey, deletion, newPut(0))
	requireRejection(rpctypes.ErrGRPCTooManyOps, nested)
	requireRejection(rpctypes.ErrGRPCRequestTooLarge, newPut(maxRequestBytes))
}
