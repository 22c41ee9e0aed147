package selection

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// journal/replica-reads.md has the measurements behind these values.
const (
	// A second of a disk's time has the weight idleDiskWeight + its backlog in seconds. Minimizing
	// the weighted time (back-pressure routing) spends extra disk time only to relieve a long queue.
	idleDiskWeight = 2.0
	// Among replicas an idle disk weighs less, because the choice of another costs little more time.
	idleReplicaWeight = 0.25
	// minSpareUtilization is added to a server's idle fraction, so that its price is finite.
	minSpareUtilization = 0.05
	// An urgent read avoids a replica whose operation would not start within maxUrgentReplicaWait.
	maxUrgentReplicaWait = 500 * time.Millisecond
)

// EstimateObjectTime returns the disk seconds for each requested object of objectBytes, in total
// over diskCount disks, if each reads its part in windows of the cheapest length. diskCount is 1
// for a read replica and video.DataFragments for fragments. Of disk, it uses Positioning,
// SecondsPerByte and LeaveProbability.
func EstimateObjectTime(disk BlockReport, objectBytes float64, diskCount int) float64 {
	blockBytes := objectBytes / float64(diskCount)
	length := float64(findCheapestLength(disk, blockBytes, 1))
	requestedCount := length
	if disk.LeaveProbability > 0 {
		requestedCount = (1 - math.Pow(1-disk.LeaveProbability, length)) / disk.LeaveProbability
	}
	return float64(diskCount) * (disk.Positioning.Seconds() + length*blockBytes*disk.SecondsPerByte) / requestedCount
}

// EstimateTransferFraction returns the part of a replica's EstimateObjectTime that is not positioning.
func EstimateTransferFraction(disk BlockReport, objectBytes float64) float64 {
	transferSeconds := float64(findCheapestLength(disk, objectBytes, 1)) * objectBytes * disk.SecondsPerByte
	return transferSeconds / max(disk.Positioning.Seconds()+transferSeconds, math.SmallestNonzeroFloat64)
}

// getWeight returns the price of the disk time that a read of the block causes.
func (r *BlockReport) getWeight() float64 {
	switch {
	case r.IsResident():
		return 0
	case r.Location == Unreported:
		return unansweredBacklog
	}
	return idleDiskWeight + r.Backlog.Seconds()
}

// isTooLate reports whether the block's operation would start too late for a read of priority.
func (r *BlockReport) isTooLate(priority ReadPriority) bool {
	return !r.IsResident() && priority.HasDeadline && !priority.IsBackground && r.Wait > max(maxUrgentReplicaWait, (priority.Slack-UrgentSlack)/2)
}

// computeUtilizationPrice returns the marginal delay of a queue, 1/(1-utilization)², scaled to at most 1.
func computeUtilizationPrice(utilization float64) float64 {
	ratio := minSpareUtilization / (minSpareUtilization + max(0, 1-utilization))
	return ratio * ratio
}

// SelectReplica returns the best of the replicas that have reported: a cached one, or else that with the least
// weighted disk time. Under load, slow disks therefore get the small objects, on which they lose least.
// A replica that ends within window divides its positioning among fewer objects.
func SelectReplica(replicas []Candidate, window video.ObjectRange, objectBytes float64, priority ReadPriority) (selected Candidate, found bool) {
	rank := func(replica *Candidate) float64 {
		report := &replica.Report
		switch {
		case report.IsResident():
			return -float64(report.Location)
		case report.Location == Unreported:
			return math.Inf(1)
		}
		weight := (idleReplicaWeight + report.Backlog.Seconds()) * computeUtilizationPrice(replica.LastingUtilization)
		if report.isTooLate(priority) {
			weight += unansweredBacklog
		}
		seconds := EstimateObjectTime(*report, objectBytes, 1)
		if length := replica.Copy.GetRangeEnd(int(window.First)) - int(window.First); length < int(window.Count) {
			seconds += report.Positioning.Seconds() * (1/float64(length) - 1/float64(window.Count))
		}
		return weight * seconds
	}
	selected = slices.MinFunc(replicas, func(a, b Candidate) int { return cmp.Compare(rank(&a), rank(&b)) })
	return selected, selected.Report.Location != Unreported
}

// BeatsIdleDisks reports whether a replica is better than any fragments that are on disks only.
func (r *BlockReport) BeatsIdleDisks(objectBytes float64, priority ReadPriority) bool {
	return !r.isTooLate(priority) && r.isCheaper(objectBytes, idleDiskWeight)
}

// BeatsFragments reports whether a replica is better than the selected fragments.
func (r *BlockReport) BeatsFragments(selected []Candidate, objectBytes float64, priority ReadPriority) bool {
	var meanWeight float64
	var longestWait time.Duration
	for index := range selected {
		report := &selected[index].Report
		if meanWeight += report.getWeight() / float64(len(selected)); !report.IsResident() {
			longestWait = max(longestWait, report.Wait)
		}
	}
	if len(selected) < video.DataFragments {
		return true
	}
	return (!r.isTooLate(priority) || r.Wait < 2*longestWait) && r.isCheaper(objectBytes, meanWeight)
}

// isCheaper compares a replica's weighted disk time with that of fragments on disks of the same speed.
func (r *BlockReport) isCheaper(objectBytes, fragmentWeight float64) bool {
	return r.getWeight()*EstimateObjectTime(*r, objectBytes, 1) <= fragmentWeight*EstimateObjectTime(*r, objectBytes, video.DataFragments)
}
