package catalog

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// firstWriteTimeout doubles with each attempt. It is short because a proposal that was
	// forwarded to a dead leader is lost without an error.
	firstWriteTimeout = time.Second
	maxConflictDelay  = 100 * time.Millisecond
)

// shard is one etcd cluster. Its Get and read-only Txn are hedged across the members; its writes
// are sent once, so use update for them. Use scan in place of GetStream or a paged Get.
type shard struct {
	clientv3.KV
	index   int
	members *memberSet
	now     func() time.Time // see Catalog.Now

	catalog            *Catalog
	shardCountRevision atomic.Int64 // of shardCountKey, once a read has found it
	// rebuiltSuspension is the last suspension during which the catalog was found complete.
	rebuiltSuspension atomic.Value
	publications      singleflight.Group // by readers
	reservation       incarnationReservation
}

func newShard(index int, addresses []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*shard, error) {
	members, err := newMemberSet(index, addresses, tlsConfig, options...)
	if err != nil {
		return nil, err
	}
	return &shard{KV: clientv3.NewKVFromKVClient(members, nil), index: index, members: members, now: time.Now}, nil
}

// change is one compare-and-swap transaction, of at most 128 conditions and 128 operations.
type change struct {
	conditions []clientv3.Cmp
	operations []clientv3.Op
	// markers describe a change of a video. They are stored as a pending write, which requires runConfirmed.
	markers MarkerBatch
	// wasRejected is set by update when a condition has failed, so the change certainly had no effect.
	wasRejected bool
}

// update applies the change that prepare derives from its own reads. After a failed condition or an
// unknown outcome it calls prepare again, so prepare must recognize its own earlier success, and
// then return a nil change. The conditions must also reject a delayed duplicate of the change.
// A write whose result or repetition is observable uses Catalog.updateOnce.
func (s *shard) update(ctx context.Context, prepare func(context.Context) (*change, error)) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	writeTimeout, isOverQuota, expected := firstWriteTimeout, false, getHistory(ctx)
	for delay := time.Millisecond; ; delay = min(2*delay, maxConflictDelay) {
		next, err := prepare(ctx)
		if err != nil || next == nil {
			return err
		}
		if expected != nil {
			next.conditions = append(next.conditions, expected.isUnchanged())
			if attempt := GetAttempt(ctx); attempt != nil { // A hide may have effects before its receipt.
				attempt.mayHaveCommitted.Store(true)
			}
		}
		operations := next.operations
		if len(next.markers.Markers) > 0 && s.catalog.markerWriter != nil {
			operations = append(slices.Clip(operations), putPendingWrite(next.markers))
		}
		writeContext, cancelWrite := context.WithTimeout(ctx, writeTimeout)
		response, err := s.Txn(writeContext).If(next.conditions...).Then(operations...).Commit()
		if writeContext.Err() != nil {
			writeTimeout *= 2
		}
		cancelWrite()
		if err == nil && response.Succeeded {
			if expected != nil && len(next.markers.Markers) > 0 {
				expected.hasPendingWrite.Store(true)
			}
			return nil
		}
		if next.wasRejected = err == nil; next.wasRejected && expected != nil {
			if err := s.checkHistory(ctx, expected); err != nil {
				return err
			}
		}
		// etcd applies the write that exceeds its quota and still returns an error.
		if errors.Is(err, rpctypes.ErrNoSpace) {
			if isOverQuota {
				return fmt.Errorf("%w: shard %d is full: see \"Changing shards or members\" in docs/recovery.md: %w", ErrUnavailable, s.index, err)
			}
			isOverQuota = true
			continue
		}
		if err != nil && !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("write to catalog shard %d: %w", s.index, err)
		}
		if !wait.Sleep(ctx, delay+rand.N(delay)) {
			return s.members.newUnavailableError(ctx.Err())
		}
	}
}

// read executes operations at one revision and returns the entries that each has read.
func (s *shard) read(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	results, _, err := s.readWithRevision(ctx, operations...)
	return results, err
}

// readWithRevision also returns the shard's revision.
func (s *shard) readWithRevision(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, int64, error) {
	return s.readPages(ctx, operations, 0, keysPerPage)
}

// readRawValue returns the key's value and revision, or "" and 0 if it is absent.
func (s *shard) readRawValue(ctx context.Context, key string) (value string, revision int64, err error) {
	response, err := s.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return "", 0, err
	}
	return string(response.Kvs[0].Value), response.Kvs[0].ModRevision, nil
}

// readValue decodes the key's value into value and returns its revision, or 0 if it is absent.
func (s *shard) readValue(ctx context.Context, key string, value any) (int64, error) {
	response, err := s.Get(ctx, key)
	if err != nil {
		return 0, err
	}
	return decodeOptionalValue(response.Kvs, value)
}

// setValue stores value, or deletes the key if value is empty. A change includes otherOperations.
func (s *shard) setValue(ctx context.Context, key, value string, otherOperations ...clientv3.Op) error {
	return s.update(ctx, func(ctx context.Context) (*change, error) {
		stored, revision, err := s.readRawValue(ctx, key)
		if err != nil || stored == value {
			return nil, err
		}
		operation := clientv3.OpPut(key, value)
		if value == "" {
			operation = clientv3.OpDelete(key)
		}
		return &change{conditions: []clientv3.Cmp{hasRevision(key, revision)}, operations: append([]clientv3.Op{operation}, otherOperations...)}, nil
	})
}

// hasNoWriteAfter is the condition that no key with prefix was put after revision. It does not detect deletions.
func hasNoWriteAfter(prefix string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix()
}

// hasRevision is the condition that key was last written at revision, or is absent for 0.
func hasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}
