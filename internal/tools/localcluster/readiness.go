package localcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	pollInterval = 50 * time.Millisecond
	probeTimeout = 3 * time.Second
)

// NewClient returns a client of all gateways.
func (c *Cluster) NewClient() (*client.Client, error) {
	return client.New(client.Config{Gateways: c.Gateways, Token: c.Token})
}

func (c *Cluster) newNodeClient() (*http.Client, error) {
	loaded, err := credentials.Load(c.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	return control.NewHTTPClient(loaded.NewTLSConfig()), nil
}

// WaitUntilReady waits until every running process is ready, a controller leads, and every
// gateway knows every running storage node. It fails at once if too few processes are running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	nodeClient, err := c.newNodeClient()
	if err != nil {
		return err
	}
	defer nodeClient.CloseIdleConnections()
	return c.waitForCheck(ctx, slices.Collect(maps.Keys(minProcessCounts)), func() error { return c.checkReadiness(ctx, nodeClient) })
}

// waitForCheck polls until check succeeds. It fails at once if one of requiredRoles has too few running processes.
func (c *Cluster) waitForCheck(ctx context.Context, requiredRoles []cluster.Role, check func() error) error {
	for {
		if err := c.checkProcessCounts(requiredRoles); err != nil {
			return err
		}
		err := check()
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("the cluster in %s is not ready: %w", c.Directory, err)
		}
	}
}

func (c *Cluster) listRunning(role cluster.Role) []*Process {
	return slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return process.Role != role || !process.IsRunning() })
}

var minProcessCounts = map[cluster.Role]int{
	cluster.RoleMetadata:   metadataMemberCount/2 + 1,
	cluster.RoleStorage:    video.DataFragments,
	cluster.RoleGateway:    1,
	cluster.RoleController: 1,
}

func (c *Cluster) checkProcessCounts(roles []cluster.Role) error {
	for _, role := range roles {
		if count, minimum := len(c.listRunning(role)), minProcessCounts[role]; count < minimum {
			return fmt.Errorf("%d %s processes are running, expected at least %d:\n%s", count, role, minimum, strings.Join(c.DescribeExits(), "\n"))
		}
	}
	return nil
}

func (c *Cluster) checkReadiness(ctx context.Context, nodeClient *http.Client) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+time.Duration(len(c.Processes))*pollInterval)
	defer cancel()
	if err := c.checkProcesses(ctx, nodeClient, c.Processes); err != nil {
		return err
	}
	for index, name := range c.ListNames(cluster.RoleGateway) {
		if !c.GetProcess(name).IsRunning() {
			continue
		}
		gateway, err := client.New(client.Config{Gateways: c.Gateways[index : index+1], Token: c.Token, RetryTimeout: -1, HTTPClient: nodeClient})
		if err != nil {
			return err
		}
		nodes, err := gateway.ListNodes(ctx)
		if err != nil {
			return err
		}
		if err := c.checkNodeList(nodes); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// checkProcesses fails if one of processes is running and not ready.
func (c *Cluster) checkProcesses(ctx context.Context, nodeClient *http.Client, processes []*Process) error {
	for _, process := range processes {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		isStarting := process.IsRunning() && !control.IsReady(probeContext, nodeClient, process.Address)
		if cancel(); isStarting {
			return fmt.Errorf("%s is starting; see %s", process.Name, c.GetLogPath(process.Name))
		}
	}
	return nil
}

func (c *Cluster) checkNodeList(nodes []api.Node) error {
	isServing, hasLeader := map[string]bool{}, false
	for _, node := range nodes {
		isServing[node.Name] = node.State != api.NodeDown && node.State != api.NodeStarting
		hasLeader = hasLeader || (node.Leader && node.Role == string(cluster.RoleController))
	}
	for _, process := range c.Processes {
		if process.IsRunning() && !isServing[process.Name] {
			return fmt.Errorf("%s is not listed as up", process.Name)
		}
	}
	if !hasLeader {
		return errors.New("no controller leads")
	}
	return nil
}
