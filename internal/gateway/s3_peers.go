package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	settleProcedure      control.Procedure[settleRequest, settleResult]           = "/vodstore.v1.Gateway/SettleS3Writes"
	pendingFileProcedure control.Procedure[pendingFileRequest, pendingFileResult] = "/vodstore.v1.Gateway/HasPendingS3File"

	// A gateway that is called for settleProcedure must answer each heartbeat within settleHeartbeatTimeout.
	settleHeartbeatInterval = 250 * time.Millisecond
	settleHeartbeatTimeout  = 2 * time.Second
)

// settleRequest is a heartbeat if PathPrefix is empty.
type settleRequest struct{ PathPrefix string }

// settleResult has the error of staging.Store.SettleWrites, so that it differs from one of the call.
type settleResult struct{ Failure string }

type pendingFileRequest struct{ VideoID string }

type pendingFileResult struct{ IsPending bool }

func (g *gateway) handleSettleRequests(store *staging.Store) {
	pendingFileProcedure.Handle(g.node.Mux, func(_ context.Context, request *pendingFileRequest) (*pendingFileResult, error) {
		return &pendingFileResult{IsPending: store.HasPendingFile(request.VideoID)}, nil
	})
	settleProcedure.Handle(g.node.Mux, func(ctx context.Context, request *settleRequest) (*settleResult, error) {
		if request.PathPrefix == "" {
			return &settleResult{}, nil
		} else if err := store.SettleWrites(ctx, request.PathPrefix); err != nil {
			return &settleResult{Failure: err.Error()}, nil
		}
		return &settleResult{}, nil
	})
}

// settlePeerWrites skips the gateways that do not answer, because commits must outlast the loss of one.
func (g *gateway) settlePeerWrites(ctx context.Context, pathPrefix string) error {
	if err := g.registry.WaitUntilLoaded(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	for _, peer := range g.registry.Load().Nodes {
		if peer.Role != cluster.RoleGateway || peer.Name == g.node.Name {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() {
				g.waitUntilUnresponsive(ctx, peer.Address)
				cancel()
			}()
			result, err := settleProcedure.Call(ctx, g.node.Client, peer.Address, &settleRequest{PathPrefix: pathPrefix})
			if err != nil {
				g.node.Logger.Info("a commit does not wait for the S3 writes of a gateway", "gateway", peer.Name, "error", err)
			} else if result.Failure != "" {
				return api.NewProblem(http.StatusServiceUnavailable, "gateway %s has not finished the writes under %q: %s", peer.Name, pathPrefix, result.Failure)
			}
			return nil
		})
	}
	return group.Wait()
}

// hasPeerPendingFile skips the gateways that do not answer, or each delete of an absent video would be logged meanwhile.
func (g *gateway) hasPeerPendingFile(ctx context.Context, videoID string) bool {
	ctx, cancel := context.WithTimeout(ctx, settleHeartbeatTimeout)
	defer cancel()
	if g.registry.WaitUntilLoaded(ctx) != nil {
		return false
	}
	var isPending atomic.Bool
	var group sync.WaitGroup
	for _, peer := range g.registry.Load().Nodes {
		if peer.Role != cluster.RoleGateway || peer.Name == g.node.Name {
			continue
		}
		group.Go(func() {
			if result, err := pendingFileProcedure.Call(ctx, g.node.Client, peer.Address, &pendingFileRequest{VideoID: videoID}); err == nil && result.IsPending {
				isPending.Store(true)
			}
		})
	}
	group.Wait()
	return isPending.Load()
}

// waitUntilUnresponsive also returns when ctx ends.
func (g *gateway) waitUntilUnresponsive(ctx context.Context, address string) {
	for err := error(nil); err == nil && wait.Sleep(ctx, settleHeartbeatInterval); {
		ctx, cancel := context.WithTimeout(ctx, settleHeartbeatTimeout)
		_, err = settleProcedure.Call(ctx, g.node.Client, address, &settleRequest{})
		cancel()
	}
}
