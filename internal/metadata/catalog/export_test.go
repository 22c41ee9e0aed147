package catalog

import (
	"context"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// InterceptNextWrite makes the next write transaction return failure after a call of
// intercept, which receives the function that really sends it.
func (c *Catalog) InterceptNextWrite(failure error, intercept func(send func() (succeeded bool))) {
	for _, shard := range c.shards {
		shard.KV = clientv3.NewKVFromKVClient(interceptingClient{shard.GetMemberClient(), failure, &intercept}, nil)
	}
}

type interceptingClient struct {
	pb.KVClient
	failure   error
	intercept *func(func() bool)
}

func (c interceptingClient) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	intercept := *c.intercept
	if isReadTransaction(request) || intercept == nil {
		return c.KVClient.Txn(ctx, request)
	}
	*c.intercept = nil
	intercept(func() bool {
		response, _ := c.KVClient.Txn(context.Background(), request)
		return response.GetSucceeded()
	})
	return nil, c.failure
}

// ListRetiredCopies returns the copies of a version that its shard's retirements name.
func (c *Catalog) ListRetiredCopies(ctx context.Context, reference video.Reference) (copies []video.Copy, err error) {
	err = c.getShard(reference.ID).Scan(ctx, schema.RetirementPrefix, func(entry *mvccpb.KeyValue) error {
		var retirement Retirement
		err := schema.DecodeValue(entry, &retirement)
		if retirement.Reference == reference {
			copies = append(copies, retirement.Copies...)
		}
		return err
	})
	return copies, err
}

// SetExtras stores the extra copies of a version.
func (c *Catalog) SetExtras(ctx context.Context, reference video.Reference, copies []video.Copy) error {
	_, err := c.getShard(reference.ID).Read(ctx, putExtras(reference, 0, copies))
	return err
}

// GetLeaderName returns the most recently elected controller, or "".
func (c *Catalog) GetLeaderName(ctx context.Context) (string, error) {
	var leader struct{ Node cluster.Node }
	_, err := c.shards[0].ReadValue(ctx, schema.LeaderKey, &leader)
	return leader.Node.Name, err
}

func isReadTransaction(request *pb.TxnRequest) bool {
	return !slices.ContainsFunc(request.Success, func(operation *pb.RequestOp) bool { return operation.GetRequestRange() == nil })
}

// RetireVersion is the commit of a delete, without the purge of the retained versions.
func (c *Catalog) RetireVersion(ctx context.Context, reference video.Reference) error {
	return c.getShard(reference.ID).update(ctx, (&videoDelete{Catalog: c, id: reference.ID}).prepareCommit)
}

// CallAfterReads calls callback once, after the next readCount read transactions.
func (c *Catalog) CallAfterReads(readCount int, callback func()) {
	for _, shard := range c.shards {
		shard.KV = clientv3.NewKVFromKVClient(readCountingClient{shard.GetMemberClient(), &readCount, callback}, nil)
	}
}

type readCountingClient struct {
	pb.KVClient
	remainingCount *int
	callback       func()
}

func (c readCountingClient) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	response, err := c.KVClient.Txn(ctx, request)
	if isReadTransaction(request) {
		if *c.remainingCount--; *c.remainingCount == 0 {
			c.callback()
		}
	}
	return response, err
}

// CopyKeyToShard copies a key of shard 0.
func (c *Catalog) CopyKeyToShard(ctx context.Context, key string, shardIndex int) error {
	value, _, err := c.shards[0].ReadRawValue(ctx, key)
	if err != nil {
		return err
	}
	return c.shards[shardIndex].SetValue(ctx, key, value)
}

// GetVersionPatterns is GetPublicPatterns with their revision.
func (c *Catalog) GetVersionPatterns(ctx context.Context, record *video.Record) (*VersionPatterns, error) {
	stored, err := c.getShard(record.ID).readPatterns(ctx, record.Reference())
	return &VersionPatterns{Record: record, Patterns: stored.patterns, stored: stored}, err
}

// ConfirmShards undoes AssumeNewCluster.
func (c *Catalog) ConfirmShards() { c.confirmsShards = true }

// CheckShardComplete is CheckComplete for one shard.
func (c *Catalog) CheckShardComplete(ctx context.Context, shardIndex int) error {
	_, err := c.shards[shardIndex].readComplete(ctx)
	return err
}

func startEmptyCatalog(t *testing.T, shardCount int) *Catalog {
	client, err := Open(etcdtest.Start(t, shardCount))
	require.NoError(t, err)
	t.Cleanup(client.Close)
	client.AssumeNewCluster()
	return client
}

var StartEmptyCatalog = startEmptyCatalog
