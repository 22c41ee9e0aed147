package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// The run ends before it takes the last memory or process IDs of the machine.
const minAvailableKiB, minFreeProcessIDs = 16 << 20, 6000

// roleUsage is the sum over the running processes of one role.
type roleUsage struct {
	processCount, cpuSeconds, anonymousBytes, descriptorCount, threadCount float64
	// writeCount counts write system calls, most of which send one message.
	writeCount float64
}

type usage struct {
	readAt time.Time
	byRole map[cluster.Role]roleUsage
}

func readUsage(started *localcluster.Cluster) usage {
	result := usage{readAt: time.Now(), byRole: map[cluster.Role]roleUsage{}}
	for _, node := range started.Processes {
		process, err := procfs.NewProc(node.PID)
		if err != nil {
			continue // runPhases reports a process that has exited.
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		calls, ioErr := process.IO()
		descriptorCount, descriptorErr := process.FileDescriptorsLen()
		if errors.Join(statErr, statusErr, ioErr, descriptorErr) != nil {
			continue
		}
		sum := result.byRole[node.Role]
		result.byRole[node.Role] = roleUsage{
			processCount: sum.processCount + 1, cpuSeconds: sum.cpuSeconds + stat.CPUTime(), anonymousBytes: sum.anonymousBytes + float64(status.RssAnon),
			descriptorCount: sum.descriptorCount + float64(descriptorCount), threadCount: sum.threadCount + float64(stat.NumThreads), writeCount: sum.writeCount + float64(calls.SyscW),
		}
	}
	return result
}

// printSince prints the means of one process of each role.
func (u usage) printSince(before usage, phaseName string) {
	seconds := u.readAt.Sub(before.readAt).Seconds()
	for _, role := range slices.Sorted(maps.Keys(u.byRole)) {
		now, then := u.byRole[role], before.byRole[role]
		fmt.Printf("| %s | %s | %.4f | %.0f | %.0f | %.0f | %.0f |\n", phaseName, role, (now.cpuSeconds-then.cpuSeconds)/seconds/now.processCount,
			now.anonymousBytes/1e6/now.processCount, now.descriptorCount/now.processCount, now.threadCount/now.processCount, (now.writeCount-then.writeCount)/seconds/now.processCount)
	}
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
