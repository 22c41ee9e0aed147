package controller

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// Only the moves into zone a commit, which is the worst order.
func TestConcurrentDrainsKeepZoneToleranceInAnyOrderOfCommits(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, "abcdabcdabcdabcdabcdabcd")
	var records []*video.Record
	for index := range 10 {
		records = append(records, c.upload(fmt.Sprint("video-", index), 1))
	}
	c.onStep.Store(new(func(step string, node *fakeNode) error {
		if step == "before pull" && node.Zone != "a" {
			return errors.New("injected failure")
		}
		return nil
	}))
	for id := range video.NodeID(video.TotalFragments) {
		c.drain(id + 1)
	}
	c.startLeader()
	for _, record := range records {
		var homeCount int
		c.waitUntil(func(t *assert.CollectT) {
			movedCount := 0
			homeCount = 0
			for _, home := range c.getPlacement(record).Homes {
				if home.Node > video.TotalFragments {
					movedCount++
				}
				if c.getNode(home.Node).Zone == "a" {
					homeCount++
				}
			}
			require.Equal(t, 3, movedCount)
		})
		require.LessOrEqual(t, homeCount, video.ParityFragments)
	}
}
