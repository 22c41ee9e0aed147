package catalog

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// delayedMember answers every Range after a delay.
type delayedMember struct {
	pb.UnimplementedKVServer
	delay time.Duration
}

func (m delayedMember) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	time.Sleep(m.delay)
	return &pb.RangeResponse{}, nil
}

// The slow members answer within the hedge delay, so only a race can find the fast one.
func TestClientFindsFastestMember(t *testing.T) {
	const fastest, slowDelay = 2, 15 * time.Millisecond
	var addresses []string
	for _, delay := range []time.Duration{slowDelay, slowDelay, 0} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKVServer(server, delayedMember{delay: delay})
		go func() { _ = server.Serve(listener) }() // returns when the server is stopped
		t.Cleanup(server.Stop)
		addresses = append(addresses, listener.Addr().String())
	}
	members, err := newMemberSet(0, addresses, nil)
	require.NoError(t, err)
	defer members.close()
	members.preferred.Store(0)
	members.meanLatency.Store(int64(maxHedgeDelay))
	for readCount := 0; members.preferred.Load() != fastest; readCount++ {
		require.Less(t, readCount, 60*racePeriod, "reads without preferring member %d", fastest)
		_, err := members.Range(t.Context(), &pb.RangeRequest{})
		require.NoError(t, err)
	}
}
