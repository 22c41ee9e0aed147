package memoryetcd

import (
	"cmp"
	_ "unsafe" // for go:linkname

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/pkg/v3/adt"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/protobuf/proto"
)

// etcd exports these two checks only as part of a server with Raft.

//go:linkname checkTxnRequest go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc.checkTxnRequest
func checkTxnRequest(request *pb.TxnRequest, maxTxnOps int) error

//go:linkname checkIntervals go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc.checkIntervals
func checkIntervals(operations []*pb.RequestOp) (map[string]struct{}, adt.IntervalTree, error)

// maxRequestBytes is that of a metadata member.
const maxRequestBytes = 4 << 20

// validateTransaction returns the error with which etcd rejects request before applying it, or nil.
func validateTransaction(request *pb.TxnRequest) error {
	if proto.Size(request) > maxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	_, _, successErr := checkIntervals(request.Success)
	_, _, failureErr := checkIntervals(request.Failure)
	return cmp.Or(checkTxnRequest(request, int(embed.DefaultMaxTxnOps)), successErr, failureErr)
}
