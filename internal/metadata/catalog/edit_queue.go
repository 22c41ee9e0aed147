package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	editRenewalInterval = time.Second
	editEntryLifetime   = 5 * time.Second
	editPollInterval    = 50 * time.Millisecond
)

// EditTicket orders the long optimistic edits of one video across gateways, so that the slowest commits too.
// The order is advisory: each commit has its own condition, so errors of the catalog are ignored.
type EditTicket struct {
	catalog     *Catalog
	shard       *shard
	prefix, key string // key is empty until Enqueue.
	stopRenewal context.CancelFunc
	renewal     sync.WaitGroup
}

// NewEditTicket returns a ticket that is not in the queue. The caller must release it.
func (c *Catalog) NewEditTicket(id string) *EditTicket {
	return &EditTicket{catalog: c, shard: c.getShard(id), prefix: schema.EditQueuePrefix + id + "/"}
}

// Enqueue makes later edits wait for this one. It is idempotent.
func (t *EditTicket) Enqueue() {
	if t.key != "" {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.key, t.stopRenewal = fmt.Sprintf("%s%016x%s", t.prefix, t.catalog.Now().UnixNano(), rand.Text()), cancel
	t.applyOperation(clientv3.OpPut(t.key, schema.EncodeValue(t.catalog.Now())))
	t.renewal.Go(func() {
		for wait.Sleep(ctx, editRenewalInterval) { // The condition keeps a new catalog empty for its restore.
			t.applyOperation(clientv3.OpPut(t.key, schema.EncodeValue(t.catalog.Now())), clientv3.Compare(clientv3.ModRevision(t.key), ">", 0))
		}
	})
}

// Release leaves the queue.
func (t *EditTicket) Release() {
	if t.key != "" {
		t.stopRenewal()
		t.renewal.Wait()
		t.applyOperation(clientv3.OpDelete(t.key))
	}
}

// WaitForPredecessors returns once no earlier edit is in the queue, which it joins if it has to wait.
func (t *EditTicket) WaitForPredecessors(ctx context.Context) error {
	for t.hasPredecessor(ctx) {
		if t.Enqueue(); !wait.Sleep(ctx, editPollInterval) {
			break
		}
	}
	return ctx.Err()
}

// hasPredecessor also deletes the entries of gateways that have died or are paused.
func (t *EditTicket) hasPredecessor(ctx context.Context) (found bool) {
	_ = kv.ScanValues(ctx, t.shard.Shard, t.prefix, func(entry *mvccpb.KeyValue, renewedAt time.Time) error {
		if key := string(entry.Key); t.catalog.Now().Sub(renewedAt).Abs() > editEntryLifetime {
			t.applyOperation(clientv3.OpDelete(key), kv.HasRevision(key, entry.ModRevision))
		} else if t.key == "" || key < t.key {
			found = true
		}
		return nil
	})
	return found
}

func (t *EditTicket) applyOperation(operation clientv3.Op, conditions ...clientv3.Cmp) {
	ctx, cancel := context.WithTimeout(context.Background(), editRenewalInterval)
	defer cancel()
	_, _ = t.shard.Txn(ctx).If(conditions...).Then(operation).Commit()
}
