package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// healthTimeout is short, because a paused leader is itself a finding.
const healthTimeout = 2 * time.Second

// loadStatus returns the leader's status with the conditions of the metadata members. After an
// error, the status has only its Health.
func (g *gateway) loadStatus(ctx context.Context, timeout time.Duration) (*api.Status, error) {
	members := make(chan []api.Node, 1)
	go func() { members <- g.probeMembers(ctx) }()
	status, err := callLeader(ctx, g, control.GetStatus, &control.Empty{}, timeout)
	if err != nil {
		leaderless := api.Condition{Level: api.HealthWarning, Message: "no controller leads, so nothing is monitored or repaired"}
		for _, registered := range g.registry.Load().nodes {
			if registered.Role == cluster.RoleController {
				leaderless.Nodes = append(leaderless.Nodes, registered.Name)
			}
		}
		status = &api.Status{Health: api.Health{Conditions: []api.Condition{leaderless}}}
	} else if status.Health.Level == "" { // The leader runs v0.4.
		status.Health.Conditions = []api.Condition{{Level: api.HealthWarning, Message: "the leading controller is too old to report health", Nodes: []string{status.Controller}}}
	}
	status.Health = control.NewHealth(append(listMemberConditions(<-members), status.Health.Conditions...))
	return status, err
}

func listMemberConditions(members []api.Node) []api.Condition {
	condition := api.Condition{Level: api.HealthWarning}
	byState := map[api.NodeState][]string{}
	for _, member := range members {
		byState[member.State] = append(byState[member.State], member.Name)
	}
	// A member that answers but does not serve usually waits for those that are down.
	state := api.NodeDown
	if len(byState[state]) == 0 {
		state = api.NodeStarting
	}
	if condition.Nodes = byState[state]; len(condition.Nodes) == 0 {
		return nil
	}
	condition.Message = fmt.Sprintf("%d of %d metadata members %s", len(condition.Nodes), len(members), state)
	if 2*len(byState[api.NodeUp]) <= len(members) {
		condition.Level, condition.Message = api.HealthCritical, "starts and uploads fail with "+condition.Message
	}
	return []api.Condition{condition}
}

func (g *gateway) getStatus(writer http.ResponseWriter, request *http.Request) error {
	status, err := g.loadStatus(request.Context(), statusTimeout)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, status)
}

func (g *gateway) getHealth(writer http.ResponseWriter, request *http.Request) error {
	status, _ := g.loadStatus(request.Context(), healthTimeout) // The health describes the error.
	return writeJSON(writer, http.StatusOK, status.Health)
}
