package controller

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRebalancingContinuesAfterAFailover(t *testing.T) {
	t.Parallel()
	const videoCount, firstTermCopyCount = 80, 30
	c := startFakeCluster(t, 12, 1)
	for index := range videoCount {
		c.upload(fmt.Sprint("video-", index), 1)
	}
	var attemptCount atomic.Int32
	c.onStep.Store(new(func(step string, _ *fakeNode) error {
		if step == "before pull" && attemptCount.Add(1) > firstTermCopyCount {
			return errors.New("injected failure")
		}
		return nil
	}))
	added := c.addNode("")
	waitForCopies := func(count int) {
		c.waitUntil(func(t *assert.CollectT) {
			c.update(func() { assert.GreaterOrEqual(t, len(added.isCorrupt), count) })
		})
	}
	_, stop := c.startLeader()
	waitForCopies(firstTermCopyCount)
	stop()
	c.setDown(true, added.ID)
	c.onStep.Store(nil)

	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) { assert.False(t, term.fleet.GetView().Get(added.ID).IsAvailable()) })
	c.setDown(false, added.ID)
	waitForCopies(videoCount * 12 / 13 * 8 / 10)
}
