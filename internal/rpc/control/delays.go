package control

import (
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// ListDelays is called by a gateway on all gateways, for an operator.
	ListDelays Procedure[api.DelayFilter, GatewayDelays] = "/vodstore.v1.Gateway/ListDelays"
	// ExplainReads is then called on the storage nodes that the listed requests waited for. The results are parallel to the reads.
	ExplainReads Procedure[[]SlowRead, []DiskDelay] = "/vodstore.v1.Storage/ExplainReads"
)

// GatewayDelays is one gateway's part of an api.DelayList.
type GatewayDelays struct {
	Delays        []RecordedDelay
	MatchCount    int
	CompleteSince time.Time
}

// RecordedDelay is a delay whose Gateway, Servers and Cause are not set yet.
type RecordedDelay struct {
	api.Delay
	Copies []model.AwaitedCopy
	// Age is the time since the request's arrival. Clocks need not agree on it.
	Age time.Duration
}

// SlowRead is a read of a copy that began Age ago, and ended Duration later.
type SlowRead struct {
	Key           video.CopyKey
	Age, Duration time.Duration
}

// DiskDelay is the slowest disk operation on the copy of a SlowRead in its time.
type DiskDelay struct {
	Disk               string
	QueueTime, Service time.Duration
}
