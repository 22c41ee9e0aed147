// Package usage measures the processes of the tests of scale.
package usage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const minAvailableKiB, minFreeProcessIDs = 16 << 20, 6000

// TableHeader names the columns of Sample.PrintSince.
const TableHeader = "| Phase | Role | Cores | Anonymous MB | Descriptors | Threads | Writes/s |"

type processUsage struct {
	group                                                    string
	cpuSeconds, anonymousBytes, descriptorCount, threadCount float64
	// writeCount counts write system calls, most of which send one message.
	writeCount float64
}

// Sample is the usage of several processes at one moment.
type Sample struct {
	readAt time.Time
	byPID  map[int]processUsage
}

// Read samples the processes whose IDs are the keys of groups. It omits those that have exited.
func Read(groups map[int]string) Sample {
	result := Sample{readAt: time.Now(), byPID: map[int]processUsage{}}
	for id, group := range groups {
		process, err := procfs.NewProc(id)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		calls, ioErr := process.IO()
		descriptorCount, descriptorErr := process.FileDescriptorsLen()
		if errors.Join(statErr, statusErr, ioErr, descriptorErr) == nil {
			result.byPID[id] = processUsage{group, stat.CPUTime(), float64(status.RssAnon), float64(descriptorCount), float64(stat.NumThreads), float64(calls.SyscW)}
		}
	}
	return result
}

// PrintSince prints the means of one process of each group.
func (s Sample) PrintSince(before Sample, phaseName string) {
	sums, counts := map[string]processUsage{}, map[string]float64{}
	for id, now := range s.byPID {
		sum, then := sums[now.group], before.byPID[id]
		counts[now.group]++
		sums[now.group] = processUsage{
			cpuSeconds: sum.cpuSeconds + now.cpuSeconds - then.cpuSeconds, writeCount: sum.writeCount + now.writeCount - then.writeCount,
			anonymousBytes: sum.anonymousBytes + now.anonymousBytes, descriptorCount: sum.descriptorCount + now.descriptorCount, threadCount: sum.threadCount + now.threadCount,
		}
	}
	seconds := s.readAt.Sub(before.readAt).Seconds()
	for _, group := range slices.Sorted(maps.Keys(sums)) {
		sum, count := sums[group], counts[group]
		fmt.Printf("| %s | %s | %.4f | %.0f | %.0f | %.0f | %.0f |\n", phaseName, group, sum.cpuSeconds/seconds/count,
			sum.anonymousBytes/1e6/count, sum.descriptorCount/count, sum.threadCount/count, sum.writeCount/seconds/count)
	}
}

// WatchMachineLimits returns a context that ends before the machine's memory or process IDs do.
func WatchMachineLimits(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go wait.Repeat(ctx, time.Second, func() {
		if err := checkMachineLimits(); err != nil {
			cancel(err)
		}
	})
	return ctx
}

func checkMachineLimits() error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, memoryErr := system.Meminfo()
	maxProcessID, limitErr := system.SysctlInts("kernel.pid_max")
	loadFields, loadErr := os.ReadFile("/proc/loadavg")
	if err := errors.Join(memoryErr, limitErr, loadErr); err != nil {
		return err
	}
	var runningCount, threadCount int
	if _, err := fmt.Sscanf(strings.Fields(string(loadFields))[3], "%d/%d", &runningCount, &threadCount); err != nil {
		return err
	}
	if freeCount := maxProcessID[0] - threadCount; *memory.MemAvailable < minAvailableKiB || freeCount < minFreeProcessIDs {
		return fmt.Errorf("the machine has %d KiB and %d process IDs left, expected at least %d and %d", *memory.MemAvailable, freeCount, minAvailableKiB, minFreeProcessIDs)
	}
	return nil
}
