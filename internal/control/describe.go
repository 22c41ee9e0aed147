package control

import (
	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cluster"
)

const millisecondsPerSecond = 1000

// DescribeNode returns the public description of a node. status is nil if the node is down, and
// empty for a gateway or controller that is up.
func DescribeNode(node cluster.Node, status *StorageStatus) api.Node {
	described := api.Node{Name: node.Name, Role: string(node.Role), Address: node.Address, Zone: node.Zone, State: api.NodeUp}
	switch {
	case node.Mode == cluster.ModeDrained:
		described.State = api.NodeDrained
	case node.Mode == cluster.ModeDraining:
		described.State = api.NodeDraining
	case status == nil:
		described.State = api.NodeDown
	}
	if node.Injection.Channels > 0 {
		described.Injection = (*api.Injection)(&node.Injection)
	}
	if status == nil {
		return described
	}
	described.FragmentReads, described.CopyCount = status.FragmentReads, int64(status.CopyCount)
	described.ReadsPerSecond, described.BackgroundRate = status.ForegroundRate, status.BackgroundRate
	described.Utilization, described.QueueLength = status.Utilization, status.QueueLength
	described.ServiceModel = api.ServiceModel{
		Channels:          status.Service.Channels,
		ShiftMS:           status.Service.Shift * millisecondsPerSecond,
		ExpMeanMS:         status.Service.ExpMean * millisecondsPerSecond,
		HiccupProbability: status.Service.HiccupProbability,
		HiccupMS:          status.Service.Hiccup * millisecondsPerSecond,
	}
	for index, seconds := range status.ServiceTimeQuantiles {
		described.Quantiles = append(described.Quantiles, api.Quantile{
			Probability:  (float64(index) + 0.5) / float64(len(status.ServiceTimeQuantiles)),
			Milliseconds: float64(seconds) * millisecondsPerSecond,
		})
	}
	for _, disk := range status.Disks {
		described.Disks = append(described.Disks, api.Disk{
			Path: disk.Path, UsedBytes: disk.TotalBytes - disk.FreeBytes, FreeBytes: disk.FreeBytes, Writable: disk.Error == "", Detail: disk.Error,
		})
	}
	return described
}
