package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/procfs"
)

const startTimeout = 2 * time.Minute

// harness is the state of one suite.
type harness struct {
	options
	*results
	serverCPUs string
	directory  string
	processes  []*exec.Cmd
}

// startProcess runs a server on the servers' cores. Leading NAME=VALUE arguments set its environment.
func (h *harness) startProcess(arguments ...string) (*exec.Cmd, error) {
	output, err := os.OpenFile(filepath.Join(h.directory, "output.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := exec.Command("taskset", append([]string{"-c", h.serverCPUs, "env"}, arguments...)...)
	command.Dir, command.Stdout, command.Stderr = h.directory, output, output
	if err := command.Start(); err != nil {
		return nil, err
	}
	h.processes = append(h.processes, command)
	return command, nil
}

// stopProcess signals a process and waits for it. It does nothing to one that it has stopped before.
func stopProcess(command *exec.Cmd, signal syscall.Signal) {
	_ = command.Process.Signal(signal)
	_ = command.Wait()
}

func (h *harness) stopProcesses() {
	for _, command := range h.processes {
		stopProcess(command, syscall.SIGKILL)
	}
}

func (h *harness) printLogs() {
	output, _ := os.ReadFile(filepath.Join(h.directory, "output.log"))
	log.Printf("end of the servers' output:\n%s", output[max(0, len(output)-4000):])
}

func runCommand(input string, arguments ...string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

func waitUntilSuccess(ctx context.Context, attempt func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, attempt() },
		backoff.WithBackOff(backoff.NewConstantBackOff(50*time.Millisecond)), backoff.WithMaxElapsedTime(startTimeout))
	return err
}

func waitUntilServing(ctx context.Context, url string) error {
	return waitUntilSuccess(ctx, func() error {
		_, err := sendRequest(ctx, http.MethodGet, url, nil)
		return err
	})
}

// measureCPU returns the user and system time that all servers use during run.
func measureCPU(run func() error) (cpuSeconds, wallSeconds float64, err error) {
	before, err := readServerCPU()
	if err != nil {
		return 0, 0, err
	}
	startedAt := time.Now()
	if err := run(); err != nil {
		return 0, 0, err
	}
	wallSeconds = time.Since(startedAt).Seconds()
	after, err := readServerCPU()
	for pid, seconds := range after {
		cpuSeconds += seconds - before[pid]
	}
	return cpuSeconds, wallSeconds, err
}

// readServerCPU returns the CPU seconds of every other process in the PID namespace.
func readServerCPU() (map[int]float64, error) {
	processes, err := procfs.AllProcs()
	seconds := map[int]float64{}
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && process.PID != os.Getpid() {
			seconds[process.PID] = status.CPUTime()
		}
	}
	return seconds, err
}

// residentMemory is in MB.
type residentMemory struct{ current, anonymous, peak float64 }

func readMemory(pid int) (residentMemory, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return residentMemory{}, err
	}
	status, err := process.NewStatus()
	return residentMemory{float64(status.VmRSS) / 1e6, float64(status.RssAnon) / 1e6, float64(status.VmHWM) / 1e6}, err
}
