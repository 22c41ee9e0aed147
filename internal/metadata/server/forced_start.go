package server

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// forceRecovery keeps running gateways from reading a shard that lacks commits: no replica answers
// between the shard's election and the commit that closes it.
func (m *member) forceRecovery(_ context.Context, request *control.ForceRecoveryRequest) (*control.Empty, error) {
	for _, replica := range m.replicas {
		if !replica.getStatus().HasLeader {
			replica.forcedRecovery.Store(request)
		}
	}
	if !request.IsPreparation {
		m.node.Logger.Warn("forced recovery requested", "duration", forcedRecoveryDuration)
		m.forcedUntil.Store(time.Now().Add(forcedRecoveryDuration).UnixNano())
	}
	return &control.Empty{}, nil
}

func (r *replica) refusesClients() bool { return r.forcedRecovery.Load() != nil }

func (r *replica) closeForcedShard(ctx context.Context, server *etcdadapter.Server) {
	request := r.forcedRecovery.Load()
	if request == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryCallTimeout)
	defer cancel()
	if catalog.CloseShard(ctx, server.NewLocalClient(), request.Incarnation) == nil { // It fails until there is a leader.
		r.forcedRecovery.Store(nil)
	}
}
