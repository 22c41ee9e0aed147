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
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// The size of BenchmarkControlPlane.
var (
	scaleNodeCount    = flag.Int("nodes", 1800, "simulated storage nodes")
	scaleGatewayCount = flag.Int("gateways", 70, "simulated gateways")
	scaleActiveCount  = flag.Int("active-videos", 300_000, "videos that have a viewer")
	failoverSignal    = flag.Int("failover-signal", int(syscall.SIGSTOP), "signal that ends the leader")
	catalogSize       = flag.Int("catalog-size", 0, "videos in the catalog; at least -active-videos")
)

// fakeGateway reports one viewer for each of its videos, and its hotVideos. It records when plans with admission budgets arrive.
type fakeGateway struct {
	id         uint64
	videos     []video.Reference
	mutex      sync.Mutex
	pollCount  int
	hotVideos  []model.VideoDemand
	lastPlanAt time.Time
	longestGap time.Duration
}

func (g *fakeGateway) receive(_ context.Context, poll *control.GatewayPoll) (*control.Empty, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if poll.Plan != nil && poll.Plan.Admission.GatewayCount > 0 {
		g.longestGap, g.lastPlanAt = max(g.longestGap, time.Since(g.lastPlanAt)), time.Now()
	}
	return &control.Empty{}, nil
}

