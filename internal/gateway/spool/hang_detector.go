package spool

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	probeInterval = 500 * time.Millisecond
	// minHangDuration ignores the delays of a disk that is only busy.
	minHangDuration = 2 * time.Second
)

// HangDetector tells whether a directory blocks its operations.
type HangDetector struct {
	Directory FileCreator
	// probedAt is the start of the probe in progress, or nil.
	probedAt atomic.Pointer[time.Time]
}

// Run probes the directory until ctx ends. It does not return while the directory hangs.
func (d *HangDetector) Run(ctx context.Context) {
	wait.Repeat(ctx, probeInterval, func() {
		d.probedAt.Store(new(time.Now()))
		defer d.probedAt.Store(nil)
		if file, err := d.Directory.CreateFile(); err == nil { // A request reports any failure itself.
			_, _ = file.Write([]byte{0})
			file.Close()
		}
	})
}

// IsHung reports whether a probe has lasted for minHangDuration.
func (d *HangDetector) IsHung() bool {
	probedAt := d.probedAt.Load()
	return probedAt != nil && time.Since(*probedAt) >= minHangDuration
}
