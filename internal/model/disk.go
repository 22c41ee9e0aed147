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
	// MaxBytes is the size of the largest recent operation.
	MaxBytes float64
}

// ComputeTime returns the mean channel time of operationCount operations that total byteCount bytes.
func (d Disk) ComputeTime(operationCount, byteCount float64) float64 {
	return operationCount*d.Positioning.Mean() + byteCount*d.SecondsPerByte
}

// ScaleTimes returns the model of a disk whose operations take factor times as long.
func (d Disk) ScaleTimes(factor float64) Disk {
	d.Positioning.Shift *= factor
	d.Positioning.ExpMean *= factor
	d.Positioning.Hiccup *= factor
	d.SecondsPerByte *= factor
	return d
}

// ComputeService returns a time with the mean of a whole operation, and a moment generating function
// that is nowhere lower. The stall bounds and the prices therefore apply to it (journal/physical-disks.md).
// Its Shift is negative if the sizes are very unequal.
func (d Disk) ComputeService() Service {
	const highestOrder = 16
	service, positioningMean := d.Positioning, d.Positioning.ExpMean
	deviation := d.BytesDeviation * d.SecondsPerByte
	excess := max(deviation, (d.MaxBytes-d.MeanBytes)*d.SecondsPerByte)
	// term is that of Bennett's inequality, which the same cumulant of the exponential part must cover.
	for order, term := 2.0, deviation*deviation; order <= highestOrder && term > 0; order++ {
		service.ExpMean = max(service.ExpMean, math.Pow(math.Pow(positioningMean, order)+term, 1/order))
		term *= excess / order
	}
	service.Shift += d.MeanBytes*d.SecondsPerByte + (positioningMean - service.ExpMean)
	return service
}

// AverageDisks returns the model of an operation on a random one of disks, without a channel count.
func AverageDisks(disks []Disk) (average Disk) {
	var hiccupSeconds, meanSquareBytes, sizedCount, ratedCount float64
	for _, disk := range disks {
		average.MaxBytes = max(average.MaxBytes, disk.MaxBytes)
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
	// IsStuck means that no operation has ended for seconds, although reads wait.
	IsStuck bool `cbor:",omitempty"`
}

// AverageBacklogs returns the mean of the disks' BacklogSeconds, or 0 without disks.
func AverageBacklogs(disks []DiskLoad) (seconds float64) {
	for _, disk := range disks {
		seconds += disk.BacklogSeconds / float64(len(disks))
	}
	return seconds
}
