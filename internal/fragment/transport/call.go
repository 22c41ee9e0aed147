package transport

import (
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Call is one read in progress. From Peer.Send until Group.TakeCompleted returns it or
// Peer.Cancel returns, it belongs to the transport. It may then be reused.
type Call struct {
	Read
	Group *Group
	// For a block, the caller sets Data to the destination of the fragment, which is part of
	// Buffer and has Length - erasure.BlockHeaderSize bytes. For a manifest or a report the
	// transport sets both, and the caller releases Buffer.
	Buffer *buffer.Buffer
	Data   []byte
	Header [erasure.BlockHeaderSize]byte
	Status Status
	// Tag identifies the call to its owner.
	Tag int

	query         []byte // the body, if the call is a query
	id            uint32
	receivedBytes int
	sentAt        time.Time
}

func (c *Call) isBlock() bool { return !c.Manifest && !c.Report && c.query == nil }

// Group collects the completions of related calls, so that their owner wakes once, not for each.
type Group struct {
	wakeup chan struct{}

	mutex     sync.Mutex
	completed []*Call
	failed    bool
	threshold int
}

// NewGroup returns an empty Group.
func NewGroup() *Group { return &Group{wakeup: make(chan struct{}, 1)} }

// NotifyAfter returns a channel that receives once TakeCompleted has count calls or a failed one
// to return. It may also receive earlier.
func (g *Group) NotifyAfter(count int) <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.threshold = count
	g.notifyIfReady()
	return g.wakeup
}

// TakeCompleted appends the calls that have completed since it was last called to output.
func (g *Group) TakeCompleted(output []*Call) []*Call {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	output = append(output, g.completed...)
	g.completed, g.failed, g.threshold = g.completed[:0], false, 0
	return output
}

func (g *Group) notifyIfReady() {
	if g.threshold > 0 && (g.failed || len(g.completed) >= g.threshold) {
		g.threshold = 0
		notify(g.wakeup)
	}
}

func (c *Call) complete(status Status) {
	group := c.Group
	group.mutex.Lock()
	defer group.mutex.Unlock()
	c.Status = status
	group.completed = append(group.completed, c)
	group.failed = group.failed || status != StatusOK
	group.notifyIfReady()
}

func notify(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}
