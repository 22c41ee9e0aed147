package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/machine"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	metadataMemberCount = 3
	controllerCount     = 2
)

// By default the gateways share half of the machine's memory, but each gets at least minGatewayBytes.
const minGatewayBytes = 512 << 20

// planProcesses creates or loads the credentials, and fills in every field but the process IDs.
func (c *Cluster) planProcesses(config Config) error {
	ports := portAllocator{first: config.BasePort, next: config.BasePort, count: config.PortCount}
	httpAddresses := make([]string, config.Gateways)
	for index := range httpAddresses {
		httpAddresses[index] = ports.allocateAddress(1)
		c.Gateways = append(c.Gateways, "http://"+httpAddresses[index])
	}
	loaded, err := c.prepareCredentials(config.ShardCount, &ports)
	if err != nil {
		return err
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
	memoryBytes, err := machine.GetMemoryBytes()
	if err != nil {
		return err
	}
	gatewayBytes := cmp.Or(config.MemoryBytes, max(memoryBytes/2/int64(config.Gateways), minGatewayBytes))
	for index, httpAddress := range httpAddresses {
		flags := []string{"--http-listen", httpAddress, "--cache-bytes", strconv.FormatInt(config.CacheBytes, 10)}
		if config.isOwnExecutable {
			flags = append(flags, "--memory-bytes", strconv.FormatInt(gatewayBytes, 10))
		}
		addProcess(cluster.RoleGateway, index, ports.allocateAddress(1), flags...)
	}
	// The storage nodes of an earlier run hold fragments, so they start even beyond StorageNodes.
	for index := 0; index < config.StorageNodes || pathExists(c.getDataDirectory(getProcessName(cluster.RoleStorage, index))); index++ {
		var flags []string
		if config.AllowInjection {
			flags = append(flags, "--allow-injection")
		}
		if config.StorageCacheBytes != nil {
			flags = append(flags, "--storage-cache-bytes", strconv.FormatInt(*config.StorageCacheBytes, 10))
		}
		if config.FlashBytes > 0 {
			directory := filepath.Join(c.Directory, "flash", getProcessName(cluster.RoleStorage, index))
			flags = append(flags, "--flash-dir", directory, "--flash-bytes", strconv.FormatInt(config.FlashBytes, 10))
		}
		addProcess(cluster.RoleStorage, index, ports.allocateAddress(1), flags...)
	}
	return ports.err
}

// prepareCredentials assigns this run's addresses to the metadata members, and initializes the
// members if the directory is new.
func (c *Cluster) prepareCredentials(shardCount int, ports *portAllocator) (*credentials.Credentials, error) {
	loaded, err := credentials.Load(c.CredentialsDirectory)
	if err == nil {
		shardCount = loaded.ShardCount
	} else if !errors.Is(err, os.ErrNotExist) || pathExists(c.getDataDirectory("")) {
		return nil, err
	}
	members := make([]credentials.Member, metadataMemberCount)
	for index := range members {
		members[index] = credentials.Member{Name: getProcessName(cluster.RoleMetadata, index), Address: ports.allocateAddress(1 + 2*shardCount)}
	}
	if ports.err != nil {
		return nil, ports.err
	}
	if err == nil {
		loaded.Members = members
		return loaded, loaded.Save(c.CredentialsDirectory)
	}
	created, err := credentials.Create(c.CredentialsDirectory, shardCount, members)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if err := server.Initialize(created, member.Name, c.getDataDirectory(member.Name)); err != nil {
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
