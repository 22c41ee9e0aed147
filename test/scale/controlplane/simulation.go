package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
	"github.com/sovira/vodstore/test/scale/usage"
)

const (
	// The gateways share catalogClientCount clients, because each has a connection to every shard of every member.
	catalogClientCount = 16
	statusTimeout      = 2 * time.Second
)

var controllerNames = [2]string{"controller-0", "controller-1"}

type simulation struct {
	options
	directory   string
	processes   localcluster.Cluster
	leaderIndex int
	client      *http.Client
	catalogs    []*catalog.Catalog
	network     *network
	library     library
	nodes       []*storageNode
	gateways    []*gateway
	lookups     lookupLog
}

// start runs the members, registers the simulated nodes and loads the catalog.
func (s *simulation) start(ctx context.Context) (err error) {
	if s.Zones < 3 || s.StorageNodes%s.Zones != 0 || s.StorageNodes < video.TotalFragments*s.Zones {
		return fmt.Errorf("--storage-nodes %d and --zones %d: expected at least 3 zones of the same size, which is at least %d", s.StorageNodes, s.Zones, video.TotalFragments)
	}
	if s.directory, err = os.MkdirTemp("", "controlplane-"); err != nil {
		return err
	}
	identity, err := s.startMembers(ctx)
	if err != nil {
		return err
	}
	for range catalogClientCount {
		client, err := catalog.Open(identity)
		if err != nil {
			return err
		}
		s.catalogs = append(s.catalogs, client)
	}
	if s.network, err = listenOnLoopback(ctx, s.BasePort, identity.NewTLSConfig()); err != nil {
		return err
	}
	s.library = library{videoCount: s.Videos, zoneCount: s.Zones, nodeIDs: make([]video.NodeID, s.StorageNodes)}
	for index := 0; index < s.StorageNodes && err == nil; index++ {
		s.library.nodeIDs[index], err = s.addStorageNode(ctx)
	}
	for len(s.gateways) < s.Gateways && err == nil {
		err = s.addGateway(ctx)
	}
	if err != nil {
		return err
	}
	s.addLibraryFiles()
	// This confirms the shards of a new cluster, which are still empty.
	if err := s.catalogs[0].CheckComplete(ctx); err != nil {
		return err
	}
	return backup.LoadRecords(ctx, s.catalogs[0], s.library.iterateRecords)
}

func (s *simulation) addProcess(role cluster.Role, name, address string, flags ...string) {
	arguments := []string{s.Executable, string(role), "--name", name, "--listen", address, "--credentials", s.processes.CredentialsDirectory}
	s.processes.Processes = append(s.processes.Processes, &localcluster.Process{Role: role, Name: name, Address: address, Arguments: append(arguments, flags...)})
}

func (s *simulation) startMembers(ctx context.Context) (*credentials.Credentials, error) {
	s.processes.Directory, s.processes.CredentialsDirectory = cmp.Or(s.Output, s.directory), filepath.Join(s.directory, "credentials")
	if err := os.MkdirAll(filepath.Join(s.processes.Directory, "logs"), 0o700); err != nil {
		return nil, err
	}
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", s.BasePort+1+offset) }
	for index, name := range controllerNames {
		s.addProcess(cluster.RoleController, name, getAddress(index), "--repair-delay", "10s")
	}
	shardCount, members := cmp.Or(s.Shards, server.CountShards(int64(s.Videos))), make([]credentials.Member, s.Members)
	for index := range members {
		members[index] = credentials.Member{Name: fmt.Sprint("metadata-", index), Address: getAddress(len(controllerNames) + index*(1+2*shardCount))}
	}
	identity, err := credentials.Create(s.processes.CredentialsDirectory, shardCount, members)
	if err != nil {
		return nil, err
	} else if err := identity.WriteCreationPermits(); err != nil {
		return nil, err
	}
	s.client = control.NewHTTPClient(identity.NewTLSConfig())
	for _, member := range members {
		dataDirectory := filepath.Join(s.directory, member.Name)
		s.addProcess(cluster.RoleMetadata, member.Name, member.Address, "--data-dir", dataDirectory)
		if _, err := server.Initialize(identity, member.Name, dataDirectory, false); err != nil {
			return nil, err
		} else if err := s.processes.Restart(member.Name); err != nil {
			return nil, err
		}
	}
	for _, member := range members {
		for !control.IsReady(ctx, s.client, member.Address) && wait.Sleep(ctx, 100*time.Millisecond) {
			if exits := s.processes.DescribeExits(); !s.processes.GetProcess(member.Name).IsRunning() {
				return nil, fmt.Errorf("%s has exited: %v", member.Name, exits)
			}
		}
	}
	return identity, ctx.Err()
}

