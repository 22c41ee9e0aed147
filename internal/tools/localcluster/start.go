package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// maxStartingProcesses bounds the processes that are running and not yet ready. Each retries its
// registration, so hundreds at once leave the metadata members too little CPU time to elect a leader.
var maxStartingProcesses = 32

// startStages lists the roles so that each stage needs only the earlier ones to become ready.
var startStages = [][]cluster.Role{{cluster.RoleMetadata}, {cluster.RoleStorage}, {cluster.RoleController, cluster.RoleGateway}}

// startOnFreePorts starts the cluster, and starts it again on other ports if another program took
// one between its selection and its use.
func (c *Cluster) startOnFreePorts(ctx context.Context, config Config) error {
	const maxAttempts = 3
	for attempt := 1; ; attempt++ {
		if err := c.planProcesses(config); err != nil {
			return err
		}
		err := c.startProcesses(ctx, config.PrepareProcess)
		if err == nil {
			err = c.WaitUntilReady(ctx)
		}
		portErr := c.checkPortConflicts()
		if portErr == nil || attempt == maxAttempts || ctx.Err() != nil {
			return cmp.Or(portErr, err)
		}
		c.stopProcesses()
		c.Processes, c.Gateways = nil, nil
	}
}

func (c *Cluster) checkPortConflicts() error {
	for _, exit := range c.DescribeExits() {
		if strings.Contains(exit, syscall.EADDRINUSE.Error()) {
			return fmt.Errorf("%s; choose another --base-port", exit)
		}
	}
	return nil
}

// startProcesses returns once every process is ready, has exited or may be waiting for later ones.
func (c *Cluster) startProcesses(ctx context.Context, prepareProcess func(*Process) error) error {
	nodeClient, err := c.newNodeClient()
	if err != nil {
		return err
	}
	defer nodeClient.CloseIdleConnections()
	identity, err := credentials.Load(c.CredentialsDirectory)
	if err != nil {
		return err
	}
	store, err := catalog.Open(identity)
	if err != nil {
		return err
	}
	defer store.Close()
	for _, roles := range startStages {
		processes := slices.DeleteFunc(slices.Clone(c.Processes), func(process *Process) bool { return !slices.Contains(roles, process.Role) })
		for batch := range slices.Chunk(processes, maxStartingProcesses) {
			if err := c.startBatch(ctx, nodeClient, store, batch, prepareProcess); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) startBatch(ctx context.Context, nodeClient *http.Client, store *catalog.Catalog, batch []*Process, prepareProcess func(*Process) error) error {
	for _, process := range batch {
		err := os.MkdirAll(process.DataDirectory, 0o700)
		if err == nil && prepareProcess != nil {
			err = prepareProcess(process)
		}
		if err != nil {
			return err
		}
		if err := c.Restart(process.Name); err != nil {
			return err
		}
	}
	return c.waitForCheck(ctx, []cluster.Role{cluster.RoleMetadata}, func() error {
		err := c.checkProcesses(ctx, nodeClient, batch)
		// A storage node may wait for a rebuild or for the catalog's confirmation, which need the processes of later batches.
		if err != nil && batch[0].Role == cluster.RoleStorage && (c.isUnconfirmed(ctx, nodeClient) || isRebuilding(ctx, store)) {
			return nil
		}
		return err
	})
}

func isRebuilding(ctx context.Context, store *catalog.Catalog) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	state, err := store.GetRebuildState(ctx)
	return err == nil && state.IsIncomplete
}

func (c *Cluster) isUnconfirmed(ctx context.Context, nodeClient *http.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := control.GetMemberStatus.Call(ctx, nodeClient, c.GetProcess(c.ListNames(cluster.RoleMetadata)[0]).Address, &control.Empty{})
	return err == nil && status.Shards[0].Refusal != ""
}
