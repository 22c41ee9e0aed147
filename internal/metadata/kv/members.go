package kv

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// CallTimeout bounds one read, one update with its retries, and the gap between chunks of a scan.
	CallTimeout = 10 * time.Second
	// A read asks the next member after 4 times the recent mean latency, within these limits, so
	// that members that are all slow do not also get every read.
	minHedgeDelay, maxHedgeDelay = 10 * time.Millisecond, 200 * time.Millisecond
	// One read in racePeriod goes to two members at once, so that the client finds the fastest.
	racePeriod = 16
	// retryDelay separates two attempts of one read on the same member.
	retryDelay       = 25 * time.Millisecond
	MaxResponseBytes = 64 << 20
	// streamWindowBytes limits what a member reads ahead for a listing that needs only one page.
	streamWindowBytes     = 128 << 10
	connectionWindowBytes = 4 << 20
)

// memberSet is an etcd KV client with one connection to each member of a shard. Unlike etcd's
// round-robin client, it hedges reads and keeps using the member that answered first, so a paused
// or partitioned member delays only the reads in flight, by the hedge delay.
type memberSet struct {
	pb.KVClient // nil: only Range and Txn are used
	shardIndex  int
	dialOptions []grpc.DialOption
	current     atomic.Pointer[connectionList]
	preferred   atomic.Int32 // modulo the number of connections
	meanLatency atomic.Int64 // of recent answers, in nanoseconds
	majority    majorityState
}

// connectionList is immutable.
type connectionList struct {
	addresses   []string
	connections []*grpc.ClientConn
	isReplaced  chan struct{}
}

func newMemberSet(shardIndex int, addresses []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*memberSet, error) {
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = grpccredentials.NewTLS(tlsConfig)
	}
	set := &memberSet{shardIndex: shardIndex, dialOptions: append(slices.Clip(options),
		grpc.WithTransportCredentials(security),
		grpc.WithNoProxy(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: maxReconnectDelay},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxResponseBytes)))}
	set.current.Store(&connectionList{isReplaced: make(chan struct{})})
	return set, set.setAddresses(addresses)
}

// setAddresses keeps the connections to the members that remain. Its calls must not overlap.
func (m *memberSet) setAddresses(addresses []string) error {
	previous := m.current.Load()
	if len(addresses) == 0 {
		return errors.New("0 members are configured, expected at least 1")
	} else if slices.Equal(slices.Sorted(slices.Values(addresses)), slices.Sorted(slices.Values(previous.addresses))) {
		return nil
	}
	next := &connectionList{addresses: addresses, isReplaced: make(chan struct{})}
	for _, address := range addresses {
		if index := slices.Index(previous.addresses, address); index >= 0 {
			next.connections = append(next.connections, previous.connections[index])
			continue
		}
		connection, err := grpc.NewClient("passthrough:///"+address, m.dialOptions...)
		if err != nil {
			next.closeExcept(previous.connections)
			return err
		}
		next.connections = append(next.connections, connection)
	}
	m.current.Store(next)
	m.preferred.Store(rand.Int32N(int32(len(addresses))))
	close(previous.isReplaced)
	previous.closeExcept(next.connections)
	return nil
}

func (l *connectionList) closeExcept(kept []*grpc.ClientConn) {
	for _, connection := range l.connections {
		if !slices.Contains(kept, connection) {
			_ = connection.Close() // fails only when already closed
		}
	}
}

func (m *memberSet) close() { m.current.Load().closeExcept(nil) }

func (m *memberSet) listConnections() []*grpc.ClientConn { return m.current.Load().connections }

// getClient returns the client of a value of preferred.
func (m *memberSet) getClient(member int32) pb.KVClient {
	connections := m.listConnections()
	return pb.NewKVClient(connections[int(member)%len(connections)])
}

// isTransient reports whether another attempt, on this or another member, may succeed.
func isTransient(err error) bool {
	code := status.Code(err)
	var etcdErr rpctypes.EtcdError
	if errors.As(err, &etcdErr) {
		code = etcdErr.Code()
	}
	// etcd reports a proposal that Raft dropped, for lack of a leader, with code Unknown.
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled || code == codes.Unknown ||
		errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) || errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner)
}

// newUnavailableError keeps only the text of a gRPC status: clientv3 replaces errors that wrap one.
func (m *memberSet) newUnavailableError(cause error) error {
	if grpcStatus, ok := status.FromError(cause); ok {
		cause = errors.New(grpcStatus.Message())
	}
	return fmt.Errorf("%w: shard %d: no answer from a majority of its %d members: %w", ErrUnavailable, m.shardIndex, len(m.listConnections()), cause)
}

