package controller

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
)

const (
	clockCheckInterval = 10 * time.Second
	// maxClockSkew exceeds the error of the cluster's time, so a right clock is never reported.
	maxClockSkew     = 2 * time.Second
	maxClockWarnings = 5
)

// clockMonitor compares every node's wall clock, the leader's included, with the cluster's time.
type clockMonitor struct {
	catalog *catalog.Catalog
	client  *http.Client
	members []cluster.Node

	mutex sync.Mutex
	skews map[string]time.Duration // by name, of the nodes beyond maxClockSkew; replaced, never changed
}

func (m *clockMonitor) run(ctx context.Context) {
	wait.Repeat(ctx, clockCheckInterval, func() {
		if registered, err := m.catalog.ListNodes(ctx); err == nil {
			skews := m.measureSkews(ctx, append(registered, m.members...))
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.skews = skews
		}
	})
}

func (m *clockMonitor) measureSkews(ctx context.Context, nodes []cluster.Node) map[string]time.Duration {
	offsets := make([]time.Duration, len(nodes))
	var group errgroup.Group
	group.SetLimit(loop.ConcurrentCalls)
	for index, node := range nodes {
		group.Go(func() (err error) {
			offsets[index], err = clustertime.MeasureOffset(ctx, m.client, node.Address, m.catalog.Now)
			return err
		})
	}
	_ = group.Wait() // The polls report a node that does not answer.
	skews := map[string]time.Duration{}
	for index, offset := range offsets {
		if offset.Abs() > maxClockSkew {
			skews[nodes[index].Name] = offset
		}
	}
	return skews
}

func (m *clockMonitor) getSkews() map[string]time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.skews
}

func (m *clockMonitor) listSkewedNodes() []string { return slices.Sorted(maps.Keys(m.getSkews())) }

func (m *clockMonitor) listWarnings() (warnings []string) {
	for name, skew := range m.getSkews() {
		direction := "ahead of"
		if skew < 0 {
			direction = "behind"
		}
		// A measured skew is up to a second too small.
		warnings = append(warnings, fmt.Sprintf("the clock of %s is %s %s the cluster's time", name, skew.Abs().Truncate(time.Second)+time.Second, direction))
	}
	slices.Sort(warnings)
	return warnings[:min(len(warnings), maxClockWarnings)]
}
