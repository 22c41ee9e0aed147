package kv

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// simulatedShard has the members a, b and c. It is polled each second, as by a gateway.
type simulatedShard struct {
	*Shard
	dead, paused atomic.Value // strings of member names; in dead, a capital letter means that the last dial has timed out
	hasNoLeader  atomic.Bool
}

func (s *simulatedShard) serveCall(ctx context.Context, _ string, request, reply any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	read, _ := request.(*pb.RangeRequest)
	for name := path.Base(connection.Target()); ; {
		if strings.Contains(s.dead.Load().(string), name) {
			return status.Error(codes.Unavailable, "connection refused")
		} else if strings.Contains(s.dead.Load().(string), strings.ToUpper(name)) {
			return status.Error(codes.Unavailable, `connection error: desc = "transport: Error while dialing: dial tcp 192.0.2.1:1: i/o timeout"`)
		} else if !wait.Sleep(ctx, 5*time.Millisecond) {
			return status.FromContextError(ctx.Err()).Err()
		} else if !strings.Contains(s.paused.Load().(string), name) && (read.GetSerializable() || !s.hasNoLeader.Load()) {
			break
		}
	}
	if response, isTransaction := reply.(*pb.TxnResponse); isTransaction {
		response.Header, response.Responses = &pb.ResponseHeader{Revision: 9}, []*pb.ResponseOp{{}}
	}
	return nil
}

func (s *simulatedShard) setFaults(dead, paused string, hasNoLeader bool) {
	s.dead.Store(dead)
	s.paused.Store(paused)
	s.hasNoLeader.Store(hasNoLeader)
}

func runWithShard(t *testing.T, test func(*testing.T, *simulatedShard)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulatedShard{}
		s.setFaults("", "", false)
		store, err := NewStore(Endpoints{Shards: [][]string{{"a", "b", "c"}}, DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(s.serveCall)}})
		require.NoError(t, err)
		defer store.Close()
		store.MonitorMajorities()
		s.Shard = store.Shards[0]
		ctx, cancel := context.WithCancel(t.Context())
		go wait.Repeat(ctx, time.Second, func() { _, _ = s.Get(ctx, "key") })
		time.Sleep(time.Minute + 100*time.Millisecond)
		test(t, s)
		cancel()
		time.Sleep(time.Minute) // The probes end.
	})
}

func TestRequestsFailWithinASecondOnlyIfTheMajorityIsLost(t *testing.T) {
	for name, example := range map[string]struct {
		dead, paused string
		// detectionTime precedes the first request that must fail, which must succeed instead if it is negative.
		detectionTime time.Duration
	}{
		"2 are dead":             {dead: "ab"},
		"2 are paused":           {paused: "ab", detectionTime: CallTimeout + time.Second},
		"all are cut off":        {paused: "abc", detectionTime: CallTimeout + time.Second},
		"all lack CPU time":      {paused: "abc", detectionTime: -1},
		"all reach no other one": {detectionTime: CallTimeout + time.Second},
		"a slow election":        {dead: "a", detectionTime: -1},
		"1 dead, 1 redialled":    {dead: "aB", detectionTime: -1},
		"1 is paused":            {paused: "a", detectionTime: -1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithShard(t, func(t *testing.T, s *simulatedShard) {
				s.setFaults(example.dead, example.paused, true)
				time.Sleep(example.detectionTime)
				time.AfterFunc(8*time.Second, func() { s.setFaults("", "", false) })
				startedAt := time.Now()
				if _, err := s.Get(WithEarlyFailure(t.Context()), "key"); example.detectionTime < 0 {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, ErrUnavailable)
					require.Less(t, time.Since(startedAt), time.Second)
				}
				time.Sleep(time.Until(startedAt.Add(7800 * time.Millisecond)))
				_, err := s.Get(WithEarlyFailure(t.Context()), "key")
				require.NoError(t, err, "a request just before the majority returns")
			})
		})
	}
}

func TestRequestThatHasBegunWaitsForTheMajority(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *simulatedShard) {
		ctx := WithEarlyFailure(t.Context())
		_, err := s.Get(ctx, "key")
		require.NoError(t, err)
		s.setFaults("ab", "", true)
		time.AfterFunc(8*time.Second, func() { s.setFaults("", "", false) })
		_, err = s.Get(ctx, "key")
		require.NoError(t, err)
	})
}

type countingFallback struct {
	err                      error
	readCount, recordedCount atomic.Int32
}

func (f *countingFallback) PrepareRead(*Shard, []clientv3.Op) FallbackRead { return f }
func (f *countingFallback) RecordResult(ReadResult)                        { f.recordedCount.Add(1) }

func (f *countingFallback) Read(context.Context) (ReadResult, error) {
	f.readCount.Add(1)
	return ReadResult{Entries: make([][]*mvccpb.KeyValue, 1), Revision: 7}, f.err
}

func TestFallbackAnswersOnlyWhileTheShardIsSilent(t *testing.T) {
	runWithShard(t, func(t *testing.T, s *simulatedShard) {
		fallback := &countingFallback{}
		requireRead := func(expectedRevision int64, maxDelay time.Duration) {
			t.Helper()
			startedAt := time.Now()
			_, revision, err := s.ReadWithRevision(WithFallback(WithEarlyFailure(t.Context()), fallback), clientv3.OpGet("key"))
			require.Equal(t, expectedRevision, revision, err)
			require.LessOrEqual(t, time.Since(startedAt), maxDelay)
		}
		requireRead(9, 10*time.Millisecond)
		require.Equal(t, []int32{0, 1}, []int32{fallback.readCount.Load(), fallback.recordedCount.Load()})

		s.setFaults("", "abc", true)
		requireRead(7, suspicionDelay+lossCheckInterval)
		time.Sleep(2 * time.Second)
		requireRead(7, 0)
		fallback.err = errors.New("injected failure")
		time.AfterFunc(3*time.Second, func() { s.setFaults("", "", false) })
		requireRead(9, 4*time.Second)
		s.setFaults("abc", "", true)
		requireRead(0, time.Second)

		s.setFaults("", "", false)
		time.Sleep(time.Second)
		s.setFaults("a", "", true)
		time.AfterFunc(3*time.Second, func() { s.setFaults("a", "", false) })
		requireRead(9, 4*time.Second)
	})
}
