package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/singleflight"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// usedShardProcedure is findUsedShard on a metadata member. Every new storage node needs the result, and would
// otherwise connect to each shard of each member.
const usedShardProcedure control.Procedure[control.Empty, usedShardResult] = "/vodstore.v1.Metadata/FindUsedShard"

type usedShardResult struct {
	Index *int // nil if no shard is used
}

// isUsed reports whether the shard has been opened, or a restore or rebuild has begun in it.
func (s *shard) isUsed(ctx context.Context) (bool, error) {
	results, err := s.Read(ctx, clientv3.OpGet(schema.ShardCountKey), clientv3.OpGet(schema.RebuildKey), clientv3.OpGet(schema.ReconcileKey))
	if err != nil || len(results[0])+len(results[1])+len(results[2]) > 0 {
		return err == nil, err
	}
	records, err := s.Get(ctx, schema.CurrentPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1))
	return err == nil && len(records.Kvs) > 0, err
}

// findUsedShard returns the first shard that is used, or nil.
func (c *Catalog) findUsedShard(ctx context.Context) (*shard, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readers := make([]func() (bool, error), len(c.shards))
	for index, shard := range c.shards {
		readers[index] = sync.OnceValues(func() (bool, error) { return shard.isUsed(ctx) })
		go func() { _, _ = readers[index]() }() // The next loop waits for the result.
	}
	for index, shard := range c.shards {
		if isUsed, err := readers[index](); err != nil || isUsed {
			return shard, err
		}
	}
	return nil, nil
}

// ServeUsedShard makes a metadata member answer requestUsedShard. Concurrent calls share one result.
func (c *Catalog) ServeUsedShard(mux *http.ServeMux) {
	var calls singleflight.Group
	usedShardProcedure.Handle(mux, func(ctx context.Context, _ *control.Empty) (*usedShardResult, error) {
		result, err, _ := calls.Do("", func() (any, error) { return c.findUsedShard(context.WithoutCancel(ctx)) })
		if used := result.(*shard); err == nil && used != nil {
			return &usedShardResult{new(used.Index)}, nil
		}
		return &usedShardResult{}, err
	})
}

// requestUsedShard is findUsedShard with connections to shard 0 only, unless a member is of v0.7.0.
func (c *Catalog) requestUsedShard(ctx context.Context) (*shard, error) {
	if isUsed, err := c.shards[0].isUsed(ctx); err != nil || isUsed {
		return c.shards[0], err
	} else if len(c.shards) == 1 {
		return nil, nil
	}
	members := c.credentials.ReloadIdentity().Members
	var failures []error
	for _, index := range rand.Perm(len(members)) {
		callContext, cancel := context.WithTimeout(ctx, kv.CallTimeout/3)
		result, err := usedShardProcedure.Call(callContext, c.memberClient, members[index].Address, &control.Empty{})
		cancel()
		switch {
		case connect.CodeOf(err) == connect.CodeUnimplemented:
			return c.findUsedShard(ctx)
		case err == nil && result.Index == nil:
			return nil, nil
		case err == nil && *result.Index < len(c.shards):
			return c.shards[*result.Index], nil
		}
		failures = append(failures, cmp.Or(err, fmt.Errorf("member %q has more than %d shards", members[index].Name, len(c.shards))))
	}
	return nil, fmt.Errorf("%w: no member has read all shards: %w", kv.ErrUnavailable, errors.Join(failures...))
}
