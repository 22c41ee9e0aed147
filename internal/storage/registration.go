package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	duplicateProbeTimeout = 2 * time.Second
	confirmationTimeout   = 5 * time.Second
	// A node that no controller polls checks its registration. While that is intact the interval
	// doubles, since without a controller all nodes check.
	minRegistrationCheckInterval = 3 * time.Second
	maxRegistrationCheckInterval = time.Minute
)

var errDuplicateNode = errors.New("duplicate storage node")

func (s *server) register(ctx context.Context) (registration cluster.Node, fence cluster.Fence, err error) {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return registration, fence, err
	}
	defer client.Close()
	stored, err := client.GetNode(ctx, s.Name)
	for err != nil && !errors.Is(err, kv.ErrNotFound) && wait.Sleep(ctx, time.Second) {
		s.Logger.Warn("waiting for the catalog", "error", err)
		stored, err = client.GetNode(ctx, s.Name)
	}
	if s.isServedElsewhere(ctx, stored) {
		return registration, fence, fmt.Errorf("%w: a process named %q is serving at %s; stop it, or use another --name and an empty --data-dir",
			errDuplicateNode, s.Name, stored.Address)
	}
	return client.JoinCluster(ctx, cluster.Node{
		Name: s.Name, Role: cluster.RoleStorage, Address: s.Address,
		ID: s.store.GetNodeID(), Zone: s.config.Zone, AllowInjection: s.config.AllowInjection,
	}, s.Logger)
}

// confirmIncarnation outlasts the controller's call, so that a slow catalog only delays the next one's success.
func (s *server) confirmIncarnation(incarnation uint64) error {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	return client.ConfirmIncarnation(ctx, incarnation)
}

// isServedElsewhere reports whether another process answers as the registration that this one would take.
// A retired node and its replacement have separate ones.
func (s *server) isServedElsewhere(ctx context.Context, stored cluster.Node) bool {
	id := s.store.GetNodeID()
	if stored.ID == 0 || stored.Address == s.Address || id != stored.ID && (id != 0 || stored.IsRetired) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, duplicateProbeTimeout)
	defer cancel()
	_, err := control.PollStorage.Call(ctx, s.Client, stored.Address, &control.StoragePoll{Node: cluster.Node{ID: stored.ID}})
	return err == nil
}

// keepRegistration registers the node again after a duplicate has exited that took its name while the node was paused or cut
// off, after the catalog has lost its registration, and in each later incarnation, which may have an older zone or format level.
func (s *server) keepRegistration(ctx context.Context, incarnation uint64) {
	for interval := minRegistrationCheckInterval; wait.Sleep(ctx, interval); {
		next := minRegistrationCheckInterval
		if wasPolled := s.wasPolled.Swap(false); wasPolled && s.getIncarnation() > incarnation || !wasPolled && s.needsRegistration(ctx) {
			incarnation = s.getIncarnation()
			if _, _, err := s.register(ctx); err != nil {
				s.Logger.Error("another process has taken this node's name", "error", err)
			} else {
				s.Ready.Store(ctx.Err() == nil)
			}
		} else if !wasPolled {
			next = min(2*interval, maxRegistrationCheckInterval)
		}
		interval = next
	}
}

// needsRegistration reports whether the registry is known to have another address for this node, or
// to have lost the node. A node that knows of its drain stays removed, and one that was retired unawares
// registers for a salvage. One whose ID a rebuild has reassigned stops serving.
func (s *server) needsRegistration(ctx context.Context) bool {
	client, err := catalog.Open(s.Credentials)
	if err != nil {
		return false
	}
	defer client.Close()
	s.mutex.Lock()
	own, incarnation := s.registration, s.fence.Incarnation
	s.mutex.Unlock()
	stored, err := client.GetNode(ctx, own.Name) // A retired node may have another name than s.Name.
	if errors.Is(err, kv.ErrNotFound) && errors.Is(client.CheckNodeID(ctx, own), registry.ErrNodeIDInUse) {
		s.Ready.Store(false)
		return true
	} else if errors.Is(err, kv.ErrNotFound) && !own.IsLeaving() {
		fence, err := client.GetFence(ctx)
		retired, _ := client.ListRetiredNodes(ctx) // The next check repeats a failure.
		lastID, counterErr := client.GetLastNodeID(ctx)
		// A catalog that has nodes, but has never assigned this ID, is on old disks. The registration begins its rebuild.
		isUnassigned := counterErr == nil && lastID > 0 && lastID < own.ID
		return retired.Contains(own.ID) || isUnassigned || err == nil && fence.Incarnation != incarnation
	}
	return err == nil && (stored.Address != s.Address || stored.ID < own.ID)
}
