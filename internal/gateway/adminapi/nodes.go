package adminapi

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

func (s *Server) isMetadataMember(name string) bool {
	return credentials.FindMember(s.Node.Credentials.ReloadIdentity().Members, name) >= 0
}

// checkNotMetadataMember accepts a member's name if a node of another role has registered under it.
func (s *Server) checkNotMetadataMember(ctx context.Context, name string) error {
	if !s.isMetadataMember(name) {
		return nil
	}
	_, err := s.Catalog.GetNode(ctx, name)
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

func (s *Server) editStorageRegistration(ctx context.Context, name string, edit func(*cluster.Node) error) (cluster.Node, error) {
	if err := s.checkNotMetadataMember(ctx, name); err != nil {
		return cluster.Node{}, err
	}
	return s.Catalog.UpdateNode(ctx, name, func(registered *cluster.Node) error {
		if err := checkStorageRole(registered); err != nil {
			return err
		}
		return edit(registered)
	})
}

// updateStorageNode edits a registration, then delivers it so that it is in force on return.
func (s *Server) updateStorageNode(request *http.Request, edit func(*cluster.Node) error) error {
	updated, err := s.editStorageRegistration(request.Context(), request.PathValue("name"), edit)
	if err == nil {
		s.deliverRegistration(request.Context(), updated)
	}
	return err
}

// deliverRegistration sends a storage node its registration. A node that misses the delivery gets
// it from the controller's next poll or at its next start.
func (s *Server) deliverRegistration(ctx context.Context, updated cluster.Node) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	if _, err := control.PollStorage.Call(ctx, s.Node.Client, updated.Address, &control.StoragePoll{Node: updated}); err != nil {
		s.Node.Logger.Info("settings not delivered yet", "storage_node", updated.Name, "error", err)
	}
}

func (s *Server) RemoveNode(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	target, err := s.Catalog.GetNode(request.Context(), name)
	if errors.Is(err, kv.ErrNotFound) {
		if err = s.removeUnreadNode(request.Context(), name); err == nil {
			s.recordRetirements(request.Context())
			writer.WriteHeader(http.StatusNoContent)
		} else if errors.Is(err, kv.ErrNotFound) && s.isMetadataMember(name) {
			return api.NewProblem(http.StatusBadRequest, "node %q is a metadata member, which only vodstore catalog members removes", name)
		}
		return err
	} else if err != nil {
		return err
	}
	// It would keep running unseen: a gateway without plans, or a leader that no gateway finds.
	if target.Role != cluster.RoleStorage && s.isRunning(request.Context(), target) {
		return api.NewProblem(http.StatusConflict, "%s %q answers at %s; stop it before removing it", target.Role, name, target.Address)
	}
	err = s.Catalog.RemoveNode(request.Context(), name, func(registered cluster.Node) error {
		if registered.Role == cluster.RoleStorage && registered.Mode != cluster.ModeDrained {
			return api.NewProblem(http.StatusConflict, "storage node %q is %s; drain it before removing it", name, registered.Mode)
		}
		return nil
	})
	if err != nil {
		return err
	} else if target.Role == cluster.RoleStorage {
		s.recordRetirements(request.Context())
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// removeUnreadNode requires complete repair instead of a drain, since an operator destroys a removed node.
func (s *Server) removeUnreadNode(ctx context.Context, name string) error {
	return s.Catalog.RemoveUnreadNode(ctx, name, func() error {
		status, err := callLeader(ctx, s, control.GetStatus, &control.Empty{}, statusTimeout)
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
func (s *Server) isRunning(ctx context.Context, target cluster.Node) bool {
	isTakenOver := slices.ContainsFunc(s.Nodes.Load().Nodes, func(other cluster.Node) bool {
		return other.Address == target.Address && other.Revision > target.Revision && other.Name != target.Name
	})
	return !isTakenOver && s.probeNode(ctx, target).State == api.NodeUp
}
