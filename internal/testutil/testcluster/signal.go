package testcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const pauseTimeout = time.Minute

// Signal sends signal to the named process, and waits until a SIGSTOP has taken effect.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	if err := c.Cluster.Signal(name, signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	return WaitUntilPaused(c.GetProcess(name).PID)
}

// WaitUntilPaused follows a SIGSTOP. The kernel delivers it to one thread, and the others
// keep serving while that one waits for a processor or for a disk.
func WaitUntilPaused(processID int) error {
	for sentAt := time.Now(); hasRunningThread(processID); time.Sleep(time.Millisecond) {
		if time.Since(sentAt) > pauseTimeout {
			return fmt.Errorf("process %d still runs %s after SIGSTOP", processID, pauseTimeout)
		}
	}
	return nil
}

// hasRunningThread reports whether a thread is runnable or in an interruptible sleep. It returns false without procfs.
func hasRunningThread(processID int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", processID)) // The pattern is valid.
	return slices.ContainsFunc(paths, func(path string) bool {
		status, _ := os.ReadFile(path) // The thread may have exited.
		return bytes.Contains(status, []byte(") R ")) || bytes.Contains(status, []byte(") S "))
	})
}
