package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// pinGateways applies Cluster.GatewayCPUs to config, and moves this process to the remaining CPUs until restore.
// The other nodes inherit those.
func pinGateways(ctx context.Context, cpuIndexes []int, config *localcluster.Config) (restore func() error, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	reservedCount := slices.Max(cpuIndexes) + 1
	if reservedCount >= len(cpus) {
		return nil, fmt.Errorf("cluster.gateway_cpus reserves %d of %d CPUs, expected at least one to remain", reservedCount, len(cpus))
	}
	prepare := config.PrepareProcess
	config.PrepareProcess = func(process *localcluster.Process) error {
		if index, err := strconv.Atoi(strings.TrimPrefix(process.Name, string(cluster.RoleGateway)+"-")); err == nil && process.Arguments[0] != "taskset" {
			process.Arguments = append([]string{"taskset", "--cpu-list", cpus[cpuIndexes[index]]}, process.Arguments...)
		}
		if prepare == nil {
			return nil
		}
		return prepare(process)
	}
	ctx = context.WithoutCancel(ctx)
	return func() error { return setOwnAffinity(ctx, cpus) }, setOwnAffinity(ctx, cpus[reservedCount:])
}

func setOwnAffinity(ctx context.Context, cpus []string) error {
	output, err := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cpus, ","), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("set the CPU affinity to %v: %w: %s", cpus, err, output)
	}
	return nil
}
