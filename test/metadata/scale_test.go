package metadata_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// The flags of BenchmarkCatalog.
var (
	scaleRecords     = flag.Int("records", 200_000, "number of records")
	scaleReplicas    = flag.Bool("replicas", false, "give each record the 6 runs of a ladder, and 3 read replicas")
	scalePhases      = flag.String("phases", "load,steady,scan,node-scan,list,compact,backup,restart,kill", "phases to run, in order; see BenchmarkCatalog")
	scaleSteady      = flag.Duration("steady", 130*time.Second, "duration of the phase steady, and 4 times that of list")
	scaleClients     = flag.Int("clients", 16, "number of catalog clients, each with its own connections, that share the load")
	scaleMembers     = flag.Int("members", 3, "number of metadata members to start on this machine")
	scaleCredentials = flag.String("credentials", "", "credentials directory with the addresses of running members, to use in place of local ones")
	scaleExecutable  = flag.String("executable", "", "the vodstore program (default: built from the source tree, or with -credentials found in PATH)")
	scaleBackup      = flag.String("backup", "", "path at which the phase backup keeps its file; by default a temporary one")
)

const (
	serverCount      = 1800
	lostServer       = 77
	operationTimeout = 20 * time.Minute
)

func hashIndex(index int) uint64 { return uint64(index) * 0x9e3779b97f4a7c15 }

func getHomeNode(hash uint64, fragment int) video.NodeID {
	return video.NodeID(1 + (hash>>32+uint64(fragment)*(1+hash>>57))%serverCount)
}

// newScaleRecord returns the record with the given index. IDs are scattered over the key space.
func newScaleRecord(index int) *video.Record {
	hash := hashIndex(index)
	record := catalogtest.NewRecord(fmt.Sprintf("title-%016x-1080p", hash), 1)
	record.CreatedAt, record.Version = time.Unix(1_700_000_000, int64(index)).UTC(), video.Version{}
	binary.LittleEndian.PutUint64(record.Version[:], hash)
	for fragment := range record.Homes {
		record.Homes[fragment].Node = getHomeNode(hash, fragment)
	}
	if *scaleReplicas {
		addReplicas(record)
	}
	return record
}

func addReplicas(record *video.Record) {
	placement := &video.Placement{}
	var head []video.ObjectRange
	for index := range uint32(6) {
		placement.Runs = append(placement.Runs, video.Run{Segments: video.ObjectRange{First: 121 * index, Count: 120}, SegmentBytes: 2_500_000})
		head = append(head, video.ObjectRange{First: 121 * index, Count: 8})
	}
	for index, ranges := range [][]video.ObjectRange{head, {{First: 129, Count: 16}}, {{First: 145, Count: 40}}} {
		placement.Extras = append(placement.Extras, video.NewReplica(record.Homes[index].Node, video.CopyID(1<<31+index), ranges...))
	}
	record.ReplicaSection = schema.EncodeReplicaSection(placement)
}

func isOnLostServer(record *video.Record) bool {
	return slices.ContainsFunc(record.Homes[:], func(home video.Copy) bool { return home.Node == lostServer })
}

// BenchmarkCatalog loads a catalog of records without fragments, and measures lookups and commits
// during each maintenance operation. See journal/figures-v0.7.0.md.
func BenchmarkCatalog(b *testing.B) {
	var g *memberGroup
	if *scaleCredentials == "" {
		g = startMemberGroup(b, *scaleMembers, server.CountShards(int64(*scaleRecords)))
	} else {
		g = connectToMemberGroup(b)
	}
	fmt.Printf("%d records, %d shards, %d members\n", *scaleRecords, g.client.ShardCount(), len(g.processes))
	operations := map[string]func(){
		"steady":    func() { time.Sleep(*scaleSteady) },
		"scan":      func() { g.scanInChildProcess("full") },
		"node-scan": func() { g.scanInChildProcess("indexed") },
		"list":      g.listRandomPages,
		"compact":   func() { g.compactShard(rand.IntN(g.client.ShardCount())) },
		"backup":    g.writeBackup,
		"grow":      func() { g.requireCatalogCommand("members", g.startJoiners(2)) },
		"spread":    func() { g.requireCatalogCommand("members", "--replicas-per-shard=3") },
		"restart":   func() { g.restartBusiestMember(syscall.SIGTERM) },
		"kill":      func() { g.restartBusiestMember(syscall.SIGKILL) },
	}
	load := newLoadGenerator(g)
	for phase := range strings.SplitSeq(*scalePhases, ",") {
		g.waitUntil(operationTimeout, "all members serve", areServing(g.listAll()...))
		if phase == "load" {
			g.loadRecords()
		} else {
			require.Contains(b, operations, phase, "-phases")
			load.measure(phase, operations[phase])
		}
		g.printResources()
	}
}

