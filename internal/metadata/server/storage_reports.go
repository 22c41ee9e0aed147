package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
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
	// isReported is false while a call to the node is pending.
	isReported map[string]bool
	latest     map[int]reportedCommit // by shard
}

type reportedCommit struct {
	control.Commit
	nodeName string
}

func newStorageReports(identity *credentials.Credentials) *storageReports {
	return &storageReports{credentials: identity, callSlots: semaphore.NewWeighted(maxConcurrentStorageCalls), isReported: map[string]bool{}, latest: map[int]reportedCommit{}}
}

// listActiveStorageNodes returns the nodes in the order of their IDs. An operator may switch the leaving ones off.
func listActiveStorageNodes(ctx context.Context, nodeRegistry *registry.Registry) ([]cluster.Node, error) {
	nodes, err := nodeRegistry.ListNodes(ctx)
	nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return node.Role != cluster.RoleStorage || node.IsLeaving() })
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return int(a.ID) - int(b.ID) })
	return nodes, err
}

func (s *storageReports) receiveReport(_ context.Context, report *control.LastCommits) (*control.Empty, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReported[report.NodeName] = true
	for shardIndex, commit := range report.Shards {
		if commit.Compare(s.latest[shardIndex].Commit) > 0 {
			s.latest[shardIndex] = reportedCommit{commit, report.NodeName}
		}
	}
	return &control.Empty{}, nil
}

// collect returns what has been reported so far, and asks the remaining nodes in the background.
func (s *storageReports) collect(ctx context.Context, nodes []cluster.Node, shardIndex int) (reportedCount int, latest reportedCommit) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range nodes {
		if isReported, isKnown := s.isReported[node.Name]; isReported {
			reportedCount++
		} else if !isKnown {
			s.isReported[node.Name] = false
			go s.requestReport(context.WithoutCancel(ctx), node, time.Duration(len(nodes))*retryDelayPerNode)
		}
	}
	return reportedCount, s.latest[shardIndex]
}

func (s *storageReports) requestReport(ctx context.Context, node cluster.Node, retryDelay time.Duration) {
	_ = s.callSlots.Acquire(ctx, 1) // ctx never ends.
	report, err := callStorageNode(ctx, s.credentials, control.GetLastCommits, node, &control.Empty{})
	s.callSlots.Release(1)
	if connect.CodeOf(err) == connect.CodeUnimplemented { // v0.7.0 stores no commits.
		report, err = &control.LastCommits{NodeName: node.Name}, nil
	}
	if err == nil {
		_, _ = s.receiveReport(ctx, report)
	}
	wait.Sleep(ctx, retryDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isReported[node.Name] {
		delete(s.isReported, node.Name)
	}
}

// callStorageNode keeps no connection, because a member calls each of thousands of nodes once.
func callStorageNode[Request, Response any](ctx context.Context, identity *credentials.Credentials, procedure control.Procedure[Request, Response], node cluster.Node, request *Request) (*Response, error) {
	client := control.NewHTTPClient(identity.NewTLSConfig())
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, storageCallTimeout)
	defer cancel()
	return procedure.CallNode(ctx, client, node.ID, node.Address, request)
}

// recordCommit succeeds once any majority of nodes, and of each earlier list of nodes, includes one that has stored commit.
// IDs only increase, so what remains of an earlier list is a prefix of nodes.
func recordCommit(ctx context.Context, identity *credentials.Credentials, nodes []cluster.Node, commit control.Commit) error {
	failures := make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentStorageCalls)
	for index, node := range nodes {
		calls.Go(func() error {
			_, failures[index] = callStorageNode(ctx, identity, control.RecordCommit, node, &commit)
			return nil
		})
	}
	_ = calls.Wait()
	failureCount := 0
	for index, err := range failures {
		if err == nil {
			continue
		}
		failureCount++
		if prefixCount := min(max(index+1, video.TotalFragments), len(nodes)); failureCount > prefixCount/2 {
			return fmt.Errorf("%d of the first %d storage nodes have failed, expected at most half: %s: %w", failureCount, prefixCount, nodes[index].Name, err)
		}
	}
	return nil
}
