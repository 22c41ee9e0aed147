package fetch

import (
	"github.com/sovira/vodstore/internal/format/erasure"
)

// SumReplicaBytes returns the size of the blocks of the objects [first, end) in a read replica.
func (l *Layout) SumReplicaBytes(first, end int) int64 {
	return erasure.ComputeReplicaBytes(l.Offsets[end]-l.Offsets[first], end-first)
}
