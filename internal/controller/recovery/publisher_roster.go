package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListAbsentNodes returns the nodes of the roster that have not registered since the last rebuild.
func (p *Publisher) ListAbsentNodes() []string { return *cmp.Or(p.absentNames.Load(), new([]string)) }

// ListUncountedNodes returns the running nodes that count toward no quorum yet, if too few others run for any write.
func (p *Publisher) ListUncountedNodes(view *health.View) (names []string) {
	countedCount := 0
	for _, server := range view.Registered {
		switch {
		case !server.IsUp() || server.IsRetired:
		case server.IsUnlisted || !p.Catalog.GetRosterLimit().Includes(server.ID):
			names = append(names, server.Name)
		default:
			countedCount++
		}
	}
	if countedCount > markers.MaxUnreadNodes {
		return nil
	}
	return names
}

// updateRoster lists the registered nodes, and those that the last rebuild did not read, except the retired ones.
func (p *Publisher) updateRoster(ctx context.Context, view *health.View) error {
	// The fence is read first, so that a complete state proves the end of its rebuild.
	fence, err := p.Catalog.GetFence(ctx)
	if err != nil {
		return err
	}
	state, err := p.Catalog.GetRebuildState(ctx)
	if err != nil {
		return err
	} else if state.IsIncomplete {
		return registry.ErrRebuilding
	}
	roster := cluster.Roster{Names: map[video.NodeID]string{}, Limit: video.NodeID(p.Catalog.GetRosterLimit()), DiscardedLogs: state.DiscardedLogs}
	roster.RebuiltIncarnation = &fence.Incarnation
	roster.Retention = p.Catalog.GetKnownRetention()
	if roster.Retired, err = p.Catalog.ListRetiredNodes(ctx); err != nil {
		return err
	}
	for id, name := range state.UnreadNodes {
		if !slices.Contains(state.LostNodes, id) && !slices.ContainsFunc(view.Registered, func(server *health.Server) bool { return server.Name == name }) {
			roster.Names[id] = name
		}
	}
	maps.DeleteFunc(roster.Names, func(id video.NodeID, _ string) bool { return roster.Retired.Contains(id) })
	p.absentNames.Store(new(slices.Sorted(maps.Values(roster.Names))))
	for _, server := range view.Registered {
		roster.LastNodeID = max(roster.LastNodeID, server.ID)
		// A restore by v0.7.0 has left the nodes that were removed after its backup in this state.
		isRemoved := server.IsUnlisted && !server.IsUp() && server.IsLeaving() && !slices.Contains(state.AppliedNodes, server.ID)
		if !isRemoved && !roster.Retired.Contains(server.ID) {
			roster.Names[server.ID] = server.Name
		}
	}
	if p.rosterSessions == nil || roster.Limit != p.roster.Limit || roster.Retention != p.roster.Retention || !maps.Equal(roster.Names, p.roster.Names) || !maps.Equal(roster.Retired, p.roster.Retired) {
		if roster.LastAssignedNodeID, err = p.Catalog.GetLastNodeID(ctx); err != nil {
			return err
		}
		// A successor may have published nodes that view lacks and LastAssignedNodeID includes, which would count as removed.
		if fence, err := p.Catalog.GetFence(ctx); err != nil {
			return err
		} else if p.Fleet.GetFence().Precedes(fence) {
			return election.ErrDeposed
		}
		p.roster, p.rosterSessions = roster, map[video.NodeID]uint64{}
	}
	return nil
}

// raiseRosterLimit includes the new nodes once a rebuild or a gateway that reads only the earlier ones would learn of them.
func (p *Publisher) raiseRosterLimit(ctx context.Context, view *health.View) error {
	limit, next := p.Catalog.GetRosterLimit(), registry.RosterLimit(p.roster.LastNodeID)
	if next <= limit || len(p.roster.Names) < video.TotalFragments {
		return nil
	}
	if !p.hasRosterQuorum(view, limit) || limit > 0 && !markers.NewRemovalRing(view.ListNodes()).HasQuorumInEveryRange(limit, p.hasRoster) {
		return nil
	}
	return p.Catalog.SetRosterLimit(ctx, next)
}

func (p *Publisher) hasRoster(id video.NodeID) bool {
	_, found := p.rosterSessions[id]
	return found
}

// hasRosterQuorum reports whether every rebuild would read the current roster.
func (p *Publisher) hasRosterQuorum(view *health.View, limit registry.RosterLimit) bool {
	includedCount, informedCount := 0, 0
	for id := range p.roster.Names {
		if !limit.Includes(id) || view.Get(id).IsUnlisted {
			continue
		}
		includedCount++
		if p.hasRoster(id) {
			informedCount++
		}
	}
	return informedCount >= min(includedCount, markers.MaxUnreadNodes+1)
}

// confirmListedNodes clears IsUnlisted of the nodes that the roster lists again, once every rebuild would wait for them.
// It also corrects the registrations of retired nodes that run v0.7.0.
func (p *Publisher) confirmListedNodes(ctx context.Context, view *health.View) error {
	for _, server := range view.Registered {
		needsRetirement := p.roster.Retired.Contains(server.ID) && !server.IsRetired
		if !needsRetirement && (!server.IsUnlisted || p.roster.Names[server.ID] == "" || !p.hasRosterQuorum(view, p.Catalog.GetRosterLimit())) {
			continue
		}
		_, err := p.Catalog.UpdateNode(ctx, server.Name, func(stored *cluster.Node) error {
			if stored.ID == server.ID && stored.Revision == server.Revision {
				if stored.IsUnlisted = false; needsRetirement {
					stored.Retire()
				}
			}
			return nil
		})
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return err
		}
	}
	return nil
}
