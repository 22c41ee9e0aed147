package catalog

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// firstWriteTimeout doubles with each attempt. It is short because a proposal that was
	// forwarded to a dead leader is lost without an error.
	firstWriteTimeout = time.Second
	maxConflictDelay  = 100 * time.Millisecond
	// scanStallTimeout is how long a scan waits for a chunk before it resumes on another member.
	scanStallTimeout = 2 * time.Second
)

// errStopScan, returned by a visit function, ends a scan without an error.
var errStopScan = errors.New("stop scan")

// shard is one etcd cluster. Its Get and read-only Txn are hedged across the members; its writes
// are sent once, so use update for them. Use scan in place of GetStream or a paged Get.
type shard struct {
	clientv3.KV
	index   int
	members *memberSet
}

func newShard(index int, addresses []string, tlsConfig *tls.Config) (*shard, error) {
	members, err := newMemberSet(index, addresses, tlsConfig)
	if err != nil {
		return nil, err
	}
	return &shard{KV: clientv3.NewKVFromKVClient(members, nil), index: index, members: members}, nil
}

// change is one compare-and-swap transaction, of at most 128 conditions and 128 operations.
type change struct {
	conditions []clientv3.Cmp
	operations []clientv3.Op
}

// update applies the change that prepare derives from its own reads. After a failed condition or an
// unknown outcome it calls prepare again, so prepare must recognize its own earlier success, and
// then return a nil change. The conditions must also reject a delayed duplicate of the change.
func (s *shard) update(ctx context.Context, prepare func(context.Context) (*change, error)) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	writeTimeout := firstWriteTimeout
	for delay := time.Millisecond; ; delay = min(2*delay, maxConflictDelay) {
		next, err := prepare(ctx)
		if err != nil || next == nil {
			return err
		}
		writeContext, cancelWrite := context.WithTimeout(ctx, writeTimeout)
		response, err := s.Txn(writeContext).If(next.conditions...).Then(next.operations...).Commit()
		if writeContext.Err() != nil {
			writeTimeout *= 2
		}
		cancelWrite()
		if err == nil && response.Succeeded {
			return nil
		}
		if err != nil && !errors.Is(err, ErrUnavailable) {
			return fmt.Errorf("write to catalog shard %d: %w", s.index, err)
		}
		select {
		case <-ctx.Done():
			return s.members.newUnavailableError(ctx.Err())
		case <-time.After(delay + rand.N(delay)):
		}
	}
}

// read executes operations in one transaction and returns the entries that each has read.
func (s *shard) read(ctx context.Context, operations ...clientv3.Op) ([][]*mvccpb.KeyValue, error) {
	response, err := s.Txn(ctx).Then(operations...).Commit()
	if err != nil {
		return nil, err
	}
	results := make([][]*mvccpb.KeyValue, len(response.Responses))
	for index, result := range response.Responses {
		results[index] = result.GetResponseRange().GetKvs()
	}
	return results, nil
}

// readValue decodes the key's value into value and returns its revision, or 0 if it is absent.
func (s *shard) readValue(ctx context.Context, key string, value any) (int64, error) {
	response, err := s.Get(ctx, key)
	if err != nil || len(response.Kvs) == 0 {
		return 0, err
	}
	return response.Kvs[0].ModRevision, decodeValue(response.Kvs[0], value)
}

// hasRevision is the condition that key was last written at revision, or is absent for 0.
func hasRevision(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// scan visits the keys with the prefix in order, in bounded memory. It sees every key that exists
// throughout the scan, but is not a snapshot: after a member fails it resumes at a later revision.
func (s *shard) scan(ctx context.Context, prefix string, visit func(*mvccpb.KeyValue) error) error {
	return s.scanRange(ctx, keyRange{start: prefix, end: clientv3.GetPrefixRangeEnd(prefix)}, visit)
}

// keyRange is the keys in [start, end) at a revision, which is 0 for the latest.
type keyRange struct {
	start, end string
	revision   int64
}

// scanRange streams without a limit, because etcd counts all remaining keys for a limited range.
func (s *shard) scanRange(ctx context.Context, keys keyRange, visit func(*mvccpb.KeyValue) error) error {
	for lastProgress := time.Now(); ; {
		// The hedged read selects a member that is in contact with the leader.
		if _, err := s.Get(ctx, fenceKey); err != nil {
			return err
		}
		var visitErr error
		streamErr := s.streamRange(ctx, keys, func(chunk []*mvccpb.KeyValue) bool {
			for _, entry := range chunk {
				if visitErr = visit(entry); visitErr != nil {
					return false
				}
			}
			if len(chunk) > 0 {
				keys.start, lastProgress = string(chunk[len(chunk)-1].Key)+"\x00", time.Now()
			}
			return true
		})
		switch {
		case errors.Is(visitErr, errStopScan):
			return nil
		case streamErr == nil:
			return visitErr
		case !isTransient(streamErr):
			return fmt.Errorf("scan catalog shard %d: %w", s.index, streamErr)
		case time.Since(lastProgress) > callTimeout:
			return s.members.newUnavailableError(streamErr)
		}
	}
}

// streamRange reads from the preferred member until the range ends or consume returns false.
func (s *shard) streamRange(ctx context.Context, keys keyRange, consume func([]*mvccpb.KeyValue) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(scanStallTimeout, cancel)
	defer stallTimer.Stop()
	member := pb.NewKVClient(s.members.connections[s.members.preferred.Load()])
	stream, err := member.RangeStream(ctx, &pb.RangeRequest{Key: []byte(keys.start), RangeEnd: []byte(keys.end), Revision: keys.revision})
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		stallTimer.Stop()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil || !consume(response.GetRangeResponse().GetKvs()) {
			return err
		}
		stallTimer.Reset(scanStallTimeout)
	}
}
