package controller

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/cluster"
	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/testcluster"
	"github.com/sovira/vodstore/internal/video"
)

var catalogSize = flag.Int("catalog-size", 300_000, "videos in the catalog of BenchmarkControlPlane; at least 300,000")

const (
	scaleNodeCount    = 1800
	scaleGatewayCount = 70
	scaleActiveCount  = 300_000
)

// fakeGateway reports one viewer for each of its videos, and records when plans arrive.
type fakeGateway struct {
	id         uint64
	videos     []video.Reference
	mutex      sync.Mutex
	pollCount  int
	lastPlanAt time.Time
	longestGap time.Duration
}

func (g *fakeGateway) receive(_ context.Context, poll *control.GatewayPoll) (*control.Empty, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if poll.Plan != nil {
		g.longestGap, g.lastPlanAt = max(g.longestGap, time.Since(g.lastPlanAt)), time.Now()
	}
	return &control.Empty{}, nil
}

func (g *fakeGateway) report(ctx context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
	_, err := g.receive(ctx, poll)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pollCount++
	report := &control.GatewayReport{Demand: control.Demand{Source: g.id, Interval: time.Second}}
	for index, reference := range g.videos {
		demand := control.VideoDemand{Reference: reference, PlaybackRate: 0.25}
		if (index+g.pollCount)%4 == 0 { // a segment lasts 4 s
			demand.Reads = 1
		}
		report.Demand.Videos = append(report.Demand.Videos, demand)
	}
	return report, err
}

func takeLongestPlanGap(gateways []*fakeGateway) (longest time.Duration) {
	for _, gateway := range gateways {
		gateway.mutex.Lock()
		longest, gateway.longestGap = max(longest, gateway.longestGap, time.Since(gateway.lastPlanAt)), 0
		gateway.mutex.Unlock()
	}
	return longest
}

func (c *fakeCluster) loadCatalog(videoCount int) []video.Reference {
	var references []video.Reference
	require.NoError(c.t, c.catalog.LoadRecords(c.t.Context(), func(yield func(*video.Record) bool) {
		for index := range videoCount {
			record := catalogtest.NewRecord(fmt.Sprint("video-", index), 0)
			for fragment := 0; fragment < video.TotalFragments; {
				id := video.NodeID(1 + rand.N(len(c.nodes)))
				if !slices.ContainsFunc(record.Homes[:fragment], func(home video.Copy) bool { return home.Node == id }) {
					record.Homes[fragment].Node = id
					fragment++
				}
			}
			c.writeFiles(record)
			if references = append(references, record.Reference()); !yield(record) {
				return
			}
		}
	}))
	return references
}

// BenchmarkControlPlane runs two controller processes against simulated storage nodes and gateways.
// Run it with -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	c := startFakeCluster(b, scaleNodeCount, 4)
	references := c.loadCatalog(*catalogSize)
	var gateways []*fakeGateway
	for videos := range slices.Chunk(references[:scaleActiveCount], scaleActiveCount/scaleGatewayCount+1) {
		gateway, mux := &fakeGateway{id: rand.Uint64(), videos: videos}, http.NewServeMux()
		control.PollGateway.Handle(mux, gateway.report)
		control.NotifyGateway.Handle(mux, gateway.receive)
		_, _, err := c.catalog.RegisterNode(b.Context(), cluster.Node{Name: fmt.Sprint("gateway-", len(gateways)), Role: cluster.RoleGateway, Address: c.serve(mux)})
		require.NoError(b, err)
		gateways = append(gateways, gateway)
	}
	client, firstPort := control.NewHTTPClient(c.credentials.NewTLSConfig()), testcluster.ReservePorts(b)
	getAddress := func(index int) string { return fmt.Sprint("127.0.0.1:", firstPort+index) }
	startController := func(index int) *exec.Cmd {
		command := exec.Command(testcluster.BuildExecutable(b), "controller", "--name", fmt.Sprint("controller-", index),
			"--credentials", c.credentials.Directory, "--listen", getAddress(index), "--repair-delay", "0s")
		require.NoError(b, command.Start())
		b.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
		return command
	}
	waitForStatus := func(index int, isExpected func(*api.Status) bool) float64 {
		start := time.Now()
		require.EventuallyWithT(b, func(t *assert.CollectT) {
			status, err := control.GetStatus.Call(b.Context(), client, getAddress(index), &control.Empty{})
			require.NoError(t, err)
			require.True(t, isExpected(status), "%+v", status)
		}, 5*time.Minute, 100*time.Millisecond)
		return time.Since(start).Seconds()
	}
	isUp := func(status *api.Status) bool { return status.Storage.UpCount == scaleNodeCount }
	first := startController(0)
	waitForStatus(0, isUp)
	startController(1)
	process, err := procfs.NewProc(first.Process.Pid)
	require.NoError(b, err)
	getCPUSeconds := func() float64 {
		statistics, err := process.Stat()
		require.NoError(b, err)
		return statistics.CPUTime()
	}
	time.Sleep(30 * time.Second) // for the first audit and the active placements

	const measuredSeconds = 30
	takeLongestPlanGap(gateways)
	cpuSeconds := getCPUSeconds()
	time.Sleep(measuredSeconds * time.Second)
	b.ReportMetric((getCPUSeconds()-cpuSeconds)/measuredSeconds, "cores")
	b.ReportMetric(takeLongestPlanGap(gateways).Seconds(), "plan-gap-s")

	var lostCount int64
	c.update(func() { lostCount = int64(len(c.getNode(1).isCorrupt)) })
	cpuSeconds = getCPUSeconds()
	c.setDown(true, 1)
	b.ReportMetric(waitForStatus(0, func(status *api.Status) bool {
		return status.Repairs.Completed >= lostCount*9/10 && status.Durability.DegradedVideos == 0
	}), "repair-s")
	b.ReportMetric(getCPUSeconds()-cpuSeconds, "repair-cpu-s")
	b.ReportMetric(float64(lostCount), "lost-copies")
	c.setDown(false, 1)
	memory, err := process.NewStatus()
	require.NoError(b, err)
	b.ReportMetric(float64(memory.VmHWM)/1e6, "peak-MB")

	takeLongestPlanGap(gateways)
	require.NoError(b, first.Process.Signal(syscall.SIGSTOP))
	waitForStatus(1, isUp)
	time.Sleep(5 * time.Second)
	b.ReportMetric(takeLongestPlanGap(gateways).Seconds(), "failover-plan-gap-s")
}

// BenchmarkSurvey scans a catalog for the copies of one lost node, with and without an audit of all
// nodes by digest. The metadata members and the storage nodes run in this process too.
func BenchmarkSurvey(b *testing.B) {
	c := startFakeCluster(b, scaleNodeCount, 4)
	c.loadCatalog(*catalogSize)
	s := &surveyor{leader: c.newIdleLeader(), audits: map[video.NodeID]*auditState{}}
	view := s.fleet.getView()
	view.get(1).health = healthLost
	for _, isAudit := range []bool{false, true} {
		b.Run(fmt.Sprint("audit=", isAudit), func(b *testing.B) {
			if isAudit {
				s.updateAudits(view, true)
			}
			audit := s.startAudit(b.Context(), view, s.audits, 0)
			for b.Loop() {
				current := s.newSurvey(view, audit, nil)
				require.NoError(b, current.run(b.Context()))
				require.Len(b, c.getNode(1).isCorrupt, current.taskCount)
			}
			b.ReportMetric(float64(b.N**catalogSize)/b.Elapsed().Seconds(), "records/s")
		})
	}
}
