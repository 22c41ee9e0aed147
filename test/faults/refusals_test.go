package faults_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// cpuShortageKind is the Kind of a fault that the test measures instead of injecting it.
	cpuShortageKind = "cpu shortage"
	// A gateway refuses starts after minLateCount late requests. A late one takes at least minLateDuration, and counts for lateRequestWindow.
	minLateCount      = 4
	minLateDuration   = 2 * time.Second
	lateRequestWindow = 15 * time.Second
	// planRecoveryTime is how long after a fault the plan may still reflect it.
	planRecoveryTime = 10 * time.Second
	// A gateway relaxes its limit in relaxationFactor times the duration of its saturation, or at most maxRelaxationTime.
	relaxationFactor, maxRelaxationTime = 6, 2 * time.Minute

	issueNeedlessRefusal promise = knownIssuePrefix + "needless_refusals"
)

// isKnownRefusal reports whether issueNeedlessRefusal covers start, because of an upgrade or a shortage of CPU time.
func (c *checker) isKnownRefusal(start *operation) bool {
	var shortageDuration int64
	for _, injected := range c.faults {
		switch {
		case injected.Kind == cpuShortageKind:
			shortageDuration += injected.End - injected.Start
			injected.End += min(relaxationFactor*shortageDuration, int64(maxRelaxationTime))
		case strings.Contains(injected.Kind, "upgrade"):
			injected.End += int64(planRecoveryTime)
		default:
			continue
		}
		if injected.overlaps(start) {
			return true
		}
	}
	return false
}

// checkRefusedStart requires evidence of overload for a start that admission has refused.
func (c *checker) checkRefusedStart(start *operation) {
	if c.isSaturated || c.isExcused(start) || c.countLateSegments(start) >= minLateCount {
		return
	}
	broken := promiseAdmitted
	if c.isKnownRefusal(start) {
		broken = issueNeedlessRefusal
	}
	c.report(broken, start, "%s; faults: %s", start.Error, c.describeFaults(start))
}

// countLateSegments includes the requests to other unimpaired gateways, which forward them to the stream's owner.
func (c *checker) countLateSegments(start *operation) (lateCount int) {
	for index := range c.history {
		read := &c.history[index]
		if read.Kind == kindSegment && read.Return > start.Call-int64(lateRequestWindow) &&
			time.Duration(min(read.Return, start.Return)-read.Call)-read.ReadDelay >= minLateDuration && (read.Gateway == start.Gateway || !c.isExcused(read)) {
			lateCount++
		}
	}
	return lateCount
}

// recordCPUShortages records each interval in which the threads of this process, which shares its cores with the nodes,
// waited for a core for half of the time in total.
func (i *injector) recordCPUShortages(ctx context.Context) {
	const sampleInterval = 3 * time.Second // A gateway's backlog must last longer to count as saturation.
	for ctx.Err() == nil {
		startedAt, initialDelay := getTime(), readRunQueueDelay()
		wait.Sleep(ctx, sampleInterval)
		if readRunQueueDelay()-initialDelay >= sampleInterval/2 {
			i.cpuShortages.add(fault{Kind: cpuShortageKind, Start: startedAt, End: getTime()})
		}
	}
}

func readRunQueueDelay() (total time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	for _, path := range paths {
		var runTime, delay time.Duration
		text, _ := os.ReadFile(path) // The thread may have exited.
		_, _ = fmt.Sscan(string(text), &runTime, &delay)
		total += delay
	}
	return total
}