func (s *simulation) stop() {
	for _, process := range s.processes.Processes {
		s.processes.Kill(process.Name)
	}
	for _, client := range s.catalogs {
		client.Close()
	}
	os.RemoveAll(s.directory)
}

// startControllers also starts the gateways' load.
func (s *simulation) startControllers(ctx context.Context) error {
	for index, g := range s.gateways {
		if g.reportedAt, g.plannedAt = time.Now(), time.Now(); s.CatalogReads {
			go s.readCatalog(ctx, s.catalogs[index%len(s.catalogs)])
		}
	}
	return s.startLeaderAndStandby(ctx)
}

// startLeaderAndStandby starts the second controller once the first one leads.
func (s *simulation) startLeaderAndStandby(ctx context.Context) error {
	if name := controllerNames[s.leaderIndex]; !s.processes.GetProcess(name).IsRunning() {
		if err := s.processes.Restart(name); err != nil {
			return err
		}
	}
	for s.getStatus(ctx) == nil && wait.Sleep(ctx, 100*time.Millisecond) {
	}
	return s.processes.Restart(controllerNames[1-s.leaderIndex])
}

// replaceLeader sends the leader a signal, and restarts it as a standby after the election.
func (s *simulation) replaceLeader(ctx context.Context, signal syscall.Signal) error {
	if err := s.processes.Signal(controllerNames[s.leaderIndex], signal); err != nil {
		return err
	}
	s.recordLeaderFailure()
	s.leaderIndex = 1 - s.leaderIndex
	return s.startLeaderAndStandby(ctx)
}

// restartMembers kills all members, and returns once the catalog answers again.
func (s *simulation) restartMembers(ctx context.Context) error {
	names := s.processes.ListNames(cluster.RoleMetadata)
	for _, name := range names {
		s.processes.Kill(name)
	}
	startedAt := time.Now()
	for _, name := range names {
		if err := s.processes.Restart(name); err != nil {
			return err
		}
	}
	for s.catalogs[0].CheckComplete(ctx) != nil && wait.Sleep(ctx, 100*time.Millisecond) {
	}
	log.Printf("the catalog answered %.1f s after its restart", time.Since(startedAt).Seconds())
	return ctx.Err()
}

func (s *simulation) getLeaderAddress() string {
	return s.processes.GetProcess(controllerNames[s.leaderIndex]).Address
}

// getStatus returns nil unless the expected leader answers.
func (s *simulation) getStatus(ctx context.Context) *api.Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, _ := control.GetStatus.Call(ctx, s.client, s.getLeaderAddress(), &control.Empty{})
	return status
}

func (s *simulation) readUsage() usage.Sample {
	groups := map[int]string{os.Getpid(): "simulation"}
	for _, process := range s.processes.Processes {
		groups[process.PID] = string(process.Role)
	}
	groups[s.processes.GetProcess(controllerNames[s.leaderIndex]).PID] = "leader"
	return usage.Read(groups)
}

// startProfile profiles the leader during the first two thirds of options.Phase, if there is an output directory.
func (s *simulation) startProfile(ctx context.Context, phaseName string) (waitForProfile func()) {
	var group sync.WaitGroup
	if url := fmt.Sprintf("https://%s/debug/pprof/profile?seconds=%.0f", s.getLeaderAddress(), s.Phase.Seconds()*2/3); s.Output != "" {
		group.Go(func() {
			if err := s.download(ctx, url, filepath.Join(s.Output, phaseName+".pprof")); err != nil {
				log.Print("profiling the leader: ", err)
			}
		})
	}
	return group.Wait
}

func (s *simulation) download(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return cmp.Or(err, os.WriteFile(path, content, 0o600))
}
