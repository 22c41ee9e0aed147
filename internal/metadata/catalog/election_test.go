package catalog

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// observedKV calls afterGet after each Get.
type observedKV struct {
	clientv3.KV
	afterGet func()
}

func (o observedKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	defer o.afterGet()
	return o.KV.Get(ctx, key, options...)
}

// The first write of Campaign times out, and is applied after readCount reads of its retry.
func TestLeaderHasTheStoredFenceAfterADelayedWrite(t *testing.T) {
	for _, readCount := range []int{1, 2} {
		client, remainingCount := startEmptyCatalog(t, 1), 0
		var sendDelayedWrite func() bool
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) { sendDelayedWrite, remainingCount = send, readCount })
		wasApplied := false
		client.shards[0].KV = observedKV{client.shards[0].KV, func() {
			if remainingCount--; remainingCount == 0 {
				wasApplied = sendDelayedWrite()
			}
		}}
		leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller-0"})
		require.NoError(t, err)
		require.True(t, wasApplied)
		stored, err := client.GetFence(t.Context())
		require.NoError(t, err)
		require.Equal(t, stored, leadership.Fence, "readCount is %d", readCount)
	}
}
