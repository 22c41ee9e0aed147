package selection

import (
	"math"
	"time"
)

const (
	// TargetFill is the part of the memory that windows in use should occupy.
	TargetFill = 0.92
	// A window is about half consumed on average, so windows may total about twice the memory.
	minOvercommit, initialOvercommit, maxOvercommit = 1.0, 2.0, 3.5
	// overcommitGain, per second, is low because windows keep their size for about a minute.
	overcommitGain = 0.015
	minIdleTimeout = 6 * time.Second
	// The leave probability starts as priorLeaveCount in priorRequestCount, and its counts decay each second.
	priorLeaveCount, priorRequestCount = 8, 256
	countDecay                         = 1 - 1.0/120
)

// Window is what a read tells a server about the reader's next requests.
type Window struct {
	// ReaderID identifies the stream, so that any gateway can continue its window.
	ReaderID uint32
	// UseCount is the number of times that the reader requests each block. 0 counts as 1.
	UseCount uint8
	// FollowingLengths has the lengths of the window's blocks after the requested one.
	FollowingLengths []uint32
}

// WindowBudget divides memory among the windows in use, and measures how their readers behave. It is
// not safe for concurrent use.
type WindowBudget struct {
	// totalWeight is the sum of the square roots of the block sizes.
	totalWeight              float64
	overcommit               float64
	requestGap               quantile
	leaveCount, requestCount float64
	// unusedCount is the number of blocks that the readers who left had not requested.
	unusedCount float64
}

// NewWindowBudget returns a budget without windows.
func NewWindowBudget() *WindowBudget {
	return &WindowBudget{overcommit: initialOvercommit, requestGap: quantile{level: 0.97, seconds: minIdleTimeout.Seconds()}}
}

// AddWindow counts a window in use whose blocks have a mean size of blockBytes.
func (b *WindowBudget) AddWindow(blockBytes int) { b.totalWeight += math.Sqrt(float64(blockBytes)) }

// RemoveWindow reverses AddWindow.
func (b *WindowBudget) RemoveWindow(blockBytes int) {
	b.totalWeight = max(0, b.totalWeight-math.Sqrt(float64(blockBytes)))
}

// RecordRequest notes a request that followed the previous one of its window after gap.
func (b *WindowBudget) RecordRequest(gap time.Duration) {
	b.requestGap.add(gap)
	b.requestCount++
}

// RecordLeave notes a window that has had no request for GetIdleTimeout, and has unusedCount blocks left.
func (b *WindowBudget) RecordLeave(unusedCount int) {
	b.leaveCount, b.unusedCount = b.leaveCount+1, b.unusedCount+float64(unusedCount)
}

// RecordReturn reverses RecordLeave.
func (b *WindowBudget) RecordReturn(unusedCount int) {
	b.leaveCount, b.unusedCount = max(0, b.leaveCount-1), max(0, b.unusedCount-float64(unusedCount))
}

// GetUnusedRatio returns the blocks that windows read in vain, for each requested one.
func (b *WindowBudget) GetUnusedRatio() float64 {
	return b.unusedCount / (b.requestCount + priorRequestCount)
}

// GetIdleTimeout returns the time without a request after which a reader has probably left.
func (b *WindowBudget) GetIdleTimeout() time.Duration {
	return max(minIdleTimeout, time.Duration(1.5*b.requestGap.seconds*float64(time.Second)))
}

// Adjust must be called each second, with the bytes that the windows in use occupy.
func (b *WindowBudget) Adjust(usedBytes, capacityBytes int64) {
	b.leaveCount, b.unusedCount, b.requestCount = b.leaveCount*countDecay, b.unusedCount*countDecay, b.requestCount*countDecay
	// Below half, something other than SizeFactor limits the windows.
	if fill := float64(usedBytes) / float64(max(capacityBytes, 1)); fill > 0.5 {
		b.overcommit = max(minOvercommit, min(maxOvercommit, b.overcommit*(1+overcommitGain*(TargetFill-fill))))
	}
}

// GetLimits returns the limits of a new window with blocks of blockBytes.
func (b *WindowBudget) GetLimits(capacityBytes int64, blockBytes int) WindowLimits {
	// The second term keeps the only window within half of the memory.
	weight := b.totalWeight/b.overcommit + 2*math.Sqrt(float64(max(blockBytes, 1)))
	return WindowLimits{
		SizeFactor:       float64(capacityBytes) / weight,
		LeaveProbability: min(1, (b.leaveCount+priorLeaveCount)/(b.requestCount+priorRequestCount)),
	}
}
