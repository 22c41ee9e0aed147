package adminapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/rpc/control"
)

var drainRisksBySeverity = []api.DrainRisk{api.DrainRiskNone, api.DrainRiskZones, api.DrainRiskUploads}

// assessDrain takes each node's mode from registered, because observed may be seconds old.
func assessDrain(name string, registered []cluster.Node, observed []api.Node) api.DrainAssessment {
	isUsable := map[string]bool{}
	for _, node := range observed {
		if !node.Down && (node.State == api.NodeDraining || node.State == api.NodeDrained) {
			node.State = api.NodeUp
		}
		isUsable[node.Name] = control.AcceptsCopies(node)
	}
	active := slices.DeleteFunc(slices.Clone(registered), func(node cluster.Node) bool { return node.Mode != cluster.ModeActive })
	writable := slices.DeleteFunc(slices.Clone(active), func(node cluster.Node) bool { return !isUsable[node.Name] })
	omitTarget := func(nodes []cluster.Node) []cluster.Node {
		return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return node.Name == name })
	}
	endsZoneTolerance := func(nodes []cluster.Node) bool {
		return canSurviveZoneOutage(nodes) && !canSurviveZoneOutage(omitTarget(nodes))
	}
	remaining := omitTarget(writable)
	assessment := api.DrainAssessment{Risk: api.DrainRiskNone, RemainingNodes: len(remaining)}
	if len(remaining) < video.TotalFragments {
		assessment.Risk = api.DrainRiskUploads
	} else if endsZoneTolerance(writable) || endsZoneTolerance(active) {
		assessment.Risk = api.DrainRiskZones
	}
	return assessment
}

// canSurviveZoneOutage reports whether nodes can hold a video with at most optimizer.MaxPerZone fragments in each zone.
func canSurviveZoneOutage(nodes []cluster.Node) bool {
	sizes := optimizer.ZoneSizes{}
	for _, node := range nodes {
		sizes[node.Zone]++
	}
	return sizes.CountPlaceable(optimizer.MaxPerZone) >= video.TotalFragments
}

// confirmDrainedNodes corrects the nodes that only an outdated registry shows as drained, since an
// operator destroys a drained node. Without the catalog it uses the gateway's own registry.
func (s *Server) confirmDrainedNodes(ctx context.Context, observed []api.Node) {
	if !slices.ContainsFunc(observed, func(node api.Node) bool { return node.State == api.NodeDrained }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	registered, err := s.Catalog.ListNodes(ctx)
	if err != nil {
		registered = s.Nodes.Load().Nodes
	}
	modes := map[string]cluster.Mode{}
	for _, node := range registered {
		modes[node.Name] = node.Mode
	}
	for index := range observed {
		switch node := &observed[index]; {
		case node.State != api.NodeDrained:
		case modes[node.Name] == cluster.ModeDraining:
			node.State = api.NodeDraining
		case modes[node.Name] == cluster.ModeActive && node.Down:
			node.State = api.NodeDown
		case modes[node.Name] == cluster.ModeActive:
			node.State = api.NodeUp
		}
	}
}

func (s *Server) GetDrainAssessment(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	registered, err := s.Catalog.ListNodes(request.Context())
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(registered, func(node cluster.Node) bool { return node.Name == name && node.Role == cluster.RoleStorage }) {
		return api.NewProblem(http.StatusNotFound, "no storage node is named %.200q", name)
	}
	return httpio.WriteJSON(writer, http.StatusOK, assessDrain(name, registered, s.observeNodes(request.Context())))
}

// DrainNode refuses a drain whose risk exceeds the parameter accepted_risk. The check and the
// change are one transaction, so concurrent drains cannot each count on the other's node.
func (s *Server) DrainNode(writer http.ResponseWriter, request *http.Request) error {
	accepted := cmp.Or(api.DrainRisk(request.URL.Query().Get("accepted_risk")), api.DrainRiskUploads)
	if !slices.Contains(drainRisksBySeverity, accepted) {
		return api.NewProblem(http.StatusBadRequest, "accepted_risk is %.40q, expected one of %v", accepted, drainRisksBySeverity)
	}
	ctx, name := request.Context(), request.PathValue("name")
	if err := s.checkNotMetadataMember(ctx, name); err != nil {
		return err
	}
	var observed []api.Node
	if accepted != api.DrainRiskUploads {
		observed = s.observeNodes(ctx)
	}
	updated, err := s.Catalog.UpdateNodeInRegistry(ctx, name, func(target *cluster.Node, registered []cluster.Node) error {
		if err := checkStorageRole(target); err != nil || target.Mode == cluster.ModeDraining || target.Mode == cluster.ModeDrained {
			return err
		} else if target.Mode == cluster.ModeRetired { // It accepts no copies already.
			target.Mode = cluster.ModeDraining
			return nil
		}
		target.Mode = cluster.ModeDraining
		return checkDrainRisk(name, assessDrain(name, registered, observed), accepted)
	})
	if err != nil {
		return err
	}
	s.deliverRegistration(ctx, updated)
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

func checkDrainRisk(name string, assessment api.DrainAssessment, accepted api.DrainRisk) error {
	switch {
	case slices.Index(drainRisksBySeverity, assessment.Risk) <= slices.Index(drainRisksBySeverity, accepted):
		return nil
	case assessment.Risk == api.DrainRiskZones:
		return api.NewProblem(http.StatusConflict, "without %s, videos would need more than %d fragments in one zone, and would not survive its outage", name, optimizer.MaxPerZone)
	}
	return api.NewProblem(http.StatusConflict, "without %s, %d storage nodes would accept copies, but uploads and the drain need %d", name, assessment.RemainingNodes, video.TotalFragments)
}

func (s *Server) UndrainNode(writer http.ResponseWriter, request *http.Request) error {
	err := s.updateStorageNode(request, func(registered *cluster.Node) error {
		if registered.IsRetired {
			return api.NewProblem(http.StatusConflict, "storage node %q was removed or declared lost, which is final: drain it, remove it, and start it on formatted disks", registered.Name)
		}
		registered.Mode = cluster.ModeActive
		return nil
	})
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
