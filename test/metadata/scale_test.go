package metadata_test

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/catalog"
	"github.com/sovira/vodstore/internal/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/credentials"
	"github.com/sovira/vodstore/internal/metadata"
	"github.com/sovira/vodstore/internal/video"
)

var (
	scaleRecords    = flag.Int("records", 200_000, "BenchmarkCatalog: number of records")
	scaleMembers    = flag.Int("members", 3, "BenchmarkCatalog: number of metadata members")
	scaleSteady     = flag.Duration("steady", 130*time.Second, "BenchmarkCatalog: duration of the steady phase; 2 minutes include a garbage collection")
	scanCredentials = flag.String("scan-credentials", "", "BenchmarkScanForLostServer: credentials directory of a running catalog")
)

const (
	startsPerSecond  = 3000
	commitsPerSecond = 100
	serverCount      = 1800
	lostServer       = 77
	operationTimeout = 20 * time.Minute
)

// newScaleRecord returns the record with the given index. IDs are scattered over the key space.
func newScaleRecord(index int) *video.Record {
	hash := uint64(index) * 0x9e3779b97f4a7c15
	record := catalogtest.NewRecord(fmt.Sprintf("title-%016x-1080p", hash), 1)
	record.CreatedAt, record.Version = time.Unix(1_700_000_000, int64(index)).UTC(), video.Version{}
	binary.LittleEndian.PutUint64(record.Version[:], hash)
	for fragment := range record.Homes {
		record.Homes[fragment].Node = video.NodeID(1 + (hash>>32+uint64(fragment)*(1+hash>>57))%serverCount)
	}
	return record
}

func isOnLostServer(record *video.Record) bool {
	return slices.ContainsFunc(record.Homes[:], func(home video.Copy) bool { return home.Node == lostServer })
}

// BenchmarkCatalog loads a catalog of records without fragments, and measures lookups and commits
// during each maintenance operation. See docs/metadata.md.
func BenchmarkCatalog(b *testing.B) {
	g, ctx := startMemberGroup(b, *scaleMembers, metadata.CountShards(int64(*scaleRecords))), b.Context()
	fmt.Printf("%d records, %d shards, %d members\n", *scaleRecords, g.client.ShardCount(), *scaleMembers)
	var expectedLostCount int64
	startedAt := time.Now()
	require.NoError(b, g.client.LoadRecords(ctx, func(yield func(*video.Record) bool) {
		for index := range *scaleRecords {
			record := newScaleRecord(index)
			if isOnLostServer(record) {
				expectedLostCount++
			}
			if !yield(record) {
				return
			}
		}
	}))
	fmt.Printf("load: %.1f s\n", time.Since(startedAt).Seconds())
	g.printMemory()

	g.kill(g.listAll()...)
	startedAt = time.Now()
	g.start(g.listAll()...)
	g.waitUntil(operationTimeout, "all members serve", areServing(g.listAll()...))
	fmt.Printf("restart of all members: %.1f s\n", time.Since(startedAt).Seconds())
	g.printMemory()

	g.measure("steady", func() { time.Sleep(*scaleSteady) })
	g.measure("scan for a lost server", func() { g.scanInChildProcess(expectedLostCount) })
	g.measure("listing", func() { listRandomPages(b, catalogtest.Open(b, g.identity)) })
	g.measure("compaction of one shard", g.compactFirstShard)
	g.measure("backup", func() {
		path := filepath.Join(g.directory, "catalog.backup")
		output := g.requireCatalogCommand("backup", path)
		file, err := os.Stat(path)
		require.NoError(b, err)
		fmt.Printf("  %.1f GB. %s", float64(file.Size())/1e9, output)
		require.NoError(b, os.Remove(path))
	})
	if *scaleMembers >= 3 {
		g.measure("leader killed and restarted", func() {
			leader := g.findLeader()
			g.kill(leader)
			g.start(leader)
			g.waitUntil(operationTimeout, "the member serves", areServing(leader))
		})
	}
	g.printMemory()
}

