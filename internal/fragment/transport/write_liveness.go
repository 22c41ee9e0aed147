package transport

import (
	"sync"
	"sync/atomic"
	"time"
)

// A write fails after a number of heartbeat intervals of silence. Counting intervals instead of
// reading the clock keeps a pause of the sender from being blamed on the node.
const (
	// maxNodeSilence applies while none of the writes to the node receives a status.
	maxNodeSilence = 6
	// maxWriteSilence applies to one write. A node that is short of CPU serves its connections unevenly.
	maxWriteSilence = 30
)

// nodeLiveness is shared by the open writes to one address.
type nodeLiveness struct {
	statusCount atomic.Uint64
	writeCount  int // guarded by livenessMutex
}

var (
	livenessMutex     sync.Mutex
	livenessByAddress = map[string]*nodeLiveness{}
)

func acquireLiveness(address string) *nodeLiveness {
	livenessMutex.Lock()
	defer livenessMutex.Unlock()
	if livenessByAddress[address] == nil {
		livenessByAddress[address] = new(nodeLiveness)
	}
	livenessByAddress[address].writeCount++
	return livenessByAddress[address]
}

func releaseLiveness(address string) {
	livenessMutex.Lock()
	defer livenessMutex.Unlock()
	if livenessByAddress[address].writeCount--; livenessByAddress[address].writeCount == 0 {
		delete(livenessByAddress, address)
	}
}

func (w *CopyWriter) recordStatus() {
	w.writeSilence.Store(0)
	w.node.statusCount.Add(1)
}

// watchHeartbeats runs until the write ends.
func (w *CopyWriter) watchHeartbeats() {
	ticker := time.NewTicker(WriteHeartbeatInterval)
	defer ticker.Stop()
	for nodeSilence, previousCount := 0, w.node.statusCount.Load(); ; {
		select {
		case <-w.ctx.Done():
			return
		case <-ticker.C:
		}
		if count := w.node.statusCount.Load(); count != previousCount {
			nodeSilence, previousCount = 0, count
		}
		if nodeSilence++; w.writeSilence.Add(1) >= maxWriteSilence || nodeSilence >= maxNodeSilence {
			w.cancel(ErrWriteTimeout)
		}
	}
}
