package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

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
	storageIndexes, err := c.findStorageIndexes()
	if err != nil {
		return err
	}
	if len(storageIndexes) == 0 { // The cluster is new, or its first start was interrupted.
		if err := loaded.WriteCreationPermits(); err != nil {
			return err
		}
		for _, member := range loaded.Members {
			if _, err := server.Initialize(loaded, member.Name, c.getDataDirectory(member.Name), false); err != nil {
				return err
			}
		}
	} else if err := c.checkMemberDirectories(loaded); err != nil {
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
		if role == cluster.RoleStorage && config.isOwnExecutable {
			flags = append(flags, "--auto-format")
		} else if role == cluster.RoleStorage {
			process.environment = []string{"VODSTORE_AUTO_FORMAT=true"} // An earlier release would refuse the flag.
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
		if config.ServesS3 {
			address := ports.allocateAddress(1)
			flags, c.S3Endpoints = append(flags, "--s3-listen", address), append(c.S3Endpoints, "http://"+address)
		}
		addProcess(cluster.RoleGateway, index, ports.allocateAddress(1), flags...)
	}
	// The storage nodes of an earlier run hold fragments, so they start even beyond StorageNodes.
	for index := range config.StorageNodes {
		storageIndexes[index] = true
	}
	c.planStorageNode = func(index int) error {
		var flags []string
		if config.ZoneCount > 0 {
			flags = append(flags, "--zone", fmt.Sprint("zone-", index%config.ZoneCount))
		}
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
		return ports.err
	}
	for _, index := range slices.Sorted(maps.Keys(storageIndexes)) {
		if err := c.planStorageNode(index); err != nil {
			return err
		}
	}
	return nil
}

// PlanStorageNode adds a storage node to Processes without starting it, and returns its name. Restart starts it.
// It must not run concurrently with another method.
func (c *Cluster) PlanStorageNode() (string, error) {
	index := len(c.ListNames(cluster.RoleStorage))
	name := getProcessName(cluster.RoleStorage, index)
	return name, errors.Join(c.planStorageNode(index), os.MkdirAll(c.getDataDirectory(name), 0o700))
}

// checkMemberDirectories fails if no member has data, because they would wait without end.
func (c *Cluster) checkMemberDirectories(loaded *credentials.Credentials) error {
	for _, member := range loaded.Members {
		entries, _ := os.ReadDir(c.getDataDirectory(member.Name)) // The member reports any error but absence.
		if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), "shard-") }) {
			return nil
		}
	}
	return fmt.Errorf("the catalog in %s is lost: run vodstore catalog init --restore --credentials %s --name NAME --data-dir %s for each NAME from metadata-0 to metadata-%d, and start again to rebuild it from the storage nodes",
		c.Directory, c.CredentialsDirectory, c.getDataDirectory("NAME"), len(loaded.Members)-1)
}

// prepareCredentials assigns this run's addresses to the metadata members.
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
		if !slices.EqualFunc(loaded.Members, members, hasSameNameAndHost) {
			return nil, fmt.Errorf("%s belongs to a cluster with the metadata members %v, which `vodstore up` did not create; choose another --dir", c.CredentialsDirectory, loaded.Members)
		}
		loaded.Members = members
		return loaded, loaded.Save(c.CredentialsDirectory)
	}
	return credentials.Create(c.CredentialsDirectory, shardCount, members)
}

// hasSameNameAndHost ignores the ports, which each run allocates again.
func hasSameNameAndHost(a, b credentials.Member) bool {
	hostA, _, _ := net.SplitHostPort(a.Address) // An invalid address has an empty host.
	hostB, _, _ := net.SplitHostPort(b.Address)
	return a.Name == b.Name && hostA == hostB
}

// findStorageIndexes returns the set of the storage nodes that have a data directory.
func (c *Cluster) findStorageIndexes() (map[int]bool, error) {
	entries, err := os.ReadDir(c.getDataDirectory(""))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	indexes := map[int]bool{}
	for _, entry := range entries {
		_, suffix, _ := strings.Cut(entry.Name(), "-")
		if index, err := strconv.Atoi(suffix); err == nil && entry.Name() == getProcessName(cluster.RoleStorage, index) {
			indexes[index] = true
		}
	}
	return indexes, nil
}

func getProcessName(role cluster.Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }

func (c *Cluster) getDataDirectory(name string) string {
	return filepath.Join(c.Directory, "data", name)
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
