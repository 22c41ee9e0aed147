package selection

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
)

// The limits of a window: the consecutive blocks that one disk operation reads.
const (
	MaxWindowBlocks = 128
	MaxWindowBytes  = 64 << 20
)

const (
	// The transfer of a window takes at most this many positioning times.
	maxTransferFactor, replicaTransferFactor, tentativeTransferFactor = 3, 6, 0.15
	// A copy reads fragments in windows as long as a replica's, unless their transfer exceeds maxCopyTransferTime.
	// It holds them for seconds instead of a minute, so they may be copyMemoryFactor times as large as a viewer's.
	maxCopyTransferTime, copyMemoryFactor = 100 * time.Millisecond, 4
	// unmeasuredBlocksPerPositioning applies until a disk has had operations of different sizes.
	unmeasuredBlocksPerPositioning = 5.0
	// maxJitter keeps viewers who have started together from ending their windows together.
	maxJitter = 0.2
	// urgentBacklogWeight is how much an urgent read counts the work that it would overtake.
	urgentBacklogWeight = 0.02
	// A read that can wait counts utilizationBacklog seconds for a server's whole lasting utilization.
	utilizationBacklog = 3.0
	// unansweredBacklog, in seconds, ranks a server that has not reported behind those that have.
	unansweredBacklog = 60.0
	// The earliest hedge of an urgent window rises to saturatedHedgeDelay between busyUtilization and
	// saturatedUtilization, where the disk time of earlier hedges would cost viewers. Most hiccups end before
	// it, and a start that is hedged then still takes well under 2 s.
	saturatedHedgeDelay, saturatedUtilization = 700 * time.Millisecond, 0.9
	// A window is hedged this long after twice its expected time, because seek order may delay it.
	seekOrderDelay = 3 * time.Second
)

// BlockLocation is where a server has a block, from the most to the least expensive.
type BlockLocation uint8

// The locations. The values are part of the read protocol.
const (
	Unreported BlockLocation = iota
	OnDisk
	BeingRead
	OnFlash
	InMemory
)

// BlockReport is a server's answer to the question of what a read of one block would cost now.
type BlockReport struct {
	Location BlockLocation
	// HeldBlocks counts the consecutive blocks, from this one on, that need no new disk operation.
	HeldBlocks int
	// Wait is the time until an operation with the read's deadline would start on the block's disk,
	// and Backlog the same for one that follows all others.
	Wait, Backlog time.Duration
	// An operation of b bytes takes Positioning + b*SecondsPerByte.
	Positioning    time.Duration
	SecondsPerByte float64
	WindowLimits
}

// WindowLimits is what the holder of windows has measured about them.
type WindowLimits struct {
	// A window of blocks of b bytes may have SizeFactor*sqrt(b) bytes. For a given total memory, that
	// proportion minimizes the number of operations.
	SizeFactor float64
	// LeaveProbability is the chance that a reader does not request the next block.
	LeaveProbability float64
}

// GetReportTimeout returns how long a read waits for the reports that it needs. Without them it
// misses replicas and held windows, so a congested network would multiply the disk time.
func (p ReadPriority) GetReportTimeout() time.Duration {
	const minTimeout, maxTimeout, slackDivisor = 300 * time.Millisecond, 2 * time.Second, 8
	return min(max(minTimeout, p.Slack/slackDivisor), maxTimeout)
}

// IsResident reports whether a read of the block causes no disk operation.
func (r *BlockReport) IsResident() bool { return r.Location > OnDisk }

// SelectReported is Select for candidates with reports. It takes the copies that need no disk
// operation, and selects the others by the backlog of their own disks.
func (s Selector) SelectReported(candidates []Candidate, count int, priority ReadPriority) []Candidate {
	residentCount := 0
	for index := range candidates {
		candidate := &candidates[index]
		candidate.applyReport(priority)
		if candidate.Report.IsResident() {
			candidate.cost = -float64(candidate.Report.Location)*MaxWindowBlocks - float64(candidate.Report.HeldBlocks)
			candidates[residentCount], candidates[index] = candidates[index], candidates[residentCount]
			residentCount++
		}
	}
	selected := selectCheapest(candidates[:residentCount], count)
	others := slices.DeleteFunc(candidates[len(selected):], func(other Candidate) bool {
		return slices.ContainsFunc(selected, func(taken Candidate) bool { return taken.Copy.Fragment == other.Copy.Fragment })
	})
	if len(selected) == count {
		return selected
	}
	return candidates[:len(selected)+len(s.SelectForPriority(others, count-len(selected), priority))]
}

