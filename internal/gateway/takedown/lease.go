package takedown

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Lease is one response's permission to send a version, which need not be among the open versions.
type Lease struct {
	Reference   video.Reference
	CommitOrder uint64
	// TrackedAt is initially a time before the version's lookup.
	TrackedAt time.Time
}

// NewLease returns the lease of a record that was read after lookupStartedAt.
func NewLease(record *video.Record, lookupStartedAt time.Time) Lease {
	return Lease{Reference: record.Reference(), CommitOrder: record.GetCommitOrder(), TrackedAt: lookupStartedAt}
}

// RenewLease returns an error if the response must end. It must be called about once a second.
func (m *Monitor) RenewLease(ctx context.Context, lease *Lease) error {
	trackedAt := lease.TrackedAt
	lease.TrackedAt = time.Now()
	if err := m.Track(lease.Reference, trackedAt); err != nil {
		return err
	}
	return m.CheckEvidence(ctx, lease.Reference, lease.CommitOrder)
}