func (g *fakeGateway) report(ctx context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
	_, err := g.receive(ctx, poll)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pollCount++
	report := &control.GatewayReport{Demand: model.Demand{Source: g.id, Interval: time.Second}}
	for index, reference := range g.videos {
		demand := model.VideoDemand{Reference: reference, Playing: model.CountUncached(0.25)}
		if (index+g.pollCount)%4 == 0 { // a segment lasts 4 s
			demand.Delivered = model.CountUncached(1)
		}
		report.Demand.Videos = append(report.Demand.Videos, demand)
	}
	report.Demand.Videos = append(report.Demand.Videos, g.hotVideos...)
	report.Demand.Viewers.AddRead(26, 300)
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
	require.NoError(c.t, backup.LoadRecords(c.t.Context(), c.catalog, func(yield func(*video.Record) bool) {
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

// controlPlane is two controller processes with simulated storage nodes and gateways.
type controlPlane struct {
	*fakeCluster
	b               *testing.B
	references      []video.Reference
	gateways        []*fakeGateway
	client          *http.Client
	firstPort       int
	leader, standby procfs.Proc
}

// startControlPlane returns when controller 0 leads, has audited all nodes and knows the active placements.
func startControlPlane(b *testing.B) *controlPlane {
	c := &controlPlane{fakeCluster: startFakeCluster(b, *scaleNodeCount, 4), b: b, firstPort: testcluster.ReservePorts(b)}
	c.references, c.client = c.loadCatalog(max(*catalogSize, *scaleActiveCount)), control.NewHTTPClient(c.credentials.NewTLSConfig())
	for videos := range slices.Chunk(c.references[:*scaleActiveCount], *scaleActiveCount/(*scaleGatewayCount)+1) {
		gateway, mux := &fakeGateway{id: rand.Uint64(), videos: videos}, http.NewServeMux()
		control.PollGateway.Handle(mux, gateway.report)
		control.NotifyGateway.Handle(mux, gateway.receive)
		c.addPeer(fmt.Sprint("gateway-", len(c.gateways)), cluster.RoleGateway, mux)
		c.gateways = append(c.gateways, gateway)
	}
	c.leader = c.startController(0)
	c.waitForStatus(0, areAllNodesUp)
	c.standby = c.startController(1)
	time.Sleep(30 * time.Second)
	return c
}

func areAllNodesUp(status *api.Status) bool { return status.Storage.UpCount == *scaleNodeCount }

func (c *controlPlane) getAddress(index int) string {
	return fmt.Sprint("127.0.0.1:", c.firstPort+index)
}

func (c *controlPlane) startController(index int) procfs.Proc {
	command := exec.Command(testcluster.BuildExecutable(c.b), "controller", "--name", fmt.Sprint("controller-", index),
		"--credentials", c.credentials.Directory, "--listen", c.getAddress(index), "--repair-delay", "0s")
	require.NoError(c.b, command.Start())
	c.b.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	process, err := procfs.NewProc(command.Process.Pid)
	require.NoError(c.b, err)
	return process
}

func (c *controlPlane) waitForStatus(index int, isExpected func(*api.Status) bool) (status *api.Status) {
	require.EventuallyWithT(c.b, func(t *assert.CollectT) {
		var err error
		status, err = control.GetStatus.Call(c.b.Context(), c.client, c.getAddress(index), &control.Empty{})
		require.NoError(t, err)
		require.True(t, isExpected(status), "%+v", status)
	}, 5*time.Minute, 100*time.Millisecond)
	return status
}

func (c *controlPlane) getCPUSeconds() float64 {
	statistics, err := c.leader.Stat()
	require.NoError(c.b, err)
	return statistics.CPUTime()
}

// measureLeader reports the leader's CPU time and the longest time between plans over the next 30 s.
func (c *controlPlane) measureLeader() {
	const measuredSeconds = 30
	takeLongestPlanGap(c.gateways)
	cpuSeconds := c.getCPUSeconds()
	time.Sleep(measuredSeconds * time.Second)
	c.b.ReportMetric((c.getCPUSeconds()-cpuSeconds)/measuredSeconds, "cores")
	c.b.ReportMetric(takeLongestPlanGap(c.gateways).Seconds(), "plan-gap-s")
}

func (c *controlPlane) reportPeakMemory() {
	memory, err := c.leader.NewStatus()
	require.NoError(c.b, err)
	c.b.ReportMetric(float64(memory.VmHWM)/1e6, "peak-MB")
}

// BenchmarkControlPlane measures a steady state, the loss of one node and a failover. Run it with -benchtime 1x.
func BenchmarkControlPlane(b *testing.B) {
	c := startControlPlane(b)
	c.measureLeader()

	var lostCount int64
	c.update(func() { lostCount = int64(len(c.getNode(1).isCorrupt)) })
	start, cpuSeconds := time.Now(), c.getCPUSeconds()
	c.setDown(true, 1)
	c.waitForStatus(0, func(status *api.Status) bool {
		return status.Repairs.Completed >= lostCount*9/10 && status.Durability.DegradedVideos == 0
	})
	b.ReportMetric(time.Since(start).Seconds(), "repair-s")
	b.ReportMetric(c.getCPUSeconds()-cpuSeconds, "repair-cpu-s")
	b.ReportMetric(float64(lostCount), "lost-copies")
	c.setDown(false, 1)
	c.reportPeakMemory()
	standby, err := c.standby.Stat()
	require.NoError(b, err)
	b.ReportMetric(standby.CPUTime(), "standby-cpu-s")

	takeLongestPlanGap(c.gateways)
	require.NoError(b, syscall.Kill(c.leader.PID, syscall.Signal(*failoverSignal)))
	c.waitForStatus(1, areAllNodesUp)
	time.Sleep(45 * time.Second)
	b.ReportMetric(takeLongestPlanGap(c.gateways).Seconds(), "failover-plan-gap-s")
}

// BenchmarkControlPlaneInOutage measures the 30 s after 18 nodes fail, while 30 of their videos
// are hot. Every pull takes 5 s. Run it with -benchtime 1x.
func BenchmarkControlPlaneInOutage(b *testing.B) {
	const downCount, hotCount, pullDuration = 18, 30, 5 * time.Second
	c := startControlPlane(b)
	var hotVideos []model.VideoDemand
	for index := 0; len(hotVideos) < hotCount; index++ {
		placement, err := c.catalog.GetVersion(b.Context(), c.references[index])
		require.NoError(b, err)
		if slices.ContainsFunc(placement.Homes[:], func(home video.Copy) bool { return home.Node <= downCount }) {
			hotVideos = append(hotVideos, model.VideoDemand{Reference: placement.Reference(), Delivered: model.CountUncached(900), Playing: model.CountUncached(900)})
		}
	}
	delayPull := func(step string, _ *fakeNode) error {
		if step == "before pull" {
			time.Sleep(pullDuration)
		}
		return nil
	}
	c.onStep.Store(&delayPull)
	for id := video.NodeID(1); id <= downCount; id++ {
		c.setDown(true, id)
	}
	c.gateways[0].mutex.Lock()
	c.gateways[0].hotVideos = hotVideos
	c.gateways[0].mutex.Unlock()
	c.measureLeader()
	c.reportPeakMemory()
	status := c.waitForStatus(0, func(*api.Status) bool { return true })
	require.Positive(b, status.Repairs.Pending, "pending repairs")
	b.ReportMetric(float64(status.Repairs.Completed), "repairs")
}
