// Package membership has a gateway's view of the registered nodes and of the leading controller.
package membership

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	WaitTimeout = 5 * time.Second
)

// Snapshot is an immutable snapshot of the registered nodes.
type Snapshot struct {
	Nodes        []cluster.Node
	StorageNames map[video.NodeID]string
	LeavingCount int // storage nodes that are draining or drained
}

func newSnapshot(nodes []cluster.Node) *Snapshot {
	snapshot := &Snapshot{Nodes: nodes, StorageNames: map[video.NodeID]string{}}
	for _, registered := range nodes {
		if registered.Role == cluster.RoleStorage {
			snapshot.StorageNames[registered.ID] = registered.Name
		}
		if registered.IsLeaving() {
			snapshot.LeavingCount++
		}
	}
	return snapshot
}

func (r *Snapshot) GetStorageName(id video.NodeID) string {
	if name, found := r.StorageNames[id]; found {
		return name
	}
	return fmt.Sprintf("#%d", id)
}

// Table has the newest Snapshot.
type Table struct {
	current atomic.Pointer[Snapshot]
	loaded  chan struct{}
}

// NewTable returns a table without a snapshot.
func NewTable() *Table { return &Table{loaded: make(chan struct{})} }

// Set replaces the snapshot.
func (t *Table) Set(nodes []cluster.Node) {
	if previous := t.current.Swap(newSnapshot(nodes)); previous == nil {
		close(t.loaded)
	}
}

// Load returns nil before the first Set.
func (t *Table) Load() *Snapshot { return t.current.Load() }

// Loaded is closed by the first Set.
func (t *Table) Loaded() <-chan struct{} { return t.loaded }

// WaitUntilLoaded delays the requests that arrive just after the process has started.
func (t *Table) WaitUntilLoaded(ctx context.Context) error {
	if t.Load() != nil {
		return nil
	}
	select {
	case <-t.loaded:
		return nil
	case <-ctx.Done():
	case <-time.After(WaitTimeout):
	}
	return api.NewProblem(http.StatusServiceUnavailable, "the gateway is starting and has reached no metadata member that serves: see vodstore catalog status")
}
