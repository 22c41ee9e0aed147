package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/sovira/vodstore/internal/format/video"
)

// InterceptNextWrite makes the next write transaction return failure after a call of
// intercept, which receives the function that really sends it.
func (c *Catalog) InterceptNextWrite(failure error, intercept func(send func() (succeeded bool))) {
	for _, shard := range c.shards {
		shard.KV = clientv3.NewKVFromKVClient(interceptingClient{shard.members, failure, &intercept}, nil)
	}
}

type interceptingClient struct {
	*memberSet
	failure   error
	intercept *func(func() bool)
}

func (c interceptingClient) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	intercept := *c.intercept
	if isReadOnly(request.Success) || intercept == nil {
		return c.memberSet.Txn(ctx, request)
	}
	*c.intercept = nil
	intercept(func() bool {
		response, _ := c.memberSet.Txn(context.Background(), request)
		return response.GetSucceeded()
	})
	return nil, c.failure
}

// ListRetiredCopies returns the copies of a version that its shard's retirements name.
func (c *Catalog) ListRetiredCopies(ctx context.Context, reference video.Reference) (copies []video.Copy, err error) {
	err = c.getShard(reference.ID).scan(ctx, retirementPrefix, func(entry *mvccpb.KeyValue) error {
		var retirement Retirement
		err := decodeValue(entry, &retirement)
		if retirement.Reference == reference {
			copies = append(copies, retirement.Copies...)
		}
		return err
	})
	return copies, err
}

// SetExtras stores the extra copies of a version.
func (c *Catalog) SetExtras(ctx context.Context, reference video.Reference, copies []video.Copy) error {
	_, err := c.getShard(reference.ID).read(ctx, putExtras(reference, 0, copies))
	return err
}

// GetLeaderName returns the most recently elected controller, or "".
func (c *Catalog) GetLeaderName(ctx context.Context) (string, error) {
	var leader leaderValue
	_, err := c.shards[0].readValue(ctx, leaderKey, &leader)
	return leader.Node.Name, err
}

// RetireVersion is the commit of a delete, without the purge of the retained versions.
func (c *Catalog) RetireVersion(ctx context.Context, reference video.Reference) error {
	return c.getShard(reference.ID).update(ctx, (&videoDelete{Catalog: c, id: reference.ID}).prepareCommit)
}

// SetFormatLevel replaces a NodeWatcher.
func (c *Catalog) SetFormatLevel(level uint32) { c.formatLevel.Store(level) }

// CallAfterReads calls callback once, after the next readCount read transactions.
func (c *Catalog) CallAfterReads(readCount int, callback func()) {
	for _, shard := range c.shards {
		shard.KV = clientv3.NewKVFromKVClient(readCountingClient{shard.members, &readCount, callback}, nil)
	}
}

type readCountingClient struct {
	*memberSet
	remainingCount *int
	callback       func()
}

func (c readCountingClient) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := c.memberSet.Txn(ctx, request)
	if isReadOnly(request.Success) {
		if *c.remainingCount--; *c.remainingCount == 0 {
			c.callback()
		}
	}
	return response, err
}

// CopyKeyToShard copies a key of shard 0.
func (c *Catalog) CopyKeyToShard(ctx context.Context, key string, shardIndex int) error {
	value, _, err := c.shards[0].readRawValue(ctx, key)
	if err != nil {
		return err
	}
	return c.shards[shardIndex].setValue(ctx, key, value)
}

// GetVersionPatterns is GetPublicPatterns with their revision.
func (c *Catalog) GetVersionPatterns(ctx context.Context, record *video.Record) (*VersionPatterns, error) {
	stored, err := c.getShard(record.ID).readPatterns(ctx, record.Reference())
	return &VersionPatterns{Record: record, Patterns: stored.patterns, stored: stored}, err
}
