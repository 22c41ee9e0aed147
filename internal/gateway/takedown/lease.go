package takedown

import (
	"context"
	"errors"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Lease is one response's permission to send a version, which need not be among the open versions.
type Lease struct {
	Reference video.Reference
	// CommitOrder is the video order of the last lookup, and Availability is from that lookup too.
	CommitOrder  uint64
	Availability video.Availability
	// TrackedAt is initially a time before the version's lookup.
	TrackedAt time.Time
}

// NewLease returns the lease of a record that was read after lookupStartedAt.
func NewLease(record *video.Record, lookupStartedAt time.Time) Lease {
	return Lease{Reference: record.Reference(), CommitOrder: record.GetCommitOrder(), Availability: record.Availability, TrackedAt: lookupStartedAt}
}

// SetPlacement applies a lookup of the lease's version.
func (l *Lease) SetPlacement(placement *video.Placement) {
	l.Reference, l.CommitOrder, l.Availability = placement.Reference(), placement.GetVideoOrder(), placement.Availability
}

// RenewLease returns an error if the response must end. It must be called about once a second.
func (m *Monitor) RenewLease(ctx context.Context, lease *Lease) error {
	trackedAt := lease.TrackedAt
	lease.TrackedAt = time.Now()
	if err := m.Track(lease.Reference, trackedAt); err != nil {
		return err
	}
	err := m.CheckEvidence(ctx, lease.Reference, lease.CommitOrder)
	mayBeOutdated := err == nil && lease.CommitOrder == UnknownCommitOrder && m.getRestrictionOrder(lease.Reference.ID) > 0
	if !mayBeOutdated && !errors.Is(err, ErrOutdated) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if err := m.RefreshLease(ctx, lease); err != nil {
		return err
	}
	return m.CheckEvidence(ctx, lease.Reference, lease.CommitOrder)
}

// RefreshLease looks the lease's version up, and applies the result.
func (m *Monitor) RefreshLease(ctx context.Context, lease *Lease) error {
	placement, err := m.catalog.GetVersion(ctx, lease.Reference)
	if err == nil {
		lease.SetPlacement(placement)
	}
	return err
}
