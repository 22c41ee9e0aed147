package adminapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	ProbeTimeout  = time.Second
	statusTimeout = 5 * time.Second
	verifyTimeout = time.Hour
	// Each probe needs a TLS handshake. In a cluster of more than maxProbedNodes they would delay
	// this gateway's viewers (journal/scale.md).
	maxProbedNodes   = 256
	maxRiskListLimit = 1000
)

// callLeader calls every controller and returns the leader's answer; a standby refuses at once.
func callLeader[Request, Response any](ctx context.Context, s *Server, procedure control.Procedure[Request, Response], request *Request, timeout time.Duration) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type result struct {
		response *Response
		err      error
	}
	controllers := slices.DeleteFunc(slices.Clone(s.Nodes.Load().Nodes), func(registered cluster.Node) bool { return registered.Role != cluster.RoleController })
	results := make(chan result, len(controllers))
	for _, controller := range controllers {
		go func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() { // A verification may take an hour, so only a probe shows that its controller is paused.
				for wait.Sleep(ctx, statusTimeout) && s.isControllerReady(ctx, controller) {
				}
				cancel()
			}()
			response, err := procedure.CallLeader(ctx, s.Node.Client, s.Fence.GetNewest(), controller.Address, request)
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

func (s *Server) isControllerReady(ctx context.Context, controller cluster.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return control.IsReady(ctx, s.Node.Client, controller.Address)
}

// relayFromLeader answers request with the leader's response.
func relayFromLeader[Request, Response any](s *Server, writer http.ResponseWriter, request *http.Request, procedure control.Procedure[Request, Response], message *Request, timeout time.Duration) error {
	response, err := callLeader(request.Context(), s, procedure, message, timeout)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, response)
}

func (s *Server) GetSchedule(writer http.ResponseWriter, request *http.Request, id string) error {
	return relayFromLeader(s, writer, request, control.GetSchedule, &control.VideoRequest{VideoID: id}, statusTimeout)
}

func (s *Server) VerifyVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	return relayFromLeader(s, writer, request, control.VerifyVideo, &control.VideoRequest{VideoID: id}, verifyTimeout)
}

func (s *Server) ListVideosAtRisk(writer http.ResponseWriter, request *http.Request) error {
	limit, err := httpio.ParsePositiveParameter(request, "limit", maxRiskListLimit)
	if err != nil {
		return err
	}
	after, err := control.ParseRiskKey(request.URL.Query().Get("after"))
	if err != nil {
		return api.NewProblem(http.StatusBadRequest, "after is %.200q, expected the next_after of a page", request.URL.Query().Get("after"))
	}
	return relayFromLeader(s, writer, request, control.ListVideosAtRisk, &control.RiskRequest{After: after, Limit: min(limit, maxRiskListLimit)}, statusTimeout)
}

func (s *Server) ListNodes(writer http.ResponseWriter, request *http.Request) error {
	members := make(chan []api.Node, 1)
	go func() { members <- s.loadMemberReport(request.Context()).listNodes() }()
	nodes := s.observeNodes(request.Context())
	s.confirmDrainedNodes(request.Context(), nodes)
	return httpio.WriteJSON(writer, http.StatusOK, api.NodeList{Nodes: append(<-members, nodes...)})
}

// observeNodes describes all but the metadata members from the leader's recent polls. Operators need
// them most when there is no leader, so the gateway then probes the nodes itself.
func (s *Server) observeNodes(ctx context.Context) []api.Node {
	registered, timeout := s.Nodes.Load().Nodes, ProbeTimeout
	if len(registered) > maxProbedNodes {
		timeout = statusTimeout
	}
	list, err := callLeader(ctx, s, control.ListNodes, &control.Empty{}, timeout)
	if err != nil {
		list = &api.NodeList{Nodes: s.describeNodes(ctx, registered)}
	}
	s.markDisconnectedNodes(list.Nodes)
	return list.Nodes
}

// markDisconnectedNodes makes "up" imply that this gateway can use a storage node. The leader
// needs seconds to notice a crash, and may see a new node before this gateway does.
func (s *Server) markDisconnectedNodes(nodes []api.Node) {
	isConnected := map[string]bool{}
	for id, name := range s.Nodes.Load().StorageNames {
		isConnected[name] = !s.Reader.GetServerState(id).Disconnected
	}
	for index := range nodes {
		if node := &nodes[index]; node.Role == string(cluster.RoleStorage) && node.State == api.NodeUp && !isConnected[node.Name] {
			node.State, node.Down, node.Detail = api.NodeDown, true, "no connection from "+s.Node.Name
		}
	}
}

// describeNodes probes the nodes, except the storage nodes of a large cluster.
func (s *Server) describeNodes(ctx context.Context, registered []cluster.Node) []api.Node {
	nodes := make([]api.Node, len(registered))
	var group sync.WaitGroup
	for index, node := range registered {
		if node.Role == cluster.RoleStorage && len(registered) > maxProbedNodes {
			nodes[index] = s.describeFromReads(node)
		} else {
			group.Go(func() { nodes[index] = s.probeNode(ctx, node) })
		}
	}
	group.Wait()
	control.SortNodes(nodes)
	return nodes
}

func (s *Server) describeFromReads(registered cluster.Node) api.Node {
	state := s.Reader.GetServerState(registered.ID)
	if state.Suspected {
		return control.DescribeNode(registered, nil)
	}
	description := control.DescribeNode(registered, &control.StorageStatus{Utilization: state.Utilization})
	description.Detail = "no statistics without a controller"
	return description
}

func (s *Server) probeNode(ctx context.Context, registered cluster.Node) api.Node {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	if registered.Role == cluster.RoleStorage {
		status, _ := control.PollStorage.Call(ctx, s.Node.Client, registered.Address, &control.StoragePoll{Node: registered})
		return control.DescribeNode(registered, status) // The status is nil after an error.
	}
	if control.IsReady(ctx, s.Node.Client, registered.Address) {
		return control.DescribeNode(registered, &control.StorageStatus{})
	}
	return control.DescribeNode(registered, nil)
}
