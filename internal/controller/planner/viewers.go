package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// usableBufferFraction is the part of the viewers' mean buffer that a pause may consume.
	usableBufferFraction = 0.4
	// maxExcess is the highest overload, as a fraction of the capacity, that a pause may cause.
	maxExcess = 0.06
	// viewerMemory is the time constant of the profile, in seconds.
	viewerMemory = 10
)

// viewerProfile is a moving sum of the gateways' profiles.
type viewerProfile model.ViewerProfile

func (v *viewerProfile) addReports(reports []model.Demand, elapsed float64) {
	decay := math.Exp(-elapsed / viewerMemory)
	v.BufferSeconds *= decay
	for class := range v.RemainingCounts {
		v.RemainingCounts[class] *= decay
	}
	for i := range reports {
		v.BufferSeconds += reports[i].Viewers.BufferSeconds
		for class, count := range reports[i].Viewers.RemainingCounts {
			v.RemainingCounts[class] += count
		}
	}
}

// getUsableBuffer returns the seconds of buffer that a pause may take from each viewer.
func (v *viewerProfile) getUsableBuffer() float64 {
	return usableBufferFraction * v.BufferSeconds / (sum(v.RemainingCounts[:]) + 1)
}

// computeTolerableExcess returns the overload that the buffers absorb if no stream starts. It falls
// as viewers reach their videos' ends, and until it is gone it drains all buffers at its own rate.
func (v *viewerProfile) computeTolerableExcess() float64 {
	total, buffer := sum(v.RemainingCounts[:])+1, v.getUsableBuffer()
	return model.FindRoot(0, maxExcess, func(excess float64) float64 {
		var drained, start float64
		for class, count := range v.RemainingCounts {
			end := model.GetRemainingLimit(class)
			drained += max(0, excess) * (end - start)
			start, excess = end, excess-count/total
		}
		return drained - buffer
	})
}