// orderMembers returns first and then the other members in random order.
func (l *connectionList) orderMembers(first int32) []int32 {
	order := make([]int32, len(l.connections))
	for index := range order {
		order[index] = (first + int32(index)) % int32(len(order))
	}
	others := order[1:]
	rand.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	return order
}

// readHedged calls read on the preferred member, and on one more member after each hedge delay or
// failure. It returns the first answer. The context of a call ends when readHedged returns.
func readHedged[Response any](ctx context.Context, m *memberSet, read func(context.Context, pb.KVClient) (Response, error)) (Response, error) {
	type result struct {
		member   int32
		latency  time.Duration
		response Response
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	ctx, stopMonitoring := m.monitorCall(ctx)
	defer stopMonitoring()
	list := m.current.Load()
	results := make(chan result, len(list.connections)) // each member has at most one attempt in flight
	runAttempt := func(member int32) {
		startedAt := time.Now()
		response, err := read(ctx, pb.NewKVClient(list.connections[member]))
		results <- result{member, time.Since(startedAt), response, err}
	}
	first := m.preferred.Load()
	remainingMembers := list.orderMembers(first)
	if len(remainingMembers) > 1 && rand.N(racePeriod) == 0 {
		go runAttempt(remainingMembers[0])
		remainingMembers = remainingMembers[1:]
	}
	meanLatency := time.Duration(m.meanLatency.Load())
	hedgeDelay := min(max(4*meanLatency, minHedgeDelay), maxHedgeDelay)
	hedgeTimer := time.NewTimer(hedgeDelay)
	defer hedgeTimer.Stop()
	var none Response
	var lastErr error
	for {
		if len(remainingMembers) > 0 {
			go runAttempt(remainingMembers[0])
			remainingMembers = remainingMembers[1:]
			hedgeTimer.Reset(hedgeDelay)
		}
		select {
		case <-hedgeTimer.C:
		case <-list.isReplaced:
			return readHedged(ctx, m, read)
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), errMajorityLost) && lastErr != nil {
				lastErr = fmt.Errorf("%w: %s", errMajorityLost, status.Convert(lastErr).Message())
			}
			return none, m.newUnavailableError(cmp.Or(lastErr, context.Cause(ctx)))
		case answer := <-results:
			if answer.err == nil {
				if getStaleView(ctx) == nil {
					m.majority.recordAnswer(ctx)
				}
				m.preferred.CompareAndSwap(first, answer.member)
				m.meanLatency.Store(int64(meanLatency + (min(answer.latency, maxHedgeDelay)-meanLatency)/8))
				return answer.response, nil
			}
			if !isTransient(answer.err) {
				return none, answer.err
			}
			// The last retry may meet the deadline, which says nothing about the cause.
			if lastErr == nil || status.Code(answer.err) != codes.DeadlineExceeded {
				lastErr = answer.err
			}
			go func() {
				if waitUntilRetry(ctx, list.connections[answer.member]) {
					runAttempt(answer.member)
				}
			}()
		}
	}
}

// waitUntilRetry returns false if ctx ends first. It blocks while the member is unreachable: if each
// waiting read polled it, slow reads would saturate the client and so become slower still.
func waitUntilRetry(ctx context.Context, member *grpc.ClientConn) bool {
	return wait.Sleep(ctx, retryDelay) && member.WaitForStateChange(ctx, connectivity.TransientFailure)
}

func (m *memberSet) Range(ctx context.Context, request *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if getStaleView(ctx) != nil {
		return m.readStaleRange(ctx, request)
	}
	return readHedged(ctx, m, func(ctx context.Context, member pb.KVClient) (*pb.RangeResponse, error) {
		return member.Range(ctx, request)
	})
}

// Txn hedges a read. It sends a write once, to the preferred member: see Shard.Update.
func (m *memberSet) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if isReadOnly(request.Success) && isReadOnly(request.Failure) {
		if getStaleView(ctx) != nil {
			return m.readStaleTransaction(ctx, request)
		}
		return readHedged(ctx, m, func(ctx context.Context, member pb.KVClient) (*pb.TxnResponse, error) {
			return member.Txn(ctx, request)
		})
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	ctx, stopMonitoring := m.monitorCall(ctx)
	defer stopMonitoring()
	member := m.preferred.Load()
	response, err := m.getClient(member).Txn(ctx, request)
	if err != nil && isTransient(err) {
		m.preferred.CompareAndSwap(member, (member+1)%int32(len(m.listConnections())))
		err = m.newUnavailableError(err)
	}
	return response, err
}

func isReadOnly(operations []*pb.RequestOp) bool {
	for _, operation := range operations {
		if operation.GetRequestRange() == nil {
			return false
		}
	}
	return true
}
