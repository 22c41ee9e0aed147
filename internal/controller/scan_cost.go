package controller

import "time"

const (
	// scanCostFactor keeps a repeated scan from taking more than a tenth of the time.
	scanCostFactor = 10
	// The most time that a scan needs for each catalog entry, and an audit for each node.
	maxEntryCost = 10 * time.Microsecond
	maxNodeCost  = time.Millisecond
)

// estimateScanCost returns the part of a scan's duration that its size explains. The rest was a
// pause, an outage or a timeout, which must not delay the next scan by a multiple of its length.
func estimateScanCost(duration time.Duration, entryCount, nodeCount int) time.Duration {
	return min(duration, time.Duration(entryCount)*maxEntryCost+time.Duration(nodeCount)*maxNodeCost)
}
