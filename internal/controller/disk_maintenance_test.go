package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestMaintenanceDoesNotSuspendTheRepairOfARunningNodesDisk(t *testing.T) {
	t.Parallel()
	// Hung disks skip the repair delay once they endanger a video.
	for state, diskCount := range map[api.DiskState]int{api.DiskFailed: 1, api.DiskHung: 3} {
		t.Run(string(state), func(t *testing.T) {
			t.Parallel()
			c := startFakeCluster(t, 15, 1)
			record := c.upload("pilot", 1)
			for _, home := range record.Homes[:diskCount] {
				node := c.getNode(home.Node)
				_, err := c.catalog.UpdateNode(t.Context(), node.Name, func(stored *cluster.Node) error {
					stored.MaintenanceEnd = time.Now().Add(time.Hour).Unix()
					return nil
				})
				require.NoError(t, err)
				c.update(func() {
					node.disk, node.unavailableKeys = control.DiskStatus{State: state}, []video.CopyKey{home.Key(record.Version)}
				})
			}
			c.settings.Rebalance = false
			c.startLeader()
			c.waitUntil(func(t *assert.CollectT) {
				require.NotEqual(t, record.Homes[:diskCount], c.getPlacement(record).Homes[:diskCount])
			})
		})
	}
}
