package readahead

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const (
	// maxExtendedTransferFactor limits the transfer of an extended load, in positioning times.
	maxExtendedTransferFactor = 6
	// No stream is admitted at minExtensionBacklog. Below it, admission would count on sharing that
	// ends when the viewers disperse (journal/outage-admission.md).
	minExtensionBacklog = 4 * time.Second
)

// findFollowingLoad returns the nearest queued load that begins so closely after the requested block that
// transferring the gap takes less than a positioning. Such loads are common when a CDN has lost its cache.
func (m *memory) findFollowingLoad(request *Request, disk diskqueue.DiskFeedback) (nearest *load) {
	if disk.SecondsPerByte == 0 || disk.Backlog < minExtensionBacklog || request.Class != diskqueue.Foreground {
		return nil
	}
	maxGapBytes := disk.Positioning.Seconds() / disk.SecondsPerByte
	maxBytes := min(maxExtendedTransferFactor*maxGapBytes, selection.MaxWindowBytes)
	for _, candidate := range m.windows[request.Key] {
		queued := candidate.claims[0].block.load
		if queued == nil || queued.hasStarted || queued.operation.Class != request.Class {
			continue
		}
		gapBytes := queued.source.Offset - request.Offset
		isNear := gapBytes > 0 && float64(gapBytes) <= maxGapBytes+float64(request.Length) && float64(gapBytes)+float64(queued.operation.Bytes) <= maxBytes
		if isNear && (nearest == nil || queued.source.Offset < nearest.source.Offset) {
			nearest = queued
		}
	}
	return nearest
}

// extendBackward makes the load begin at the first of the given consecutive blocks, and returns its blocks that
// correspond to them. It returns nil if they do not reach the load, or if the load is no longer queued.
func (l *load) extendBackward(requested []*block) []*block {
	gapCount := 1 + slices.IndexFunc(requested, func(candidate *block) bool { return candidate.offset+int64(candidate.length) == l.source.Offset })
	if gapCount == 0 || !l.reader.config.Queue.Extend(&l.operation, int(l.source.Offset-requested[0].offset), gapCount) {
		return nil
	}
	for _, added := range requested[:gapCount] {
		added.load = l
	}
	l.blocks, l.source.Offset = slices.Concat(requested[:gapCount], l.blocks), requested[0].offset
	return l.blocks[:min(len(requested), len(l.blocks))]
}
