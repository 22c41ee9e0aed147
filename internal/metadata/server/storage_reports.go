package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	maxConcurrentStorageCalls = 512
	storageCallTimeout        = 3 * time.Second
	// retryDelayPerNode limits the calls to nodes that are down to 2,000 a second.
	retryDelayPerNode = 500 * time.Microsecond
)

// storageReports collects the control.LastCommits of the storage nodes.
type storageReports struct {
	credentials *credentials.Credentials
	callSlots   *semaphore.Weighted

	mutex sync.Mutex
	// Both maps are keyed by the node's name. isCalled stays set during the delay after a failure.
	latest   map[string]storageReport
	isCalled map[string]bool
}

type storageReport struct {
	*control.LastCommits
	receivedAt time.Time
}

// getCommit returns the node's commit of the shard, and a time by which it had arrived there.
func (s storageReport) getCommit(shardIndex int) (commit control.Commit, arrivedBy time.Time) {
	if arrivedBy = s.receivedAt; shardIndex < len(s.Ages) {
		arrivedBy = arrivedBy.Add(-s.Ages[shardIndex])
	}
	if shardIndex < len(s.Shards) {
		commit = s.Shards[shardIndex]
	}
	return commit, arrivedBy
}

func newStorageReports(identity *credentials.Credentials) *storageReports {
	return &storageReports{credentials: identity, callSlots: semaphore.NewWeighted(maxConcurrentStorageCalls), latest: map[string]storageReport{}, isCalled: map[string]bool{}}
}

// listStorageNodes returns the nodes in the order of their IDs.
func listStorageNodes(ctx context.Context, nodeRegistry *registry.Registry) ([]cluster.Node, error) {
	nodes, err := nodeRegistry.ListNodes(ctx)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.Role != cluster.RoleStorage })
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return int(a.ID) - int(b.ID) })
	return nodes, err
}

// selectActiveNodes omits the leaving nodes, which an operator may switch off.
func selectActiveNodes(nodes []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Node) bool { return node.IsLeaving() })
}

func (s *storageReports) receiveReport(_ context.Context, report *control.LastCommits) (*control.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latest[report.NodeName] = storageReport{report, time.Now()}
	return &control.Empty{}, nil
}

// collect returns the reports that were received after since, by name. It asks the rest of nodes in the background.
func (s *storageReports) collect(ctx context.Context, nodes []cluster.Node, since time.Time, minRetryDelay time.Duration) map[string]storageReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reports := maps.Clone(s.latest)
	maps.DeleteFunc(reports, func(_ string, report storageReport) bool { return report.receivedAt.Before(since) })
	for _, node := range nodes {
		if _, isReported := reports[node.Name]; !isReported && !s.isCalled[node.Name] {
			s.isCalled[node.Name] = true
			go s.requestReport(context.WithoutCancel(ctx), node, max(minRetryDelay, time.Duration(len(nodes))*retryDelayPerNode))
		}
	}
	return reports
}

func (s *storageReports) requestReport(ctx context.Context, node cluster.Node, retryDelay time.Duration) {
	_ = s.callSlots.Acquire(ctx, 1) // ctx never ends.
	report, err := callStorageNode(ctx, s.credentials, control.GetLastCommits, node, &control.Empty{})
	s.callSlots.Release(1)
	if connect.CodeOf(err) == connect.CodeUnimplemented { // v0.7.0 stores no commits.
		report, err = &control.LastCommits{NodeName: node.Name}, nil
	}
	// The node at that address may be another one. A retired node is registered as NAME@ID if its name was taken.
	if err == nil && node.Name == fmt.Sprint(report.NodeName, "@", node.ID) {
		report.NodeName = node.Name
	}
	if err == nil {
		_, _ = s.receiveReport(ctx, report)
	}
	if err != nil || report.NodeName != node.Name {
		wait.Sleep(ctx, retryDelay)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.isCalled, node.Name)
}

// callStorageNode keeps no connection, because a member calls each of thousands of nodes once.
func callStorageNode[Request, Response any](ctx context.Context, identity *credentials.Credentials, procedure control.Procedure[Request, Response], node cluster.Node, request *Request) (*Response, error) {
	client := control.NewHTTPClient(identity.NewTLSConfig())
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, storageCallTimeout)
	defer cancel()
	return procedure.CallNode(ctx, client, node.ID, node.Address, request)
}

// recordCommit succeeds once any majority of nodes includes one that has stored commit. A disk with
// an earlier list of nodes lacks a change of the registry, which the nodes have stored too.
func recordCommit(ctx context.Context, identity *credentials.Credentials, nodes []cluster.Node, commit control.Commit) error {
	failures := make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentStorageCalls)
	for index, node := range nodes {
		calls.Go(func() error {
			if _, err := callStorageNode(ctx, identity, control.RecordCommit, node, &commit); err != nil {
				failures[index] = fmt.Errorf("%s: %w", node.Name, err)
			}
			return nil
		})
	}
	_ = calls.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > len(nodes)/2 {
		return fmt.Errorf("%d of %d storage nodes have failed, expected at most half: %w", len(failures), len(nodes), failures[0])
	}
	return nil
}
