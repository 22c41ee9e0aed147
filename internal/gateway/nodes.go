package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func (g *gateway) isMetadataMember(name string) bool {
	return slices.ContainsFunc(g.node.Credentials.Members, func(member credentials.Member) bool { return member.Name == name })
}

// checkNotMetadataMember accepts a member's name if a node of another role has registered under it.
func (g *gateway) checkNotMetadataMember(ctx context.Context, name string) error {
	if !g.isMetadataMember(name) {
		return nil
	}
	_, err := g.catalog.GetNode(ctx, name)
	if errors.Is(err, kv.ErrNotFound) {
		return api.NewProblem(http.StatusBadRequest, "node %q is a metadata member, expected a storage node", name)
	}
	return err
}

func checkStorageRole(registered *cluster.Node) error {
	if registered.Role != cluster.RoleStorage {
		return api.NewProblem(http.StatusBadRequest, "node %q is a %s, expected a storage node", registered.Name, registered.Role)
	}
	return nil
}

func (g *gateway) editStorageRegistration(ctx context.Context, name string, edit func(*cluster.Node) error) (cluster.Node, error) {
	if err := g.checkNotMetadataMember(ctx, name); err != nil {
		return cluster.Node{}, err
	}
	return g.catalog.UpdateNode(ctx, name, func(registered *cluster.Node) error {
		if err := checkStorageRole(registered); err != nil {
			return err
		}
		return edit(registered)
	})
}

// updateStorageNode edits a registration, then delivers it so that it is in force on return.
func (g *gateway) updateStorageNode(request *http.Request, edit func(*cluster.Node) error) error {
	updated, err := g.editStorageRegistration(request.Context(), request.PathValue("name"), edit)
	if err == nil {
		g.deliverRegistration(request.Context(), updated)
	}
	return err
}

// deliverRegistration sends a storage node its registration. A node that misses the delivery gets
// it from the controller's next poll or at its next start.
func (g *gateway) deliverRegistration(ctx context.Context, updated cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := control.PollStorage.Call(ctx, g.node.Client, updated.Address, &control.StoragePoll{Node: updated}); err != nil {
		g.node.Logger.Info("settings not delivered yet", "storage_node", updated.Name, "error", err)
	}
}

func (g *gateway) removeNode(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	target, err := g.catalog.GetNode(request.Context(), name)
	if errors.Is(err, kv.ErrNotFound) {
		if err = g.removeUnreadNode(request.Context(), name); err == nil {
			writer.WriteHeader(http.StatusNoContent)
		} else if errors.Is(err, kv.ErrNotFound) && g.isMetadataMember(name) {
			return api.NewProblem(http.StatusBadRequest, "node %q is a metadata member, which can be replaced but not removed", name)
		}
		return err
	} else if err != nil {
		return err
	}
	// It would keep running unseen: a gateway without plans, or a leader that no gateway finds.
	if target.Role != cluster.RoleStorage && g.isRunning(request.Context(), target) {
		return api.NewProblem(http.StatusConflict, "%s %q answers at %s; stop it before removing it", target.Role, name, target.Address)
	}
	err = g.catalog.RemoveNode(request.Context(), name, func(registered cluster.Node) error {
		if registered.Role == cluster.RoleStorage && registered.Mode != cluster.ModeDrained {
			return api.NewProblem(http.StatusConflict, "storage node %q is %s; drain it before removing it", name, registered.Mode)
		}
		return nil
	})
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// removeUnreadNode requires complete repair instead of a drain, since an operator destroys a removed node.
func (g *gateway) removeUnreadNode(ctx context.Context, name string) error {
	return g.catalog.RemoveUnreadNode(ctx, name, func() error {
		status, err := callLeader(ctx, g, control.GetStatus, &control.Empty{}, statusTimeout)
		switch {
		case err != nil:
			return err
		case status.Durability.DegradedVideos > 0:
			return api.NewProblem(http.StatusConflict, "storage node %q may have fragments that %d video versions lack; remove it once they are repaired or deleted",
				name, status.Durability.DegradedVideos)
		case status.Durability.Stale:
			return api.NewProblem(http.StatusServiceUnavailable, "the videos that need storage node %q are not counted yet", name)
		}
		return nil
	})
}

// isRunning reports whether a node answers at an address that no other node has taken over.
func (g *gateway) isRunning(ctx context.Context, target cluster.Node) bool {
	isTakenOver := slices.ContainsFunc(g.registry.Load().nodes, func(other cluster.Node) bool {
		return other.Address == target.Address && other.Revision > target.Revision && other.Name != target.Name
	})
	return !isTakenOver && g.probeNode(ctx, target).State == api.NodeUp
}
