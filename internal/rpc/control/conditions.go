package control

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ConditionList collects the conditions of a cluster's health.
type ConditionList []api.Condition

// Add appends condition if count is positive. Its message is count with the singular or the plural
// phrase, and its default level is api.HealthWarning.
func (l *ConditionList) Add(count int, singular, plural string, condition api.Condition) {
	if count > 0 {
		condition.Level, condition.Message = cmp.Or(condition.Level, api.HealthWarning), english.Plural(count, singular, plural)
		*l = append(*l, condition)
	}
}

// AddNodes appends a warning that counts names, unless there are none.
func (l *ConditionList) AddNodes(names []string, singular, plural string) {
	l.Add(len(names), singular, plural, api.Condition{Nodes: slices.Compact(names)})
}

// AddNodeStates appends what follows from the states of the storage nodes, gateways and controllers.
func (l *ConditionList) AddNodeStates(nodes []api.Node) {
	var inMaintenance, retired []string
	downByRole, byDiskState, writableCount := map[cluster.Role][]string{}, map[api.DiskState][]string{}, 0
	for _, node := range nodes {
		if AcceptsCopies(node) {
			writableCount++
		}
		switch role := cluster.Role(node.Role); {
		case node.State == api.NodeDrained:
		case node.State == api.NodeRetired:
			retired = append(retired, node.Name)
		case !node.Down:
			for _, disk := range node.Disks {
				byDiskState[disk.State] = append(byDiskState[disk.State], node.Name)
			}
		case !node.MaintenanceUntil.IsZero():
			inMaintenance = append(inMaintenance, node.Name)
		default:
			downByRole[role] = append(downByRole[role], node.Name)
		}
	}
	l.Add(video.TotalFragments-writableCount, "more storage node is needed for uploads", "more storage nodes are needed for uploads", api.Condition{Level: api.HealthCritical})
	l.AddNodes(downByRole[cluster.RoleStorage], "storage node is down", "storage nodes are down")
	l.AddNodes(inMaintenance, "storage node is down for maintenance", "storage nodes are down for maintenance")
	const advice = "returned: run vodstore catalog salvage, and then node drain"
	l.AddNodes(retired, "retired storage node has "+advice, "retired storage nodes have "+advice)
	for _, state := range []api.DiskState{api.DiskFailed, api.DiskHung, api.DiskReadOnly, api.DiskFull} {
		l.AddNodes(byDiskState[state], string(state)+" disk", string(state)+" disks")
	}
	l.AddNodes(downByRole[cluster.RoleGateway], "gateway is down", "gateways are down")
	l.AddNodes(downByRole[cluster.RoleController], "controller is down", "controllers are down")
}

// AcceptsCopies reports whether node is a storage node that can take part in an upload. One whose
// disks are unknown is presumed to.
func AcceptsCopies(node api.Node) bool {
	return node.Role == string(cluster.RoleStorage) && node.State == api.NodeUp &&
		(len(node.Disks) == 0 || slices.ContainsFunc(node.Disks, func(disk api.Disk) bool { return disk.Writable }))
}
