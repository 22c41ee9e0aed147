package controller

import (
	"context"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// keepAddress registers the leader again whenever another controller with its name has replaced the
// address at which gateways call it.
func (l *leader) keepAddress(ctx context.Context) {
	self := cluster.Node{Name: l.name, Role: cluster.RoleController, Address: l.catalog.GetLeaderAddress()}
	wait.Repeat(ctx, health.PollInterval, func() {
		if address, isRegistered := l.peers.getAddress(l.name); isRegistered && address != self.Address {
			_, _, err := l.catalog.RegisterNode(ctx, self)
			l.logger.Error("another controller has used this one's name; give each its own --name", "other_address", address, "error", err)
		}
	})
}

func (s *peerSet) getAddress(name string) (address string, isRegistered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.byName[name]; entry != nil {
		return entry.Address, true
	}
	return "", false
}
