// Package descriptors keeps a gateway's clients from taking the file descriptors that it needs for other nodes.
package descriptors

import (
	"errors"
	"math"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SampleInterval separates the calls of GetUsage, which lists all descriptors before Linux 6.2.
const SampleInterval = time.Second

// Usage is a process's number of open descriptors, and its limit on them.
type Usage struct{ OpenCount, Limit int }

// GetUsage returns the usage of this process. OpenCount is 0 without /proc.
func GetUsage() Usage {
	usage := Usage{Limit: math.MaxInt32}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		usage.Limit = int(min(limit.Cur, math.MaxInt32))
	}
	if process, err := procfs.Self(); err == nil {
		if usage.OpenCount, err = process.FileDescriptorsLen(); errors.Is(err, unix.EMFILE) {
			usage.OpenCount = usage.Limit
		}
	}
	return usage
}
