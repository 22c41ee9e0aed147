package kv

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A shard is suspected once a call has waited for suspicionDelay while no other was answered.
	suspicionDelay     = 200 * time.Millisecond
	probeTimeout       = 500 * time.Millisecond
	lossCheckInterval  = 50 * time.Millisecond
	minProbeInterval   = 250 * time.Millisecond
	maxReconnectDelay  = 500 * time.Millisecond
	earlyFailureWindow = maxReconnectDelay + 200*time.Millisecond
)

var errMajorityLost = errors.New("the majority is down or cut off")

// majorityState tells an election, a slow disk or a lack of CPU time, for which a call waits, from the loss of a shard's majority.
type majorityState struct {
	isMonitored atomic.Bool
	answeredAt  atomic.Pointer[time.Time] // of the last call that needed a majority, or the start of the monitoring

	mutex       sync.Mutex
	suspectedAt time.Time // the first suspicion since answeredAt
	probedAt    time.Time // the start of the last probe
	isProbing   bool
	failedAt    time.Time // the start of the last probe that has ended, if most members refused it
}

func (s *majorityState) recordAnswer(ctx context.Context) {
	s.answeredAt.Store(new(time.Now()))
	if failure, _ := ctx.Value(earlyFailureKey{}).(*earlyFailure); failure != nil {
		failure.hasAnswer.Store(true)
	}
}

func (s *majorityState) hasAnswerSince(since time.Time) bool {
	answeredAt := s.answeredAt.Load()
	return answeredAt != nil && answeredAt.After(since)
}

type earlyFailureKey struct{}

type earlyFailure struct {
	notBefore time.Time
	hasAnswer atomic.Bool
}

// WithEarlyFailure returns a context for one request of a client. Until one of its calls has been answered, they
// fail within a second if most members of their shard refuse connections, or it has been silent for CallTimeout. It requires Store.MonitorMajorities.
func WithEarlyFailure(ctx context.Context) context.Context {
	return context.WithValue(ctx, earlyFailureKey{}, &earlyFailure{notBefore: time.Now().Add(earlyFailureWindow)})
}

// MonitorMajorities makes each call that waits probe the members of its shard. The caller must read every shard about once a second.
func (s *Store) MonitorMajorities() {
	for _, shard := range s.Shards {
		shard.members.majority.isMonitored.Store(true)
		shard.members.majority.answeredAt.Store(new(time.Now()))
	}
}

// monitorCall returns the context of one call that needs a majority.
func (m *memberSet) monitorCall(ctx context.Context) (context.Context, context.CancelFunc) {
	if !m.majority.isMonitored.Load() || getStaleView(ctx) != nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(suspicionDelay, func() {
		failure, _ := ctx.Value(earlyFailureKey{}).(*earlyFailure)
		for isWaiting := true; isWaiting; isWaiting = wait.Sleep(ctx, lossCheckInterval) {
			isLost := !m.majority.hasAnswerSince(time.Now().Add(-suspicionDelay)) && m.suspectMajority()
			if isLost && failure != nil && !failure.hasAnswer.Load() && time.Now().After(failure.notBefore) {
				cancel(errMajorityLost)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// suspectMajority starts a probe if one is due. It reports whether most members are down, or no call has been answered for CallTimeout.
func (m *memberSet) suspectMajority() (isLost bool) {
	s := &m.majority
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.suspectedAt.IsZero() || s.hasAnswerSince(s.suspectedAt) {
		s.suspectedAt = time.Now()
	}
	if !s.isProbing && time.Since(s.probedAt) >= minProbeInterval {
		s.isProbing, s.probedAt = true, time.Now()
		go func() {
			isRefused := m.probeMembers()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.isProbing, s.failedAt = false, s.probedAt; !isRefused {
				s.failedAt = time.Time{}
			}
		}()
	}
	return !s.failedAt.IsZero() && !s.hasAnswerSince(s.failedAt) || time.Since(s.suspectedAt) >= CallTimeout
}

// isRefusal excludes a dial that has timed out. gRPC reports that until the next one succeeds, up to seconds after a partition has healed.
func isRefusal(err error) bool {
	message := status.Convert(err).Message()
	return status.Code(err) == codes.Unavailable && !strings.Contains(message, "i/o timeout") && !strings.Contains(message, context.DeadlineExceeded.Error())
}

// probeMembers reports whether the members that refuse a serializable read leave no majority. A silent member may only be slow.
func (m *memberSet) probeMembers() (isRefused bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	connections := m.listConnections()
	results := make(chan bool, len(connections))
	for _, connection := range connections {
		go func() {
			_, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte{0}, Serializable: true})
			results <- !isRefusal(err)
		}()
	}
	counts := map[bool]int{}
	for 2*counts[true] <= len(connections) && 2*counts[false] < len(connections) {
		counts[<-results]++
	}
	return 2*counts[true] <= len(connections)
}
