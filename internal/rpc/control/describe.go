package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// describedQuantiles are indexes into StorageStatus.ServiceTimeQuantiles. All 100 would make the
// list of a large cluster several megabytes.
var describedQuantiles = []int{4, 14, 24, 34, 44, 54, 64, 74, 84, 92, 97, 99}

func roundToFourDecimals(value float64) float64 { return math.Round(value*1e4) / 1e4 }

func convertToMilliseconds(seconds float64) float64 { return roundToFourDecimals(seconds * 1000) }

// SortNodes orders nodes by role and name, with storage-2 before storage-10.
func SortNodes(nodes []api.Node) {
	slices.SortFunc(nodes, func(a, b api.Node) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
}

// DescribeNode returns the public description of a node. status is nil if the node is down, and
// empty for a gateway or controller that is up.
func DescribeNode(node cluster.Node, status *StorageStatus) api.Node {
	described := api.Node{Name: node.Name, Role: string(node.Role), Address: node.Address, Zone: node.Zone, State: api.NodeUp, Down: status == nil}
	switch {
	case node.Mode == cluster.ModeDrained:
		described.State = api.NodeDrained
	case node.Mode == cluster.ModeDraining:
		described.State = api.NodeDraining
	case node.Mode == cluster.ModeRetired:
		described.State = api.NodeRetired
	case status == nil:
		described.State = api.NodeDown
	}
	if node.Injection.Channels > 0 {
		described.Injection = &node.Injection
	}
	if node.IsInMaintenance(time.Now()) {
		described.MaintenanceUntil = time.Unix(node.MaintenanceEnd, 0).UTC()
	}
	if status == nil {
		return described
	}
	described.FragmentReads, described.CopyCount = status.FragmentReads, int64(status.CopyCount)
	described.ReadsPerSecond, described.BackgroundRate = roundToFourDecimals(status.ForegroundRate+status.MemoryReadRate), roundToFourDecimals(status.BackgroundRate)
	described.Utilization, described.QueueLength = roundToFourDecimals(status.Utilization), status.QueueLength
	described.DiskOperations, described.DiskReadBytes = status.DiskOperations, status.DiskReadBytes
	described.ServedBytes, described.ServedFlashBytes, described.ServedCacheBytes = status.ServedBytes, status.ServedFlashBytes, status.ServedCacheBytes
	positioning := cmp.Or(status.Model.Positioning, status.Service)
	described.ServiceModel = api.ServiceModel{
		Channels:          positioning.Channels,
		ShiftMS:           convertToMilliseconds(positioning.Shift),
		ExpMeanMS:         convertToMilliseconds(positioning.ExpMean),
		HiccupProbability: positioning.HiccupProbability,
		HiccupMS:          convertToMilliseconds(positioning.Hiccup),
	}
	if status.Model.SecondsPerByte > 0 {
		described.ServiceModel.BytesPerSecond = math.Round(1 / status.Model.SecondsPerByte)
	}
	for _, index := range describedQuantiles {
		if quantiles := status.ServiceTimeQuantiles; index < len(quantiles) {
			described.Quantiles = append(described.Quantiles, api.Quantile{
				Probability: (float64(index) + 0.5) / float64(len(quantiles)), Milliseconds: convertToMilliseconds(float64(quantiles[index])),
			})
		}
	}
	for _, disk := range status.Disks {
		next := api.Disk{Path: disk.Path, State: disk.State, UsedBytes: disk.TotalBytes - disk.FreeBytes, Writable: disk.Error == "", Detail: disk.Error}
		if next.Writable {
			next.FreeBytes = disk.FreeBytes
		}
		described.Disks = append(described.Disks, next)
	}
	return described
}