// connectToMemberGroup returns the members of -credentials, whose processes it does not control.
func connectToMemberGroup(b *testing.B) *memberGroup {
	identity, err := credentials.Load(*scaleCredentials)
	require.NoError(b, err)
	return &memberGroup{
		t: b, executable: cmp.Or(*scaleExecutable, "vodstore"), directory: b.TempDir(), identity: identity, processes: make([]*exec.Cmd, len(identity.Members)),
		client: catalogtest.Open(b, identity), httpClient: control.NewHTTPClient(identity.NewTLSConfig()),
	}
}

func (g *memberGroup) loadRecords() {
	startedAt := time.Now()
	require.NoError(g.t, backup.LoadRecords(g.t.Context(), g.client, func(yield func(*video.Record) bool) {
		for index := 0; index < *scaleRecords && yield(newScaleRecord(index)); index++ {
		}
	}))
	fmt.Printf("load: %.1f s\n", time.Since(startedAt).Seconds())
}

// scanInChildProcess scans as a controller does: in a process that serves no lookups.
func (g *memberGroup) scanInChildProcess(method string) {
	command := exec.CommandContext(g.t.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkScanForLostServer$/"+method, "-test.benchtime=1x",
		"-credentials", g.identity.Directory)
	output, err := command.CombinedOutput()
	require.NoError(g.t, err, "%s", output)
	expectedCount := 0
	for index := range *scaleRecords {
		for fragment := range video.TotalFragments {
			if getHomeNode(hashIndex(index), fragment) == lostServer {
				expectedCount++
				break
			}
		}
	}
	require.Contains(g.t, string(output), fmt.Sprintf("found %d videos", expectedCount))
	fmt.Printf("  %d videos found; %s\n", expectedCount, formatUsage(command.ProcessState))
}

func formatUsage(state *os.ProcessState) string {
	return fmt.Sprintf("the process used %.0f s of CPU and at most %d MiB", (state.UserTime() + state.SystemTime()).Seconds(), state.SysUsage().(*syscall.Rusage).Maxrss>>10)
}

func BenchmarkScanForLostServer(b *testing.B) {
	if *scaleCredentials == "" {
		b.Skip("BenchmarkCatalog runs this with -credentials")
	}
	client := connectToMemberGroup(b).client
	for method, scan := range map[string]func(context.Context, int, func(*video.Placement) error) error{
		"full": client.ScanPlacements,
		"indexed": func(ctx context.Context, shardIndex int, visit func(*video.Placement) error) error {
			return client.ScanNodePlacements(ctx, shardIndex, []video.NodeID{lostServer}, visit)
		},
	} {
		b.Run(method, func(b *testing.B) {
			var count atomic.Int64
			var group errgroup.Group
			for index := range client.ShardCount() {
				group.Go(func() error {
					return scan(b.Context(), index, func(placement *video.Placement) error {
						if isOnLostServer(&placement.Record) {
							count.Add(1)
						}
						return nil
					})
				})
			}
			require.NoError(b, group.Wait())
			fmt.Printf("found %d videos\n", count.Load())
		})
	}
}

