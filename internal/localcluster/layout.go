package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sovira/vodstore/internal/cluster"
	"github.com/sovira/vodstore/internal/credentials"
	"github.com/sovira/vodstore/internal/metadata"
)

const (
	metadataMemberCount = 3
	controllerCount     = 2
	maxPortCount        = 1000
)

// portAllocator hands out consecutive loopback ports, skipping those of the metadata members,
// which keep the addresses of the directory's first run.
type portAllocator struct {
	next     int
	reserved map[int]bool
}

func (a *portAllocator) allocateAddress(portCount int) string {
	for a.reserved[a.next] {
		a.next++
	}
	a.next += portCount
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(a.next-portCount))
}

func countMemberPorts(shardCount int) int { return 1 + 2*shardCount }

// planProcesses creates or loads the credentials, and fills in every field but the process IDs.
func (c *Cluster) planProcesses(config Config) error {
	ports := portAllocator{next: config.BasePort, reserved: map[int]bool{}}
	loaded, err := credentials.Load(c.CredentialsDirectory)
	isNew := errors.Is(err, os.ErrNotExist) && !pathExists(c.getDataDirectory(""))
	if err != nil && !isNew {
		return err
	}
	if !isNew {
		for _, member := range loaded.Members {
			address, err := net.ResolveTCPAddr("tcp", member.Address)
			if err != nil {
				return err
			}
			for offset := range countMemberPorts(loaded.ShardCount) {
				ports.reserved[address.Port+offset] = true
			}
		}
	}
	httpAddresses := make([]string, config.Gateways)
	for index := range httpAddresses {
		httpAddresses[index] = ports.allocateAddress(1)
		c.Gateways = append(c.Gateways, "http://"+httpAddresses[index])
	}
	if isNew {
		if loaded, err = c.initialize(config.ShardCount, &ports); err != nil {
			return err
		}
	}
	tokens, err := loaded.ReadSecrets(credentials.TokensFile)
	if err != nil {
		return err
	}
	c.Token = tokens[0]

	addProcess := func(role cluster.Role, index int, address string, flags ...string) {
		process := &Process{Role: role, Name: getProcessName(role, index), Address: address}
		process.DataDirectory = c.getDataDirectory(process.Name)
		process.Arguments = []string{config.Executable, string(role), "--name", process.Name, "--credentials", c.CredentialsDirectory, "--listen", address}
		switch role {
		case cluster.RoleMetadata, cluster.RoleStorage:
			flags = append(flags, "--data-dir", process.DataDirectory)
		case cluster.RoleGateway:
			flags = append(flags, "--spool-dir", process.DataDirectory, "--policy", config.Policy)
		case cluster.RoleController:
			flags = append(flags, "--policy", config.Policy)
		}
		process.Arguments = append(append(process.Arguments, flags...), config.ExtraFlags[role]...)
		c.Processes = append(c.Processes, process)
	}
	for index, member := range loaded.Members {
		addProcess(cluster.RoleMetadata, index, member.Address)
	}
	for index := range controllerCount {
		addProcess(cluster.RoleController, index, ports.allocateAddress(1))
	}
	for index, httpAddress := range httpAddresses {
		addProcess(cluster.RoleGateway, index, ports.allocateAddress(1), "--http-listen", httpAddress, "--cache-bytes", strconv.FormatInt(config.CacheBytes, 10))
	}
	// The storage nodes of an earlier run hold fragments, so they start even beyond StorageNodes.
	for index := 0; index < config.StorageNodes || pathExists(c.getDataDirectory(getProcessName(cluster.RoleStorage, index))); index++ {
		var flags []string
		if config.AllowInjection {
			flags = append(flags, "--allow-injection")
		}
		addProcess(cluster.RoleStorage, index, ports.allocateAddress(1), flags...)
	}
	if portCount := ports.next - config.BasePort; portCount > maxPortCount || ports.next > 1<<16 {
		return fmt.Errorf("the cluster needs %d ports from %d, but the limits are %d ports and port 65535", portCount, config.BasePort, maxPortCount)
	}
	return nil
}

func (c *Cluster) initialize(shardCount int, ports *portAllocator) (*credentials.Credentials, error) {
	members := make([]credentials.Member, metadataMemberCount)
	for index := range members {
		members[index] = credentials.Member{Name: getProcessName(cluster.RoleMetadata, index), Address: ports.allocateAddress(countMemberPorts(shardCount))}
	}
	// The members' addresses become permanent, so a port in use must be reported first.
	for port := ports.next - len(members)*countMemberPorts(shardCount); port < ports.next; port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
		if err != nil {
			return nil, fmt.Errorf("%w; choose another --base-port", err)
		}
		listener.Close()
	}
	created, err := credentials.Create(c.CredentialsDirectory, shardCount, members)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if err := metadata.Initialize(created, member.Name, c.getDataDirectory(member.Name)); err != nil {
			return nil, err
		}
	}
	return created, nil
}

func getProcessName(role cluster.Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func (c *Cluster) getDataDirectory(name string) string {
	return filepath.Join(c.Directory, "data", name)
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
