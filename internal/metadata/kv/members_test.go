package kv

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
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

// listingMember answers every Range at once, but a RangeStream only if it has a record.
type listingMember struct {
	delayedMember
	record *video.Record
}

func (m listingMember) RangeStream(_ *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if m.record == nil {
		<-stream.Context().Done()
		return stream.Context().Err()
	}
	entry := &mvccpb.KeyValue{Key: []byte(schema.FormatRecordKey(m.record)), Value: []byte(schema.EncodeRecord(m.record))}
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{entry}}})
}

func serveMembers(t *testing.T, members ...pb.KVServer) (addresses []string) {
	for _, member := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterKVServer(server, member)
		go func() { _ = server.Serve(listener) }() // returns when the server is stopped
		t.Cleanup(server.Stop)
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

func TestListingBypassesStalledMembers(t *testing.T) {
	addresses := serveMembers(t, listingMember{}, listingMember{}, listingMember{record: &video.Record{ID: "pilot"}})
	client, err := NewStore(Endpoints{Shards: [][]string{addresses}})
	require.NoError(t, err)
	defer client.Close()
	client.Shards[0].members.preferred.Store(0)
	ctx, cancel := context.WithTimeout(t.Context(), scanStallTimeout)
	defer cancel()
	page, err := client.Shards[0].ReceivePage(ctx, GetPrefixRange(schema.CurrentPrefix).NewRequest(), 10)
	require.NoError(t, err)
	require.Len(t, page, 1)
	require.Equal(t, "pilot", schema.ParseVideoID(page[0].Key))
}

func TestReadDoesNotPollUnreachableMember(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var isReachable atomic.Bool
	server := grpc.NewServer()
	pb.RegisterKVServer(server, delayedMember{})
	go func() { _ = server.Serve(gatedListener{listener, &isReachable}) }() // returns when the server is stopped
	defer server.Stop()
	members, err := newMemberSet(0, []string{listener.Addr().String()}, nil)
	require.NoError(t, err)
	defer members.close()
	time.AfterFunc(20*retryDelay, func() { isReachable.Store(true) })
	attemptCount := 0
	_, err = readHedged(t.Context(), members, func(ctx context.Context, member pb.KVClient) (*pb.RangeResponse, error) {
		attemptCount++
		return member.Range(ctx, &pb.RangeRequest{})
	})
	require.NoError(t, err)
	require.LessOrEqual(t, attemptCount, 2)
}

// gatedListener closes the connections that arrive while isOpen is false.
type gatedListener struct {
	net.Listener
	isOpen *atomic.Bool
}

func (l gatedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || l.isOpen.Load() {
			return connection, err
		}
		connection.Close()
	}
}

// The slow members answer within the hedge delay, so only a race can find the fast one.
func TestClientFindsFastestMember(t *testing.T) {
	const fastest, slowDelay = 2, 15 * time.Millisecond
	addresses := serveMembers(t, delayedMember{delay: slowDelay}, delayedMember{delay: slowDelay}, delayedMember{})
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

// electingMember fails its first RangeStream as a member does whose leader changes.
type electingMember struct {
	listingMember
	hasFailed atomic.Bool
}

func (m *electingMember) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	if !m.hasFailed.Swap(true) {
		return errors.New("etcdserver: leader changed")
	}
	return m.listingMember.RangeStream(request, stream)
}

func TestSnapshotScanStartsAgainAfterALeaderChange(t *testing.T) {
	member := &electingMember{listingMember: listingMember{record: &video.Record{ID: "pilot"}}}
	client, err := NewStore(Endpoints{Shards: [][]string{serveMembers(t, member)}})
	require.NoError(t, err)
	defer client.Close()
	entryCount := 0
	require.NoError(t, StreamSnapshot(t.Context(), client.Shards[0], GetPrefixRange(schema.CurrentPrefix), func(*mvccpb.KeyValue) error {
		entryCount++
		return nil
	}))
	require.Equal(t, 1, entryCount)
}