// AddSpareHolder returns count+1 if over count fragments are in memory, and otherwise count. A server that resumes after
// a pause keeps a window only while it gets requests. With it, no later pause makes a disk read that window again.
func AddSpareHolder(candidates []Candidate, count int) int {
	var held FragmentSet
	for index := range candidates {
		if candidates[index].Report.Location == InMemory {
			held.Add(candidates[index].Copy.Fragment)
		}
	}
	return max(count, min(held.Count(), count+1))
}

func (c *Candidate) applyReport(priority ReadPriority) {
	switch report := &c.Report; {
	case report.Location == Unreported:
		c.Backlog += unansweredBacklog
	case priority.IsUrgent():
		c.Backlog = (report.Wait + report.Positioning).Seconds() + urgentBacklogWeight*report.Backlog.Seconds()
	default:
		c.Backlog = (report.Backlog + report.Positioning).Seconds() + utilizationBacklog*c.LastingUtilization
	}
}

// Run is the consecutive blocks that a reader may request, from the one that it requests now.
type Run struct {
	// Offsets has the offset of each block in a fragment's copy, and then the end of the last.
	Offsets []int64
	// IsReplica means that the blocks are read from a read replica instead.
	IsReplica bool
	// IsCopy means that the reader takes all blocks, without a pause.
	IsCopy bool
	// IsTentative means that the reader often changes to another run after a few blocks.
	IsTentative bool
	// Switches tells more exactly when it does, unless it is zero.
	Switches SwitchForecast
	// MaxLength, unless 0, limits a window that is not held yet.
	MaxLength int
	// Jitter is a random value from -1 to 1.
	Jitter float64
}

// sumBytes returns the size of the first length blocks.
func (r Run) sumBytes(length int) int64 {
	if r.IsReplica {
		return erasure.ComputeReplicaBytes(r.Offsets[length]-r.Offsets[0], length)
	}
	return r.Offsets[length] - r.Offsets[0]
}

func (r Run) limitLength(length int) int {
	length = min(length, len(r.Offsets)-1, MaxWindowBlocks)
	for length > 1 && r.sumBytes(length) > MaxWindowBytes {
		length--
	}
	return length
}

// PlanWindow returns the number of blocks of run that the selected servers read or keep for a reader.
func PlanWindow(selected []Candidate, run Run) int {
	summary, residentCount := summarizeReports(selected)
	// Windows that end together make one request in each window wait for disks, instead of several.
	if 2*residentCount >= len(selected) {
		return run.limitLength(summary.HeldBlocks)
	}
	return min(ComputeWindowLength(summary, run), cmp.Or(run.MaxLength, MaxWindowBlocks))
}

// summarizeReports returns the mean disk model and limits of the selected servers that have reported, and
// the fewest blocks that one of the resident copies holds.
func summarizeReports(selected []Candidate) (summary BlockReport, residentCount int) {
	summary.HeldBlocks = MaxWindowBlocks
	summary.SizeFactor = math.Inf(1)
	reportCount := 0
	for index := range selected {
		report := &selected[index].Report
		if report.Location == Unreported {
			continue
		}
		if reportCount++; report.IsResident() {
			summary.HeldBlocks, residentCount = min(summary.HeldBlocks, max(report.HeldBlocks, 1)), residentCount+1
		}
		summary.Positioning += (report.Positioning - summary.Positioning) / time.Duration(reportCount)
		summary.SecondsPerByte += (report.SecondsPerByte - summary.SecondsPerByte) / float64(reportCount)
		summary.LeaveProbability += (report.LeaveProbability - summary.LeaveProbability) / float64(reportCount)
		summary.SizeFactor = min(summary.SizeFactor, report.SizeFactor)
	}
	if reportCount == 0 {
		summary.SizeFactor = 0
	}
	return summary, residentCount
}