// scanInChildProcess scans as a controller does: in a process that serves no lookups.
func (g *memberGroup) scanInChildProcess(expectedCount int64) {
	command := exec.CommandContext(g.t.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkScanForLostServer$", "-test.benchtime=1x",
		"-scan-credentials", g.identity.Directory)
	output, err := command.CombinedOutput()
	require.NoError(g.t, err, "%s", output)
	require.Contains(g.t, string(output), fmt.Sprintf("found %d videos", expectedCount))
	fmt.Printf("  %d videos found with %.0f s of the client's CPU\n", expectedCount, (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
}

func BenchmarkScanForLostServer(b *testing.B) {
	if *scanCredentials == "" {
		b.Skip("BenchmarkCatalog runs this with -scan-credentials")
	}
	identity, err := credentials.Load(*scanCredentials)
	require.NoError(b, err)
	client := catalogtest.Open(b, identity)
	var count atomic.Int64
	var group errgroup.Group
	for index := range client.ShardCount() {
		group.Go(func() error {
			return client.ScanPlacements(b.Context(), index, func(placement *video.Placement) error {
				if isOnLostServer(&placement.Record) {
					count.Add(1)
				}
				return nil
			})
		})
	}
	require.NoError(b, group.Wait())
	fmt.Printf("found %d videos\n", count.Load())
}

func listRandomPages(b *testing.B, client *catalog.Catalog) {
	const pageSize = 100
	var pages latencies
	for end := time.Now().Add(*scaleSteady / 4); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		after, startedAt := fmt.Sprintf("title-%016x", mathrand.Uint64()/2), time.Now()
		page, err := client.ListVideos(b.Context(), after, "", pageSize)
		pages.add(startedAt, err)
		require.Len(b, page, pageSize)
		require.Greater(b, page[0].ID, after)
	}
	fmt.Printf("  pages of %d: %s\n", pageSize, &pages)
}

// compactFirstShard does what a shard's leader does at its turn, and waits for the end.
func (g *memberGroup) compactFirstShard() {
	ctx, cancel := context.WithTimeout(g.t.Context(), operationTimeout)
	defer cancel()
	client := pb.NewKVClient(g.connectToFirstShard(g.findLeader()))
	response, err := client.Range(ctx, &pb.RangeRequest{Key: []byte("any")})
	require.NoError(g.t, err)
	_, err = client.Compact(ctx, &pb.CompactionRequest{Revision: response.Header.Revision, Physical: true})
	require.NoError(g.t, err)
}

// measure runs operation under an open-loop load of uniformly random, verified lookups and of commits.
func (g *memberGroup) measure(name string, operation func()) {
	ctx, stop := context.WithCancel(g.t.Context())
	defer stop()
	var lookups, commits latencies
	var group sync.WaitGroup
	generate := func(rate int, results *latencies, call func() error) {
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(rate)) {
			time.Sleep(time.Until(due))
			group.Go(func() { results.add(due, call()) })
		}
	}
	group.Go(func() {
		generate(startsPerSecond, &lookups, func() error {
			expected := newScaleRecord(mathrand.IntN(*scaleRecords))
			placement, err := g.client.GetVideo(g.t.Context(), expected.ID)
			if err == nil && placement.Record != *expected {
				assert.Equal(g.t, *expected, placement.Record)
			}
			return err
		})
	})
	group.Go(func() {
		generate(commitsPerSecond, &commits, func() error {
			return catalogtest.Commit(g.t.Context(), g.client, catalogtest.NewRecord(rand.Text(), lostServer+1))
		})
	})
	startedAt := time.Now()
	operation()
	duration := time.Since(startedAt)
	stop()
	group.Wait()
	fmt.Printf("%s: %.1f s\n  lookups: %s\n  uploads (intent and commit): %s\n", name, duration.Seconds(), &lookups, &commits)
}

// printMemory prints, for each member, the database size and the resident memory as Linux reports
// it. RssFile is the mapped database, which the kernel can evict.
func (g *memberGroup) printMemory() {
	for index, status := range g.getStatuses() {
		var databaseBytes int64
		for _, shard := range status.Shards {
			databaseBytes += shard.DatabaseBytes
		}
		text, err := os.ReadFile(filepath.Join("/proc", fmt.Sprint(g.processes[index].Process.Pid), "status"))
		require.NoError(g.t, err)
		fmt.Printf("  %s: database %.1f GB", status.Name, float64(databaseBytes)/1e9)
		for _, match := range regexp.MustCompile(`(VmHWM|RssAnon|RssFile):\s+(\d+)`).FindAllSubmatch(text, -1) {
			var kibibytes float64
			_, err := fmt.Sscan(string(match[2]), &kibibytes)
			require.NoError(g.t, err)
			fmt.Printf(", %s %.1f GB", match[1], kibibytes*1024/1e9)
		}
		fmt.Printf(", CPU %.0f s\n", g.readMetric(index, "process_cpu_seconds_total")[0])
	}
}

// latencies collects the outcomes of calls.
type latencies struct {
	mutex       sync.Mutex
	durations   []time.Duration
	failedCount int
}

func (l *latencies) add(due time.Time, err error) {
	duration := time.Since(due)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durations = append(l.durations, duration)
	if err != nil {
		l.failedCount++
	}
}

func (l *latencies) String() string {
	slices.Sort(l.durations)
	getQuantile := func(fraction float64) float64 {
		return l.durations[int(fraction*float64(len(l.durations)-1))].Seconds() * 1000
	}
	return fmt.Sprintf("%d calls, %d failed, p50 %.1f ms, p99 %.1f ms, max %.0f ms", len(l.durations), l.failedCount, getQuantile(0.5), getQuantile(0.99), getQuantile(1))
}
