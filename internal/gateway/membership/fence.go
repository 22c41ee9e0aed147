package membership

import (
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// Fence admits the calls of the newest controller only.
type Fence struct {
	mutex         sync.Mutex
	newest        cluster.Fence
	isInitialized bool
}

// Initialize sets the fence that the catalog held when the gateway registered.
func (f *Fence) Initialize(fence cluster.Fence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.newest, f.isInitialized = fence, true
}

// InitializeStale is Initialize for a fence from a single member, unless that has been called.
func (f *Fence) InitializeStale(fence cluster.Fence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isInitialized {
		f.newest, f.isInitialized = fence, true
	}
}

// RunIfCurrent calls apply unless fence may be a deposed controller's. Calls of apply are never concurrent.
func (f *Fence) RunIfCurrent(fence cluster.Fence, apply func()) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isInitialized {
		return connect.NewError(connect.CodeUnavailable, errors.New("the gateway has not read the controller's fence from the catalog"))
	}
	if fence.Precedes(f.newest) {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("controller fence %+v precedes %+v", fence, f.newest))
	}
	apply()
	f.newest = fence
	return nil
}

func (f *Fence) GetNewest() cluster.Fence {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.newest
}
