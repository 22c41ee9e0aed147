package adminapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// healthTimeout is short, because a paused leader is itself a finding.
const healthTimeout = 2 * time.Second

// loadStatus returns the leader's status with the conditions of the metadata members. After an
// error, the status has only its Health.
func (s *Server) loadStatus(ctx context.Context, timeout time.Duration) (*api.Status, error) {
	members := make(chan memberReport, 1)
	go func() { members <- s.loadMemberReport(ctx) }()
	status, err := callLeader(ctx, s, control.GetStatus, &control.Empty{}, timeout)
	if err != nil {
		status = &api.Status{Health: api.Health{Conditions: listLeaderlessConditions(s.describeNodes(ctx, s.Nodes.Load().Nodes))}}
	} else {
		status.Health.Conditions = append(status.Health.Conditions, s.listConnectionConditions(ctx, timeout)...)
	}
	report := <-members
	report.isRebuildReported = status.Rebuild != nil
	conditions, hasQuorum := report.listConditions(), report.isAvailable
	if !hasQuorum && status.Durability.Stale {
		conditions = append(conditions, api.Condition{Level: api.HealthWarning, Message: "the videos at risk cannot be counted"})
	} else if status.Durability.Stale && status.Rebuild == nil {
		status.Health.Conditions = append(status.Health.Conditions, api.Condition{Level: api.HealthWarning, Message: "the videos at risk are not counted yet"})
	}
	if s.ListSiteConditions != nil {
		conditions = append(conditions, s.ListSiteConditions()...)
	}
	if s.ListPurgeConditions != nil {
		conditions = append(conditions, s.ListPurgeConditions()...)
	}
	status.Health = control.NewHealth(append(conditions, status.Health.Conditions...))
	status.Health.Leaderless, status.Health.CatalogUnavailable = err != nil, !hasQuorum
	return status, err
}

// listConnectionConditions names the storage nodes that answer the leader and not this gateway. The leader counts
// their fragments as available, so as many of them as a video can lose are critical.
func (s *Server) listConnectionConditions(ctx context.Context, timeout time.Duration) (conditions control.ConditionList) {
	disconnected := slices.DeleteFunc(slices.Clone(s.Nodes.Load().Nodes), func(node cluster.Node) bool {
		return node.Role != cluster.RoleStorage || !s.Reader.GetServerState(node.ID).Disconnected
	})
	if len(disconnected) == 0 {
		return nil
	}
	list, err := callLeader(ctx, s, control.ListNodes, &control.Empty{}, timeout)
	if err == nil { // A node that the leader omits has just been removed.
		isExpected := map[string]bool{}
		for _, node := range list.Nodes {
			isExpected[node.Name] = !node.Down && node.State != api.NodeDrained
		}
		disconnected = slices.DeleteFunc(disconnected, func(node cluster.Node) bool { return !isExpected[node.Name] })
	}
	var condition api.Condition
	// A node that has just returned answers a probe before it is connected again.
	for _, node := range s.describeNodes(ctx, disconnected) {
		if node.Down {
			condition.Nodes = append(condition.Nodes, node.Name)
		}
	}
	if len(condition.Nodes) >= video.ParityFragments {
		condition.Level = api.HealthCritical
	}
	conditions.Add(len(condition.Nodes), "storage node has no connection from "+s.Node.Name, "storage nodes have no connection from "+s.Node.Name, condition)
	return conditions
}

// listLeaderlessConditions describes nodes that the gateway has probed. Only a leader knows which
// videos they hold, so as many impaired storage nodes as a video can lose are critical.
func listLeaderlessConditions(nodes []api.Node) []api.Condition {
	leaderless, impairedCount := api.Condition{Level: api.HealthWarning, Message: "no controller leads, so nothing is repaired and the videos at risk are unknown"}, 0
	for _, node := range nodes {
		isImpaired := node.Down || slices.ContainsFunc(node.Disks, func(disk api.Disk) bool { return disk.State.IsUnavailable() })
		if isImpaired && node.Role == string(cluster.RoleStorage) && node.State != api.NodeDrained {
			impairedCount++
		}
	}
	if impairedCount >= video.ParityFragments {
		leaderless.Level = api.HealthCritical
	}
	conditions := control.ConditionList{leaderless}
	conditions.AddNodeStates(nodes)
	return conditions
}

func (s *Server) GetStatus(writer http.ResponseWriter, request *http.Request) error {
	status, err := s.loadStatus(request.Context(), statusTimeout)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, status)
}

func (s *Server) GetHealth(writer http.ResponseWriter, request *http.Request) error {
	status, _ := s.loadStatus(request.Context(), healthTimeout) // The health describes the error.
	return httpio.WriteJSON(writer, http.StatusOK, status.Health)
}
