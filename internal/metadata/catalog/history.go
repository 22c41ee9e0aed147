package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// historyKey gets a new random value whenever a shard may have lost commits, before a rebuild reads
// any marker. Unlike the incarnation, it cannot repeat when the operator's clock is wrong.
const historyKey = "c/history"

var errHistoryChanged = fmt.Errorf("%w: the catalog was recovered during the write, which it may lack: repeat the request", ErrUnavailable)

func beginHistory() clientv3.Op { return clientv3.OpPut(historyKey, rand.Text()) }

// runConfirmed runs write, which commits to the shard of id and then writes markers, and returns its
// result only if no rebuild has begun meanwhile. Every later rebuild reads those markers.
func (c *Catalog) runConfirmed(ctx context.Context, id string, write func() error) error {
	shard := c.getShard(id)
	before, _, err := shard.readRawValue(ctx, historyKey)
	if err != nil {
		return err
	}
	result := write()
	if result != nil && !errors.Is(result, ErrNotFound) { // The delete of an absent video is acknowledged too.
		return result
	}
	if after, _, err := shard.readRawValue(ctx, historyKey); err != nil {
		return err
	} else if after != before {
		return errHistoryChanged
	}
	return result
}

// RunRepeatableWrite runs write, and then makes the deletions, purges and public files of id survive the loss
// of the catalog. It is for a request that may find nothing to change, because it repeats one whose markers failed.
func (c *Catalog) RunRepeatableWrite(ctx context.Context, id string, write func() error) error {
	return c.runConfirmed(ctx, id, func() error {
		if err := write(); err != nil {
			return err
		}
		return c.rewriteMarkers(ctx, id)
	})
}
