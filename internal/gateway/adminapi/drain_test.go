package adminapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestDrainAssessment(t *testing.T) {
	for name, test := range map[string]struct {
		zones    string // one letter for each node, or "-" for no zone; the first node is drained
		editLast func(*cluster.Node, *api.Node)
		expected api.DrainRisk
	}{
		"SpareNode":             {zones: "-------------", expected: api.DrainRiskNone},
		"NoSpareNode":           {zones: "------------", expected: api.DrainRiskUploads},
		"SpareInTheSameZone":    {zones: "aaaaabbbbcccc", expected: api.DrainRiskNone},
		"SpareInAnotherZone":    {zones: "aaaabbbbccccc", expected: api.DrainRiskZones},
		"NoZoneToleranceToLose": {zones: "aaaabbbbbbbbb", expected: api.DrainRiskNone},
		"SpareIsDown":           {"-------------", func(_ *cluster.Node, node *api.Node) { node.State, node.Down = api.NodeDown, true }, api.DrainRiskUploads},
		"SpareIsFull":           {"-------------", func(_ *cluster.Node, node *api.Node) { node.Disks = []api.Disk{{State: api.DiskFull}} }, api.DrainRiskUploads},
		"UnobservedDrain":       {"-------------", func(node *cluster.Node, _ *api.Node) { node.Mode = cluster.ModeDraining }, api.DrainRiskUploads},
		"UnobservedUndrain":     {"-------------", func(_ *cluster.Node, node *api.Node) { node.State = api.NodeDrained }, api.DrainRiskNone},
	} {
		var registered []cluster.Node
		var observed []api.Node
		for index, zone := range test.zones {
			node := cluster.Node{Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage, Mode: cluster.ModeActive}
			if zone != '-' {
				node.Zone = string(zone)
			}
			registered, observed = append(registered, node), append(observed, control.DescribeNode(node, &control.StorageStatus{}))
		}
		if last := len(registered) - 1; test.editLast != nil {
			test.editLast(&registered[last], &observed[last])
		}
		assert.Equal(t, test.expected, assessDrain("storage-0", registered, observed).Risk, name)
	}
}
