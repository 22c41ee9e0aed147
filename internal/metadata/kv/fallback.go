package kv

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// maxPollGap exceeds the time between two answers of a shard that Store.MonitorMajorities requires.
const maxPollGap = 1500 * time.Millisecond

// ReadResult is that of Shard.ReadWithRevision. It is immutable.
type ReadResult struct {
	Entries  [][]*mvccpb.KeyValue
	Revision int64
}

// Fallback answers some reads while their shard does not.
type Fallback interface {
	// PrepareRead precedes a read. It returns nil unless the Fallback can answer it.
	PrepareRead(shard *Shard, operations []clientv3.Op) FallbackRead
}

// FallbackRead belongs to one read.
type FallbackRead interface {
	// Read returns entries that a linearizable read could have returned during the call.
	Read(context.Context) (ReadResult, error)
	// RecordResult receives the answer of the shard's majority.
	RecordResult(ReadResult)
}

type fallbackKey struct{}

// WithFallback returns a context whose calls of Shard.Read and Shard.ReadWithRevision may be answered by fallback.
func WithFallback(ctx context.Context, fallback Fallback) context.Context {
	return context.WithValue(ctx, fallbackKey{}, fallback)
}

func (s *Shard) prepareFallback(ctx context.Context, operations []clientv3.Op) FallbackRead {
	if fallback, _ := ctx.Value(fallbackKey{}).(Fallback); fallback != nil && getStaleView(ctx) == nil {
		return fallback.PrepareRead(s, operations)
	}
	return nil
}

// readWithFallback returns the first success. It calls fallback only if the whole shard is silent, so a slow one causes no further load.
func (s *Shard) readWithFallback(ctx context.Context, operations []clientv3.Op, fallback FallbackRead) (ReadResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fallbackResult ReadResult
	var fallbackErr error
	majority, hasEnded, delay := &s.members.majority, make(chan struct{}), suspicionDelay
	if majority.isMonitored.Load() && !majority.hasAnswerSince(time.Now().Add(-maxPollGap)) {
		delay = 0
	}
	waitContext, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	timer := time.AfterFunc(delay, func() {
		defer close(hasEnded)
		for majority.hasAnswerSince(time.Now().Add(-suspicionDelay)) {
			if !wait.Sleep(waitContext, lossCheckInterval) {
				return
			}
		}
		if fallbackResult, fallbackErr = fallback.Read(ctx); fallbackErr == nil {
			cancel()
		}
	})
	entries, revision, err := s.readPages(ctx, operations, 0, KeysPerPage)
	if stopWaiting(); timer.Stop() || err == nil {
		if err == nil {
			fallback.RecordResult(ReadResult{entries, revision})
		}
		return ReadResult{entries, revision}, err
	}
	<-hasEnded
	if fallbackErr != nil {
		return ReadResult{}, fmt.Errorf("%w; %s", err, fallbackErr.Error())
	} else if fallbackResult.Entries == nil {
		return ReadResult{}, err
	}
	return fallbackResult, nil
}
