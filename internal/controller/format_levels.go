package controller

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const formatLevelCheckInterval = 10 * time.Second

// keepFormatLevels also runs in a standby, because the leader may be of an earlier release.
func (p *Process) keepFormatLevels(ctx context.Context) {
	wait.Repeat(ctx, formatLevelCheckInterval, func() {
		loop.LogFailure(ctx, p.Logger, "checking the format levels of nodes", correctFormatLevels(ctx, p.catalog, p.Client))
	})
}

// correctFormatLevels gives each registration the level of its running process. v0.4.0 does not write an
// otherwise unchanged registration, so a node that returns to it keeps the level of the later release.
func correctFormatLevels(ctx context.Context, store *catalog.Catalog, client *http.Client) error {
	nodes, err := store.ListNodes(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(loop.ConcurrentCalls)
	for _, node := range nodes {
		group.Go(func() error {
			level := readFormatLevel(ctx, client, node)
			if level == node.FormatLevel {
				return nil
			}
			_, err := store.UpdateNode(ctx, node.Name, func(stored *cluster.Node) error {
				if stored.Revision == node.Revision {
					stored.FormatLevel = level
				}
				return nil
			})
			return err
		})
	}
	return group.Wait()
}

// readFormatLevel returns node.FormatLevel unless the process at node.Address contradicts it.
func readFormatLevel(ctx context.Context, client *http.Client, node cluster.Node) uint8 {
	ctx, cancel := context.WithTimeout(ctx, health.PollTimeout)
	defer cancel()
	switch reported, err := control.GetFormatLevel.Call(ctx, client, node.Address, &control.Empty{}); {
	case err == nil && reported.Name == node.Name:
		return reported.FormatLevel
	case connect.CodeOf(err) == connect.CodeUnimplemented && node.FormatLevel >= control.FirstReportedFormatLevel:
		return 0
	}
	return node.FormatLevel
}
