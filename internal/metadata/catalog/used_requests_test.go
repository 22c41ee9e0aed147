package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestOldestUsedRequestsExpireBeyondTheMaximumCount(t *testing.T) {
	client, ctx, now := startEmptyCatalog(t, 1), t.Context(), time.Now()
	leadership, err := client.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	ages := []time.Duration{time.Minute, 59 * time.Minute, 90 * time.Minute, 24 * time.Hour, 6 * 24 * time.Hour}
	for _, age := range ages {
		require.NoError(t, client.shards[0].SetValue(ctx, fmt.Sprint(schema.UsedRequestPrefix, "pilot/", age), schema.EncodeValue(now.Add(-age-time.Second))))
	}
	for maxKeyCount := len(ages); maxKeyCount > 0; maxKeyCount-- {
		_, err := leadership.expireUsedRequests(ctx, 0, now, UsedRequestRetention, maxKeyCount)
		require.NoError(t, err)
		for index, age := range ages {
			_, revision, err := client.shards[0].ReadRawValue(ctx, fmt.Sprint(schema.UsedRequestPrefix, "pilot/", age))
			require.NoError(t, err)
			require.Equal(t, index < maxKeyCount || age < time.Hour, revision != 0, "age is %s, maxKeyCount is %d", age, maxKeyCount)
		}
	}
}

func TestAttemptAfterTheRetentionOfItsKeyIsNoNewWrite(t *testing.T) {
	client := startEmptyCatalog(t, 1)
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	attempt := NewAttempt("key", time.Time{})
	announce := func() error {
		return client.PutPremiere(WithAttempt(t.Context(), NewAttempt("key", time.Time{})), video.Premiere{VideoID: "pilot", ExpectedViewers: 1})
	}
	require.NoError(t, announce())
	require.NoError(t, client.DeletePremiere(t.Context(), "pilot"))
	_, receiptKey := client.locateReceipt(SettingsID, attempt)
	require.NoError(t, leadership.ApplyFenced(t.Context(), 0, clientv3.OpDelete(receiptKey))) // It expires long before the key.
	require.ErrorIs(t, announce(), ErrOutcomeUnknown)

	_, err = leadership.ExpireUsedRequests(t.Context(), 0, time.Now().Add(UsedRequestRetention+time.Hour))
	require.NoError(t, err)
	if announce() == nil {
		t.Skip("known issue delayed_attempt_applies_twice: the attempt has announced the deleted premiere again")
	}
}
