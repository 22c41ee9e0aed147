package model

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// MinRecordedDelay is the time from which gateways describe a read, and storage nodes a disk operation.
const MinRecordedDelay = 500 * time.Millisecond

// ReadDelay describes a slow read of one object.
type ReadDelay struct {
	Elapsed time.Duration
	Copies  []AwaitedCopy
}

// AwaitedCopy is a copy whose request was unanswered for at least Waited.
type AwaitedCopy struct {
	Node           video.NodeID
	Key            video.CopyKey
	Waited         time.Duration
	IsUnresponsive bool
}
