package kv

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestTimeoutOfARetryDoesNotHideTheRefusal(t *testing.T) {
	members, err := newMemberSet(0, serveMembers(t, delayedMember{}), nil)
	require.NoError(t, err)
	defer members.close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var callCount atomic.Int32
	_, err = readHedged(ctx, members, func(context.Context, pb.KVClient) (*pb.RangeResponse, error) {
		switch callCount.Add(1) {
		case 1:
			return nil, status.Error(codes.Unavailable, "shard_count is 1")
		case 3:
			cancel()
		}
		return nil, status.FromContextError(context.DeadlineExceeded).Err()
	})
	require.ErrorContains(t, err, "shard_count is 1")
}