func (g *memberGroup) listRandomPages() {
	const pageSize = 100
	var pages latencies
	for end := time.Now().Add(*scaleSteady / 4); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		after, startedAt := fmt.Sprintf("title-%016x", rand.Uint64()/2), time.Now()
		page, err := g.client.ListVideos(g.t.Context(), after, "", pageSize)
		pages.add(startedAt, err)
		require.Len(g.t, page, pageSize)
		require.Greater(g.t, page[0].ID, after)
	}
	fmt.Printf("  pages of %d: %s\n", pageSize, &pages)
}

// compactShard does what a shard's leader does at its turn, and waits for the end on one member.
func (g *memberGroup) compactShard(shardIndex int) {
	ctx, cancel := context.WithTimeout(g.t.Context(), operationTimeout)
	defer cancel()
	client := pb.NewKVClient(g.connectToShard(g.findLeader(), shardIndex))
	response, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("any")})
	require.NoError(g.t, err)
	_, err = client.Compact(ctx, &pb.CompactionRequest{Revision: response.Header.Revision, Physical: true})
	require.NoError(g.t, err)
}

func (g *memberGroup) writeBackup() {
	path := *scaleBackup
	if path == "" {
		path = filepath.Join(g.directory, "catalog.backup")
		defer os.Remove(path)
	}
	command := exec.CommandContext(g.t.Context(), g.executable, "catalog", "backup", "--credentials", g.identity.Directory, path)
	output, err := command.CombinedOutput()
	require.NoError(g.t, err, "%s", output)
	file, err := os.Stat(path)
	require.NoError(g.t, err)
	fmt.Printf("  %.1f GB; %s. %s", float64(file.Size())/1e9, formatUsage(command.ProcessState), output)
}

// restartBusiestMember restarts the member that leads the most shards. With -credentials it waits
// for the operator to restart any member.
func (g *memberGroup) restartBusiestMember(signal syscall.Signal) {
	if *scaleCredentials == "" {
		busiest := slices.MaxFunc(g.getStatuses(), func(a, b kv.MemberStatus) int { return countLedShards(a) - countLedShards(b) })
		index := slices.IndexFunc(g.identity.Members, func(member credentials.Member) bool { return member.Name == busiest.Name })
		g.sendSignal(signal, index)
		require.Equal(g.t, signal == syscall.SIGKILL, g.processes[index].Wait() != nil)
		g.start(index)
	} else {
		fmt.Printf("  waiting for a member to be %s and started again\n", signal)
		g.waitUntil(operationTimeout, "a member stops", func(statuses []kv.MemberStatus) bool {
			return slices.ContainsFunc(statuses, func(status kv.MemberStatus) bool { return status.Err != nil })
		})
	}
	startedAt := time.Now()
	g.waitUntil(operationTimeout, "all members serve", areServing(g.listAll()...))
	fmt.Printf("  the member served again after %.1f s\n", time.Since(startedAt).Seconds())
	time.Sleep(*scaleSteady / 10) // clients and leadership return to it
}

func countLedShards(status kv.MemberStatus) (count int) {
	for _, shard := range status.Shards {
		if shard.IsLeader {
			count++
		}
	}
	return count
}

// printResources prints each member's use of resources since its start. The resident memory
// includes the mapped database.
func (g *memberGroup) printResources() {
	for index, status := range g.getStatuses() {
		var databaseBytes int64
		for _, shard := range status.Shards {
			databaseBytes += shard.DatabaseBytes
		}
		read := func(name string) float64 { return g.readMetric(index, name)[0] }
		fmt.Printf("  %s: leads %d, database %.1f GB, resident %.1f GB, heap %.1f GB, %.0f collections, CPU %.0f s\n",
			status.Name, countLedShards(status), float64(databaseBytes)/1e9, read("process_resident_memory_bytes")/1e9, read("go_memstats_heap_inuse_bytes")/1e9,
			read("go_gc_duration_seconds_count"), read("process_cpu_seconds_total"))
	}
}
