package server

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const diskProbeInterval, hungDiskTimeout = time.Second, minProgressTimeout - 2*time.Second

// diskProbe tells a member whose disk hangs from one that only waits for such a member.
type diskProbe struct {
	startedAt atomic.Pointer[time.Time] // of the write in progress
}

// run writes to file until ctx ends.
func (p *diskProbe) run(ctx context.Context, file *os.File) {
	wait.Repeat(ctx, diskProbeInterval, func() {
		p.startedAt.Store(new(time.Now()))
		defer p.startedAt.Store(nil)
		_, err := file.WriteAt([]byte{'\n'}, 0)
		_ = errors.Join(err, file.Sync()) // etcd ends the process when its own writes fail.
	})
}

func (p *diskProbe) isHung() bool {
	startedAt := p.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) > hungDiskTimeout
}
