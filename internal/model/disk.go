package model

import "math"

// Each class of disk operations gets at least its share of a disk's time while it has work.
const (
	ExpeditedShare  = 0.40
	UploadShare     = 0.10
	BackgroundShare = 0.03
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
