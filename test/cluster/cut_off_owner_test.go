package cluster_test

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestOwnerDeclinesOnceItsReadFindsTheHomesSilent(t *testing.T) {
	const declineTimeout = 7 * time.Second // The read itself fails after 9 s.
	t.Parallel()
	owner := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	sender, content := owner.selectGateway(1), generateContent(1, 2*segmentBytes)
	segments := owner.startStream(t, owner.upload(t, "film", content))
	signalStorageNodes := func(signal syscall.Signal) {
		for _, name := range owner.ListNames(cluster.RoleStorage) {
			require.NoError(t, owner.Signal(name, signal))
		}
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		sender.readSegments(t, segments[:1])
		require.Greater(t, sender.readCounter(t, "forwarded_requests_total"), sender.readCounter(t, "forwarding_fallbacks_total"))
	}, waitTimeout, pollInterval)
	fallbackCount := sender.readCounter(t, "forwarding_fallbacks_total")
	signalStorageNodes(syscall.SIGSTOP)
	var group sync.WaitGroup
	group.Go(func() { assert.Equal(t, content[segmentBytes:], sender.get(t, segments[1]).body) })
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Greater(t, sender.readCounter(t, "forwarding_fallbacks_total"), fallbackCount)
	}, declineTimeout, pollInterval)
	signalStorageNodes(syscall.SIGCONT)
	group.Wait()
}