// ComputeWindowLength returns the length with the least disk time for each requested block, within
// the memory limit.
func ComputeWindowLength(disk BlockReport, run Run) int {
	remaining := len(run.Offsets) - 1
	sampled := min(remaining, 16)
	blockBytes := float64(run.sumBytes(sampled)) / float64(sampled)
	length := disk.SizeFactor / math.Sqrt(blockBytes)
	if run.IsCopy {
		length, disk.LeaveProbability, run.Jitter = copyMemoryFactor*length, 0, 0
	}
	if run.Switches != (SwitchForecast{}) && disk.SecondsPerByte > 0 {
		run.IsTentative = false
		maxLength := min(length*(1+run.Jitter*maxJitter), getTransferLimit(disk, run, blockBytes), MaxWindowBlocks)
		return run.limitLength(planAroundSwitches(disk, run, blockBytes, max(1, int(math.Round(maxLength)))))
	}
	length = min(length, float64(findCheapestLength(disk, blockBytes, 1)), getTransferLimit(disk, run, blockBytes))
	length *= 1 + run.Jitter*maxJitter
	if length < 2 {
		return 1
	}
	// The run is divided evenly, so that no operation is spent on a short remainder.
	windowCount := max(1, math.Round(float64(remaining)/length))
	return run.limitLength(int(math.Round(float64(remaining) / windowCount)))
}

// getTransferLimit returns the length up to which an operation does not delay urgent reads much.
func getTransferLimit(disk BlockReport, run Run, blockBytes float64) float64 {
	blocksPerPositioning := unmeasuredBlocksPerPositioning
	if disk.SecondsPerByte > 0 {
		blocksPerPositioning = disk.Positioning.Seconds() / (blockBytes * disk.SecondsPerByte)
	} else if run.IsReplica {
		blocksPerPositioning /= video.DataFragments
	}
	switch {
	case run.IsTentative:
		return 2 + tentativeTransferFactor*blocksPerPositioning
	case run.IsReplica, run.IsCopy && replicaTransferFactor*disk.Positioning <= maxCopyTransferTime:
		return 1 + replicaTransferFactor*blocksPerPositioning
	}
	return 1 + maxTransferFactor*blocksPerPositioning
}

// findCheapestLength minimizes the time of an operation over the expected number of its blocks that are requested.
// Each further block must save minSaving times its transfer.
func findCheapestLength(disk BlockReport, blockBytes, minSaving float64) (length int) {
	transferSeconds := blockBytes * disk.SecondsPerByte
	seconds, requestedCount, stayProbability := disk.Positioning.Seconds()+transferSeconds, 1.0, 1.0
	for length = 1; length < MaxWindowBlocks; length++ {
		if stayProbability *= 1 - disk.LeaveProbability; minSaving*transferSeconds >= stayProbability*seconds/requestedCount {
			break
		}
		seconds, requestedCount = seconds+transferSeconds, requestedCount+stayProbability
	}
	return length
}

// GetWindowHedgeDelay returns when a read of windows of windowBytes is late. The reports have shown
// the hiccups in progress, so such a read is not hedged at once.
func GetWindowHedgeDelay(selected []Candidate, windowBytes int64, priority ReadPriority) time.Duration {
	var expected time.Duration
	var utilization float64
	for index := range selected {
		utilization += selected[index].Utilization / float64(len(selected))
		if report := &selected[index].Report; report.Location < OnFlash {
			transferTime := time.Duration(float64(windowBytes) * report.SecondsPerByte * float64(time.Second))
			expected = max(expected, report.Wait+report.Positioning+transferTime)
		}
	}
	delay := expected + 2*minHedgeDelay
	switch {
	case priority.IsUrgent():
		earliest := time.Duration(computeLoadFactor(utilization, busyUtilization, saturatedUtilization) * float64(saturatedHedgeDelay))
		return max(min(delay, UrgentSlack/4), earliest)
	case priority.HasDeadline:
		return max(min(2*expected+seekOrderDelay, priority.Slack-UrgentSlack), min(delay, UrgentSlack/4))
	}
	return 2 * delay
}
