package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	probeTimeout  = time.Second
	statusTimeout = 5 * time.Second
	verifyTimeout = time.Hour
	// Each probe needs a TLS handshake. In a cluster of more than maxProbedNodes they would delay
	// this gateway's viewers (journal/scale.md).
	maxProbedNodes   = 256
	maxRiskListLimit = 1000
)

// callLeader calls every controller and returns the leader's answer; a standby refuses at once.
func callLeader[Request, Response any](ctx context.Context, g *gateway, procedure control.Procedure[Request, Response], request *Request, timeout time.Duration) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type result struct {
		response *Response
		err      error
	}
	controllers := slices.DeleteFunc(slices.Clone(g.registry.Load().nodes), func(registered cluster.Node) bool { return registered.Role != cluster.RoleController })
	results := make(chan result, len(controllers))
	for _, controller := range controllers {
		go func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() { // A verification may take an hour, so only a probe shows that its controller is paused.
				for wait.Sleep(ctx, statusTimeout) && g.isControllerReady(ctx, controller) {
				}
				cancel()
			}()
			response, err := procedure.CallLeader(ctx, g.node.Client, g.fence.getNewest(), controller.Address, request)
			results <- result{response, err}
		}()
	}
	var failures []error
	for range controllers {
		answer := <-results
		if answer.err == nil {
			return answer.response, nil
		}
		if failure, found := errors.AsType[*connect.Error](answer.err); found && failure.Code() == connect.CodeNotFound {
			return nil, api.NewProblem(http.StatusNotFound, "%s", failure.Message())
		}
		failures = append(failures, answer.err)
	}
	return nil, api.NewProblem(http.StatusServiceUnavailable, "none of %d controllers answered as the leader: %v", len(controllers), failures)
}

func (g *gateway) isControllerReady(ctx context.Context, controller cluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return control.IsReady(ctx, g.node.Client, controller.Address)
}

// relayFromLeader answers request with the leader's response.
func relayFromLeader[Request, Response any](g *gateway, writer http.ResponseWriter, request *http.Request, procedure control.Procedure[Request, Response], message *Request, timeout time.Duration) error {
	response, err := callLeader(request.Context(), g, procedure, message, timeout)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, response)
}

func (g *gateway) getSchedule(writer http.ResponseWriter, request *http.Request, id string) error {
	return relayFromLeader(g, writer, request, control.GetSchedule, &control.VideoRequest{VideoID: id}, statusTimeout)
}

func (g *gateway) verifyVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	return relayFromLeader(g, writer, request, control.VerifyVideo, &control.VideoRequest{VideoID: id}, verifyTimeout)
}

func (g *gateway) listVideosAtRisk(writer http.ResponseWriter, request *http.Request) error {
	limit, err := parsePositiveParameter(request, "limit", maxRiskListLimit)
	if err != nil {
		return err
	}
	after, err := control.ParseRiskKey(request.URL.Query().Get("after"))
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "after is %.200q, expected the next_after of a page", request.URL.Query().Get("after"))
	}
	return relayFromLeader(g, writer, request, control.ListVideosAtRisk, &control.RiskRequest{After: after, Limit: min(limit, maxRiskListLimit)}, statusTimeout)
}

func (g *gateway) listNodes(writer http.ResponseWriter, request *http.Request) error {
	members := make(chan []api.Node, 1)
	go func() { members <- g.loadMemberReport(request.Context()).listNodes() }()
	nodes := g.observeNodes(request.Context())
	g.confirmDrainedNodes(request.Context(), nodes)
	return writeJSON(writer, http.StatusOK, api.NodeList{Nodes: append(<-members, nodes...)})
}

// observeNodes describes all but the metadata members from the leader's recent polls. Operators need
// them most when there is no leader, so the gateway then probes the nodes itself.
func (g *gateway) observeNodes(ctx context.Context) []api.Node {
	registered, timeout := g.registry.Load().nodes, probeTimeout
	if len(registered) > maxProbedNodes {
		timeout = statusTimeout
	}
	list, err := callLeader(ctx, g, control.ListNodes, &control.Empty{}, timeout)
	if err != nil {
		list = &api.NodeList{Nodes: g.describeNodes(ctx, registered)}
	}
	g.markDisconnectedNodes(list.Nodes)
	return list.Nodes
}

// markDisconnectedNodes makes "up" imply that this gateway can use a storage node. The leader
// needs seconds to notice a crash, and may see a new node before this gateway does.
func (g *gateway) markDisconnectedNodes(nodes []api.Node) {
	isConnected := map[string]bool{}
	for id, name := range g.registry.Load().storageNames {
		isConnected[name] = !g.reader.GetServerState(id).Disconnected
	}
	for index := range nodes {
		if node := &nodes[index]; node.Role == string(cluster.RoleStorage) && node.State == api.NodeUp && !isConnected[node.Name] {
			node.State, node.Down, node.Detail = api.NodeDown, true, "no connection from "+g.node.Name
		}
	}
}

// describeNodes probes the nodes, except the storage nodes of a large cluster.
func (g *gateway) describeNodes(ctx context.Context, registered []cluster.Node) []api.Node {
	nodes := make([]api.Node, len(registered))
	var group sync.WaitGroup
	for index, node := range registered {
		if node.Role == cluster.RoleStorage && len(registered) > maxProbedNodes {
			nodes[index] = g.describeFromReads(node)
		} else {
			group.Go(func() { nodes[index] = g.probeNode(ctx, node) })
		}
	}
	group.Wait()
	control.SortNodes(nodes)
	return nodes
}

func (g *gateway) describeFromReads(registered cluster.Node) api.Node {
	state := g.reader.GetServerState(registered.ID)
	if state.Suspected {
		return control.DescribeNode(registered, nil)
	}
	description := control.DescribeNode(registered, &control.StorageStatus{Utilization: state.Utilization})
	description.Detail = "no statistics without a controller"
	return description
}

func (g *gateway) probeNode(ctx context.Context, registered cluster.Node) api.Node {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if registered.Role == cluster.RoleStorage {
		status, _ := control.PollStorage.Call(ctx, g.node.Client, registered.Address, &control.StoragePoll{Node: registered})
		return control.DescribeNode(registered, status) // The status is nil after an error.
	}
	if control.IsReady(ctx, g.node.Client, registered.Address) {
		return control.DescribeNode(registered, &control.StorageStatus{})
	}
	return control.DescribeNode(registered, nil)
}
