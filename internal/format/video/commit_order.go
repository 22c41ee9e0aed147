package video

import "time"

// commitOrderStep exceeds twice the number of placement changes that one version goes through.
const commitOrderStep = 1 << 20

// GetCommitOrder returns a number that increases with each commit, rollback and deletion of one
// video ID. It is a hybrid logical clock: at least the time in nanoseconds, and above its predecessor
// whatever the time is. CreatedAt stands in for a record of v0.4.0, whose Generation started at 1.
func (r *Record) GetCommitOrder() uint64 {
	return max(r.Generation, uint64(max(0, r.CreatedAt.UnixNano())))
}

// OrderAfter raises Generation so that the record's commit order exceeds that of replaced, which may
// be nil. It is idempotent.
func (r *Record) OrderAfter(replaced *Record, now time.Time) {
	if replaced != nil && r.GetCommitOrder() < replaced.GetCommitOrder()+commitOrderStep {
		r.Generation = GetNextCommitOrder(replaced.GetCommitOrder(), now)
	} else if r.Generation < r.GetCommitOrder() {
		r.Generation = max(r.GetCommitOrder(), uint64(now.UnixNano()))
	}
}

// GetNextCommitOrder returns the order of a commit at now that follows one with order.
func GetNextCommitOrder(order uint64, now time.Time) uint64 {
	return max(order+commitOrderStep, uint64(now.UnixNano()))
}

// GetMaxPredecessorOrder returns the highest commit order that a version replaced by r can have had.
func (r *Record) GetMaxPredecessorOrder() uint64 {
	return max(r.GetCommitOrder(), commitOrderStep) - commitOrderStep
}

// IsLaterCommit reports whether order belongs to a commit or rollback after earlierOrder, and not merely
// to a later placement.
func IsLaterCommit(order, earlierOrder uint64) bool { return order >= earlierOrder+commitOrderStep/2 }

// GetMaxPlacementOrder returns the highest order that changes of the placement can give r.
func (r *Record) GetMaxPlacementOrder() uint64 { return r.GetCommitOrder() + commitOrderStep/2 }
