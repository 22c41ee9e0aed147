package replica

import "github.com/sovira/vodstore/internal/model"

// A replica must save the disk time of its creation within paybackPeriodCount periods of the view counts, which is a year.
const paybackPeriodCount = 52

// EstimateCopySeconds returns the disk time for creating replicas. Each byte is read and written, and the
// positionings between windows count as a third transfer. The others are for the manifest, headers, syncs and a deletion.
func EstimateCopySeconds(disk model.Disk, fileCount, byteCount int64) float64 {
	const transferCount, positioningCount = 3, 16
	return transferCount*float64(byteCount)*disk.SecondsPerByte + positioningCount*float64(fileCount)*disk.Positioning.Mean()
}

// ComputeMinScore returns the product of views and gain below which a replica costs more disk time than it saves.
func ComputeMinScore(disk model.Disk) float64 {
	return EstimateCopySeconds(disk, 0, 1) / paybackPeriodCount
}
