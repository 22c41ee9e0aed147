package nonblock

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	corkBytes = 128 << 10
	// maxCorkDelay ends the wait of a writer that flow control has stopped.
	maxCorkDelay = time.Millisecond
)

type corkState struct {
	count     atomic.Int32
	timerOnce sync.Once
	timer     *time.Timer
	// The first length bytes of memory are unsent. Conn.collectMutex guards both.
	memory *buffer.Buffer
	length int
}

// Cork makes Write collect data for up to maxCorkDelay, until Uncork. Unlike Coalesce it is for
// writes of other goroutines, such as the frames of HTTP/2, and calls may overlap.
func (c *Conn) Cork() {
	c.cork.timerOnce.Do(func() { c.cork.timer = time.AfterFunc(maxCorkDelay, c.flushCorked) })
	c.cork.count.Add(1)
}

// Uncork ends one Cork. It does not wait until the data is sent.
func (c *Conn) Uncork() {
	c.cork.count.Add(-1)
	c.cork.timer.Reset(0)
}

func (c *Conn) flushCorked() {
	c.collectMutex.Lock()
	defer c.collectMutex.Unlock()
	if c.cork.memory != nil && c.sendCorked(nil) != nil {
		c.Close() // Write has reported these bytes as sent.
	}
}

func (c *Conn) writeCorked(data []byte) (int, error) {
	cork := &c.cork
	if cork.count.Load() == 0 || cork.length+len(data) > corkBytes {
		if err := c.sendCorked(data); err != nil {
			return 0, err
		}
		return len(data), nil
	}
	if cork.memory == nil {
		cork.memory = buffer.Get(corkBytes)
		cork.timer.Reset(maxCorkDelay)
	}
	cork.length += copy(cork.memory.Bytes()[cork.length:], data)
	return len(data), nil
}

// sendCorked sends the collected bytes and then data.
func (c *Conn) sendCorked(data []byte) error {
	if c.pair[1] = data; c.cork.memory != nil {
		c.pair[0] = c.cork.memory.Bytes()[:c.cork.length]
	}
	_, err := c.WriteVector(c.pair[:], true)
	c.cork.memory.Release()
	c.pair, c.cork.memory, c.cork.length = [2][]byte{}, nil, 0
	return err
}
