// Package localcluster runs a cluster on one machine, with one process for each node.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	descriptionFile = "cluster.json"
	formatVersion   = 1
	startTimeout    = 5 * time.Minute
)

// Config describes a local cluster. Zero values select the defaults of `vodstore up`, except that
// a zero CacheBytes disables the cache.
type Config struct {
	Executable        string // the vodstore binary; default: the running one
	Directory         string
	StorageNodes      int
	ZoneCount         int // the storage nodes belong to zone-0, zone-1 and so on in turn; 0 for no zones
	Gateways          int
	ShardCount        int // used only when Directory is new
	BasePort          int
	PortCount         int   // the size of the port range that starts at BasePort
	MemoryBytes       int64 // of each gateway
	CacheBytes        int64
	StorageCacheBytes *int64 // nil omits the flag
	FlashBytes        int64  // of each storage node; 0 for no flash directory
	AllowInjection    bool
	ServesS3          bool // Each gateway gets --s3-listen.
	Policy            string
	ExtraFlags        map[cluster.Role][]string
	// PrepareProcess runs before a process first starts, once its data directory exists. It may be nil.
	PrepareProcess func(*Process) error

	isOwnExecutable bool // Another may be an earlier release, which lacks some flags.
}

// Cluster is a local cluster, and the content of its cluster.json.
type Cluster struct {
	FormatVersion        int        `json:"format_version"`
	Token                string     `json:"token"`
	Gateways             []string   `json:"gateways"`
	S3Endpoints          []string   `json:"s3_endpoints,omitempty"`
	CredentialsDirectory string     `json:"credentials"`
	Processes            []*Process `json:"processes"`
	Directory            string     `json:"-"`

	lock *flock.Flock
	// planStorageNode appends the storage node with the given index to Processes.
	planStorageNode func(index int) error
}

func (c *Config) applyDefaults() (err error) {
	c.StorageNodes, c.Gateways, c.ShardCount = cmp.Or(c.StorageNodes, 16), cmp.Or(c.Gateways, 1), cmp.Or(c.ShardCount, 1)
	c.BasePort, c.PortCount, c.Policy = cmp.Or(c.BasePort, 8080), cmp.Or(c.PortCount, DefaultPortCount), cmp.Or(c.Policy, "full")
	if c.StorageNodes < video.TotalFragments || c.Gateways < 1 || max(c.StorageNodes, c.Gateways) > min(c.PortCount, portLimit) {
		return fmt.Errorf("%d storage nodes and %d gateways requested, expected at least %d and 1, using at most %d ports (--port-count)", c.StorageNodes, c.Gateways, video.TotalFragments, c.PortCount)
	}
	if c.BasePort < 1 || c.BasePort > 65535 {
		return fmt.Errorf("base port %d is outside 1 to 65535", c.BasePort)
	}
	if _, err := policy.Parse(c.Policy); err != nil {
		return err
	}
	if c.Directory, err = filepath.Abs(c.Directory); err != nil || c.Executable != "" {
		return err
	}
	c.isOwnExecutable = true
	c.Executable, err = os.Executable()
	return err
}

// Start starts the processes, waits until uploads and playback work, and writes cluster.json.
// ctx bounds the start only; call Stop to end the cluster.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(config.Directory, "logs"), 0o700); err != nil {
		return nil, err
	}
	started := &Cluster{
		FormatVersion:        formatVersion,
		Directory:            config.Directory,
		CredentialsDirectory: filepath.Join(config.Directory, "credentials"),
		lock:                 flock.New(filepath.Join(config.Directory, "lock")),
	}
	if locked, err := started.lock.TryLock(); !locked {
		return nil, cmp.Or(err, fmt.Errorf("another cluster is running in %s", config.Directory))
	}
	if err := started.start(ctx, config); err != nil {
		started.Stop()
		return nil, err
	}
	return started, nil
}

func (c *Cluster) start(ctx context.Context, config Config) error {
	descriptionPath := filepath.Join(c.Directory, descriptionFile)
	if err := os.Remove(descriptionPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.startOnFreePorts(ctx, config); err != nil {
		return err
	}
	if err := c.removeFormerGateways(ctx); err != nil {
		return err
	}
	description, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(descriptionPath, append(description, '\n'), 0o600)
}

// removeFormerGateways deregisters the gateways that an earlier run had and this one has not, and
// returns once they are no longer listed.
func (c *Cluster) removeFormerGateways(ctx context.Context) error {
	gateway, err := c.NewClient()
	if err != nil {
		return err
	}
	for {
		nodes, err := gateway.ListNodes(ctx)
		former := slices.DeleteFunc(nodes, func(node api.Node) bool {
			return node.Role != string(cluster.RoleGateway) || slices.Contains(c.ListNames(cluster.RoleGateway), node.Name)
		})
		if err != nil || len(former) == 0 {
			return err
		}
		for _, node := range former {
			switch err := gateway.RemoveNode(ctx, node.Name); {
			case client.HasStatus(err, http.StatusConflict):
				return nil // Something still answers at its address, so it stays listed.
			case err != nil && !client.HasStatus(err, http.StatusNotFound):
				return fmt.Errorf("remove %s of an earlier run: %w", node.Name, err)
			}
		}
		wait.Sleep(ctx, pollInterval)
	}
}

// Load reads the cluster.json in directory. The result cannot signal or restart processes.
func Load(directory string) (*Cluster, error) {
	description, err := os.ReadFile(filepath.Join(directory, descriptionFile))
	if err != nil {
		return nil, err
	}
	loaded := &Cluster{Directory: directory}
	if err := json.Unmarshal(description, loaded); err != nil {
		return nil, fmt.Errorf("parse %s: %w", filepath.Join(directory, descriptionFile), err)
	}
	return loaded, nil
}

// Stop shuts the cluster down.
func (c *Cluster) Stop() {
	c.stopProcesses()
	_ = c.lock.Unlock() // The lock ends with the process in any case.
}

// stopProcesses shuts every process down, clients of a role before that role.
func (c *Cluster) stopProcesses() {
	for _, roles := range [][]cluster.Role{{cluster.RoleGateway, cluster.RoleController}, {cluster.RoleStorage, cluster.RoleMetadata}} {
		var group sync.WaitGroup
		for _, role := range roles {
			for _, name := range c.ListNames(role) {
				group.Go(func() { c.Terminate(name) })
			}
		}
		group.Wait()
	}
}
