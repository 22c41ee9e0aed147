package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestHealthNamesDisksWithoutRoomForACopy(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	c.getNode(1).disk = control.DiskStatus{State: api.DiskHealthy, TotalBytes: 1 << 40, FreeBytes: fakeCopyBytes - 1}
	c.getNode(2).disk = control.DiskStatus{State: api.DiskHealthy, TotalBytes: 1 << 40, FreeBytes: fakeCopyBytes}
	require.Equal(t, []api.Condition{
		{Level: api.HealthCritical, Message: "1 more storage node is needed for uploads"},
		{Level: api.HealthWarning, Message: "1 full disk", Nodes: []string{"storage-1"}},
	}, c.newIdleLeader().getStatus().Health.Conditions)
}
