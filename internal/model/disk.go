package model

import (
	"cmp"
	"math"
)

// Each class of disk operations gets at least its share of a disk's time while it has work.
const (
	ExpeditedShare  = 0.40
	UploadShare     = 0.10
	BackgroundShare = 0.03
	DownloadShare   = 0.02
)

// Disk describes operations of varying size. One of b bytes occupies a channel for a time drawn
// from Positioning, plus b*SecondsPerByte.
type Disk struct {
	Positioning Service
	// SecondsPerByte is 0 unless the measured times depend on the size. Positioning then includes
	// the transfer.
	SecondsPerByte float64
	// MeanBytes and BytesDeviation describe the sizes of recent playback operations.
	MeanBytes, BytesDeviation float64
}

// ComputeTime returns the mean channel time of operationCount operations that total byteCount bytes.
func (d Disk) ComputeTime(operationCount, byteCount float64) float64 {
	return operationCount*d.Positioning.Mean() + byteCount*d.SecondsPerByte
}

// ComputeService returns the time of a whole operation, with the mean and the variance of
// positioning plus transfer. The stall bounds and the prices apply to it (docs/storage.md).
func (d Disk) ComputeService() Service {
	service := d.Positioning
	bodyMean := service.Shift + service.ExpMean + d.MeanBytes*d.SecondsPerByte
	service.ExpMean = min(bodyMean, math.Hypot(service.ExpMean, d.BytesDeviation*d.SecondsPerByte))
	service.Shift = bodyMean - service.ExpMean
	return service
}

// AverageDisks returns the model of an operation on a random one of disks, without a channel count.
func AverageDisks(disks []Disk) (average Disk) {
	var hiccupSeconds, meanSquareBytes, sizedCount, ratedCount float64
	for _, disk := range disks {
		if disk.SecondsPerByte > 0 {
			ratedCount++
			average.SecondsPerByte += (disk.SecondsPerByte - average.SecondsPerByte) / ratedCount
		}
		if disk.MeanBytes > 0 {
			sizedCount++
			average.MeanBytes += (disk.MeanBytes - average.MeanBytes) / sizedCount
			meanSquareBytes += (disk.MeanBytes*disk.MeanBytes + disk.BytesDeviation*disk.BytesDeviation - meanSquareBytes) / sizedCount
		}
	}
	average.BytesDeviation = math.Sqrt(max(0, meanSquareBytes-average.MeanBytes*average.MeanBytes))
	count, positioning := cmp.Or(ratedCount, float64(len(disks))), &average.Positioning
	for _, disk := range disks {
		if disk.SecondsPerByte == 0 && ratedCount > 0 {
			continue // Its positioning time includes the transfer.
		}
		positioning.Shift += disk.Positioning.Shift / count
		positioning.ExpMean += disk.Positioning.ExpMean / count
		positioning.HiccupProbability += disk.Positioning.HiccupProbability / count
		hiccupSeconds += disk.Positioning.HiccupProbability * disk.Positioning.Hiccup / count
	}
	if hiccupSeconds > 0 {
		positioning.Hiccup = hiccupSeconds / positioning.HiccupProbability
	}
	return average
}

// DiskLoad is the model of one disk and its playback load.
type DiskLoad struct {
	Model          Disk
	Utilization    float64
	QueueLength    int
	BacklogSeconds float64
}
