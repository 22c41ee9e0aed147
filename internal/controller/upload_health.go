package controller

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// fullDiskDivisor keeps a few huge videos from making a disk count as full that has 5% of its space free.
const fullDiskDivisor = 20

// markFullDisks marks the disks without room for a copy of the mean size. A node refuses a copy that
// does not fit, so its disks never become quite full.
func markFullDisks(nodes []api.Node, view *health.View) []api.Node {
	var storedBytes, copyCount int64
	for _, server := range view.Registered {
		storedBytes, copyCount = storedBytes+server.Status.StoredBytes, copyCount+int64(server.Status.CopyCount)
	}
	for _, node := range nodes {
		for index := range node.Disks {
			disk := &node.Disks[index]
			if disk.State == api.DiskHealthy && disk.FreeBytes < min(storedBytes/max(copyCount, 1), (disk.UsedBytes+disk.FreeBytes)/fullDiskDivisor) {
				disk.State, disk.Writable = api.DiskFull, false
			}
		}
	}
	return nodes
}

// listUploadConditions names the gateways that have just refused an upload, by reason.
func (s *peerSet) listUploadConditions() (conditions control.ConditionList) {
	namesByReason := map[control.UploadRefusal][]string{}
	s.forEachGateway(func(gateway *peer) {
		if reason := gateway.uploadRefusal.Load(); reason != nil && *reason != "" && gateway.Level == health.Up {
			namesByReason[*reason] = append(namesByReason[*reason], gateway.Name)
		}
	})
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		cause := " uploads, because " + cmp.Or(control.UploadRefusalCauses[reason], string(reason))
		conditions.AddNodes(slices.Sorted(slices.Values(namesByReason[reason])), "gateway refuses"+cause, "gateways refuse"+cause)
	}
	return conditions
}
