package replicas

import (
	"cmp"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// defaultTransferFraction is that of typical windows, which transfer for three positioning times.
	defaultTransferFraction = 0.75
	// A model rests on few hiccups, so a node's count only beyond hiccupTolerance times the typical ones.
	hiccupTolerance = 3
	// An idle node's model is ignored if it is maxIdleImprovement times as fast as its last one. It includes reads from a cache.
	maxIdleImprovement = 1.25
)

// selectCredibleModel returns the node's model, or previous if that says more about its disks.
func (f *fleetSummary) selectCredibleModel(server *health.Server, previous model.Disk) model.Disk {
	disk := server.Status.Model
	if !isIdle(server) {
		return disk
	}
	// Without a transfer rate, the positioning time includes the transfers of a few background operations.
	lacksTransferRate := disk.SecondsPerByte == 0 && f.disk.SecondsPerByte > 0
	isFaster := maxIdleImprovement*getUsualPositioning(disk) < getUsualPositioning(previous) || maxIdleImprovement*disk.SecondsPerByte < previous.SecondsPerByte
	if !f.hasCredibleModel(server) || lacksTransferRate || isFaster {
		return previous
	}
	disk.Positioning.HiccupProbability = 0
	return disk
}

// estimateSpeed returns a disk's rate of the reads from replicas, over that of the typical disk. What own lacks counts as typical.
func estimateSpeed(own, typical model.Disk, transferFraction float64) float64 {
	getRatio := func(own, typical float64) float64 { return cmp.Or(own, typical, 1) / cmp.Or(typical, own, 1) }
	getHiccupTime := func(disk model.Disk) float64 { return disk.Positioning.HiccupProbability * disk.Positioning.Hiccup }
	hiccupTime := max(getHiccupTime(typical), getHiccupTime(own)-(hiccupTolerance-1)*getHiccupTime(typical))
	positioningRatio := getRatio(cmp.Or(getUsualPositioning(own), getUsualPositioning(typical))+hiccupTime, typical.Positioning.Mean())
	return 1 / ((1-transferFraction)*positioningRatio + transferFraction*getRatio(own.SecondsPerByte, typical.SecondsPerByte))
}
