package playback

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// maxDescriptorShare of the limit on open files may be in use at a start. The rest is for running streams.
	maxDescriptorShare = 0.8
	// Before Linux 6.2, a sample lists all descriptors.
	descriptorSampleInterval = time.Second
)

// SampleDescriptors makes admission refuse starts while the process is short of file descriptors, until ctx ends.
func (s *Server) SampleDescriptors(ctx context.Context) {
	wait.Repeat(ctx, descriptorSampleInterval, func() { s.lacksDescriptors.Store(exceedsDescriptorShare()) })
}

func exceedsDescriptorShare() bool {
	var limit unix.Rlimit
	process, err := procfs.Self()
	if err != nil || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	openCount, err := process.FileDescriptorsLen()
	return errors.Is(err, unix.EMFILE) || float64(openCount) > maxDescriptorShare*float64(limit.Cur)
}
