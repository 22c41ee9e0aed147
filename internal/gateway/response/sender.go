// Package response sends bodies to viewers, and bounds the memory that slow viewers hold.
package response

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/gateway/spool"
)

// Limits bounds the bytes of the responses that wait for their viewers.
type Limits struct {
	// Beyond MemoryBytes, a response that has to wait goes to a file. Those older than
	// slowResponseTime do so beyond SlowMemoryBytes, in favour of fast viewers.
	MemoryBytes, SlowMemoryBytes int64
}

// Sender is the state that all responses of a gateway share.
type Sender struct {
	limits  Limits
	spiller spool.Spiller
	// The quotas bound what slow viewers hold in the spool and, while that fails, in memory.
	spillQuota     *spool.Quota
	unspilledQuota spool.Quota

	sendingBytes     atomic.Int64 // of the entries that any Body references
	sendingStreams   atomic.Int64 // HTTP/2 responses
	wakeupDelay      atomic.Int64 // a time.Duration
	isSaturated      atomic.Bool
	spilledResponses prometheus.Counter
}

// NewSender returns a Sender that spills to directory, within quota.
func NewSender(limits Limits, directory spool.Directory, quota *spool.Quota, metrics prometheus.Registerer) *Sender {
	return &Sender{
		limits: limits, spiller: spool.Spiller{Directory: directory}, spillQuota: quota, unspilledQuota: spool.Quota{MaxBytes: limits.MemoryBytes},
		spilledResponses: promauto.With(metrics).NewCounter(prometheus.CounterOpts{Name: "spilled_responses_total", Help: "Responses sent from the spool directory to bound memory."}),
	}
}

// NewBody returns an empty Body.
func (s *Sender) NewBody() Body { return Body{sender: s} }
