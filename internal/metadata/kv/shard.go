package kv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// EntriesPerBatch keeps a batch within etcd's 128 operations for each transaction.
	EntriesPerBatch = 120
	BytesPerBatch   = 512 << 10
)

const (
	// FirstWriteTimeout doubles with each attempt. It is short because a proposal that was
	// forwarded to a dead leader is lost without an error.
	FirstWriteTimeout = time.Second
	maxConflictDelay  = 100 * time.Millisecond
)

// Shard is one etcd cluster. Its Get and read-only Txn are hedged across the members; its writes
// are sent once, so use Update for them. Use Scan in place of GetStream or a paged Get.
type Shard struct {
	clientv3.KV
	Index   int
	members *memberSet
}

func newShard(index int, addresses []string, tlsConfig *tls.Config, options ...grpc.DialOption) (*Shard, error) {
	members, err := newMemberSet(index, addresses, tlsConfig, options...)
	if err != nil {
		return nil, err
	}
	return &Shard{KV: clientv3.NewKVFromKVClient(members, nil), Index: index, members: members}, nil
}

// Change is one compare-and-swap transaction, of at most 128 conditions and 128 operations.
type Change struct {
	Conditions []clientv3.Cmp
	Operations []clientv3.Op
	// OnOutcome, if set, is called after each transaction. Its error ends the update.
	OnOutcome func(context.Context, Outcome) error
}

// Outcome is what the client knows about a transaction that it has sent.
type Outcome int

const (
	OutcomeUnknown Outcome = iota
	OutcomeApplied
	// OutcomeRejected means that a condition has failed, so the transaction certainly had no effect.
	OutcomeRejected
)

func (c *Change) reportOutcome(ctx context.Context, response *clientv3.TxnResponse, err error) error {
	switch {
	case c.OnOutcome == nil:
		return nil
	case err != nil:
		return c.OnOutcome(ctx, OutcomeUnknown)
	case response.Succeeded:
		return c.OnOutcome(ctx, OutcomeApplied)
	}
	return c.OnOutcome(ctx, OutcomeRejected)
}

// Update applies the change that prepare derives from its own reads. After a failed condition or an
// unknown outcome it calls prepare again, so prepare must recognize its own earlier success, and
// then return a nil change. The conditions must also reject a delayed duplicate of the change.
func (s *Shard) Update(ctx context.Context, prepare func(context.Context) (*Change, error)) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	writeTimeout, isOverQuota := FirstWriteTimeout, false
	for delay := time.Millisecond; ; delay = min(2*delay, maxConflictDelay) {
		next, err := prepare(ctx)
		if err != nil || next == nil {
			return err
		}
		writeContext, cancelWrite := context.WithTimeout(ctx, writeTimeout)
		response, err := s.Txn(writeContext).If(next.Conditions...).Then(next.Operations...).Commit()
		if writeContext.Err() != nil {
			writeTimeout *= 2
		}
		cancelWrite()
		if outcomeErr := next.reportOutcome(ctx, response, err); outcomeErr != nil || err == nil && response.Succeeded {
			return outcomeErr
		}
		// etcd applies the write that exceeds its quota and still returns an error.
		if errors.Is(err, rpctypes.ErrNoSpace) {
			if isOverQuota {
				return fmt.Errorf("%w: shard %d is full: see \"Changing shards or members\" in docs/recovery.md: %w", ErrUnavailable, s.Index, err)
			}
			isOverQuota = true
			continue
		}
		if err != nil && !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("write to catalog shard %d: %w", s.Index, err)
		}
		if !wait.Sleep(ctx, delay+wait.DrawJitter(ctx, delay)) {
			return s.members.newUnavailableError(ctx.Err())
		}
	}
}

// Read executes operations at one revision and returns the entries that each has read.
func (s *Shard) Read(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	results, _, err := s.ReadWithRevision(ctx, operations...)
	return results, err
}

// ReadWithRevision also returns the shard's revision.
func (s *Shard) ReadWithRevision(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, int64, error) {
	if fallback := s.prepareFallback(ctx, operations); fallback != nil {
		result, err := s.readWithFallback(ctx, operations, fallback)
		return result.Entries, result.Revision, err
	}
	return s.readPages(ctx, operations, 0, KeysPerPage)
}

// ReadRawValue returns the key's value and revision, or "" and 0 if it is absent.
func (s *Shard) ReadRawValue(ctx context.Context, key string) (value string, revision int64, err error) {
	response, err := s.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return "", 0, err
	}
	return string(response.Kvs[0].Value), response.Kvs[0].ModRevision, nil
}

// ReadValue decodes the key's value into value and returns its revision, or 0 if it is absent.
func (s *Shard) ReadValue(ctx context.Context, key string, value any) (int64, error) {
	response, err := s.Get(ctx, key)
	if err != nil {
		return 0, err
	}
	return schema.DecodeOptionalValue(response.Kvs, value)
}

// SetValue stores value, or deletes the key if value is empty. A change includes otherOperations.
func (s *Shard) SetValue(ctx context.Context, key, value string, otherOperations ...clientv3.Op) error {
	return s.Update(ctx, func(ctx context.Context) (*Change, error) {
		stored, revision, err := s.ReadRawValue(ctx, key)
		if err != nil || stored == value {
			return nil, err
		}
		operation := clientv3.OpPut(key, value)
		if value == "" {
			operation = clientv3.OpDelete(key)
		}
		return &Change{Conditions: []clientv3.Cmp{HasRevision(key, revision)}, Operations: append([]clientv3.Op{operation}, otherOperations...)}, nil
	})
}

// HasNoWriteAfter is the condition that no key with prefix was put after revision. It does not detect deletions.
func HasNoWriteAfter(prefix string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(prefix), "<", revision+1).WithPrefix()
}

// HasRevision is the condition that key was last written at revision, or is absent for 0.
func HasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// NewUnavailableError returns the ErrUnavailable of a call to the shard that has ended with cause.
func (s *Shard) NewUnavailableError(cause error) error { return s.members.newUnavailableError(cause) }

// GetMemberClient returns the gRPC client below KV, which a test may wrap.
func (s *Shard) GetMemberClient() pb.KVClient { return s.members }
