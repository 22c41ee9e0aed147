package replicas

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// evictionFormatLevel is that from which a storage node evicts replicas for other copies. While one
	// lacks it, the replicas stay within unevictableFraction of the stored bytes.
	evictionFormatLevel, unevictableFraction = 5, 0.05
)

// computeSpaceBytes returns the most bytes of replicas that the disk accepts, including those that it has.
func computeSpaceBytes(disk *control.DiskStatus) int64 {
	return int64(max(0, float64(disk.FreeBytes)-replica.SpareFraction*float64(disk.StoredBytes)) / (1 + replica.SpareFraction))
}

func acceptsReplica(server *health.Server, byteCount int64) bool {
	return server.CanStore(byteCount) && slices.ContainsFunc(server.Status.Disks, func(disk control.DiskStatus) bool {
		return disk.Error == "" && disk.ReplicaBytes+byteCount < computeSpaceBytes(&disk)
	})
}

// sumNodeSpaceBytes returns the space for replicas on the node's available disks, and the part in use.
func sumNodeSpaceBytes(server *health.Server) (spaceBytes, usedBytes float64) {
	for index := range server.Status.Disks {
		if disk := &server.Status.Disks[index]; !disk.State.IsUnavailable() {
			spaceBytes, usedBytes = spaceBytes+float64(computeSpaceBytes(disk)), usedBytes+float64(disk.ReplicaBytes)
		}
	}
	return spaceBytes, usedBytes
}

// sumSpaceBytes returns the space for replicas on the nodes that stay in the cluster, and the part in use. A node that is
// down keeps its share, so that an outage removes no replica elsewhere. One that has not answered yet counts as an average one.
func sumSpaceBytes(view *health.View) (spaceBytes, usedBytes float64) {
	var nodeCount, knownCount float64
	for _, server := range view.Registered {
		if server.Level == health.Lost || server.IsLeaving() {
			continue
		}
		if nodeCount++; len(server.Status.Disks) > 0 {
			knownCount++
		}
		nodeSpaceBytes, nodeUsedBytes := sumNodeSpaceBytes(server)
		spaceBytes, usedBytes = spaceBytes+nodeSpaceBytes, usedBytes+nodeUsedBytes
	}
	return spaceBytes * nodeCount / max(knownCount, 1), usedBytes * nodeCount / max(knownCount, 1)
}

// getBudgetBytes returns the limit on the bytes of all replicas, given those of the homes.
func (o *Optimizer) getBudgetBytes(storedBytes float64) int64 {
	if !o.config.IsEnabled {
		return 0
	}
	fleet, fraction := o.fleet.Load(), o.config.BudgetFraction
	if fraction == nil && !fleet.hasNodeWithoutEviction {
		return int64(fleet.spaceBytes)
	}
	limit := *cmp.Or(fraction, new(unevictableFraction))*storedBytes - float64(o.config.GetCrowdBytes())
	return int64(max(0, min(limit, fleet.spaceBytes)))
}
