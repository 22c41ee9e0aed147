package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// usableBufferFraction is the part of the viewers' mean buffer that an overload may consume.
	usableBufferFraction = 0.4
	// maxExcess is the highest overload, as a fraction of the capacity, that buffers may absorb.
	maxExcess = 0.4
	// viewerTimeConstantSeconds is the time constant of the profile, in seconds.
	viewerTimeConstantSeconds = 10
	// dispersalSeconds is the time constant with which hit ratios fall to their lasting values.
	dispersalSeconds = 120
	// departureSeconds is the time constant with which early exits end once no stream starts. Most of them
	// follow a start closely, and the other viewers may all stay.
	departureSeconds = 30
)

// viewerProfile is a moving sum of the gateways' profiles.
type viewerProfile struct {
	model.ViewerProfile
	// departureRate is the fraction of the viewers that leaves in each second, before their videos' ends.
	departureRate float64
	// windowSeconds is the mean duration of the media that one operation reads.
	windowSeconds float64
}

func (v *viewerProfile) addReports(reports []model.Demand, elapsed float64) {
	decay := math.Exp(-elapsed / viewerTimeConstantSeconds)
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

// getUsableBuffer returns the seconds of buffer that an overload may take from each viewer.
func (v *viewerProfile) getUsableBuffer() float64 {
	return usableBufferFraction * v.BufferSeconds / (sum(v.RemainingCounts[:]) + 1)
}

// computeTolerableLoad returns the highest present load, over the capacity, that the admitted viewers
// survive if no stream starts. Their load falls as they leave or reach their videos' ends, and each one's
// rises by the factor growth as they disperse. While it exceeds the capacity, it drains their buffers.
// Invariant: for every time t, result * (the integral of that relative load up to t) <= t + the usable buffer.
func (v *viewerProfile) computeTolerableLoad(growth float64) float64 {
	var loads [len(v.RemainingCounts)]float64
	// Each early exit leaves a buffer and half a window unplayed. They count in the present load, and need no further read.
	unplayedSeconds := v.getUsableBuffer()/usableBufferFraction + v.windowSeconds/2
	total, survivors, stayingShare := sum(v.RemainingCounts[:])+1, 1/(1+v.departureRate*unplayedSeconds), 1.0
	classShare := survivors / total
	for class, count := range v.RemainingCounts {
		loads[class] = survivors * stayingShare * (1 + (growth-1)*computeGain(model.GetRemainingLimit(class), dispersalSeconds))
		survivors -= count * classShare
		stayingShare = math.Exp(-v.departureRate * departureSeconds * computeGain(model.GetRemainingLimit(class), departureSeconds))
	}
	// Buffers are full before a later peak, so the spare capacity until then is of no use.
	for class := len(loads) - 2; class >= 0; class-- {
		loads[class] = max(loads[class], loads[class+1])
	}
	tolerable, buffer := 1+maxExcess, v.getUsableBuffer()
	var work, start float64
	for class, load := range loads {
		end := model.GetRemainingLimit(class)
		work, start = work+load*(end-start), end
		tolerable = min(tolerable, (end+buffer)/work)
	}
	return tolerable
}
