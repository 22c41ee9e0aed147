package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// turnoverRate is the share of the viewers that others replace each second.
	turnoverRate = 0.006
	zipfExponent = 0.6
	windowLength = 16
)

// viewerTraffic is per second.
var viewerTraffic = model.Traffic{Requests: 0.25, Misses: 0.25, Operations: 0.25 * 8 / windowLength}

// gatewayPoll has the fields of control.GatewayPoll that a simulated gateway decodes.
type gatewayPoll struct {
	AcceptsPackedVideos bool
	Plan                *struct {
		ID        uint64 // when the step began, in Unix nanoseconds
		Admission struct{ GatewayCount int }
	}
}

// gateway reports the demand of its viewers.
type gateway struct {
	id         uint64
	videoCount int

	mutex      sync.Mutex
	random     *rand.Rand
	viewers    []model.VideoDemand
	reportedAt time.Time
	// plannedAt is the beginning of the step that made the last plan with budgets.
	plannedAt  time.Time
	maxPlanAge time.Duration
	// failedAt is when the leader was stopped, or zero. recoveredAt is the arrival of the first budgets that were planned after that.
	failedAt, recoveredAt time.Time
}

func drawVideoIndex(uniform float64, videoCount int) int {
	return int(float64(videoCount) * math.Pow(uniform, 1/(1-zipfExponent)))
}

func (g *gateway) drawViewer() model.VideoDemand {
	return model.VideoDemand{Reference: getReference(drawVideoIndex(g.random.Float64(), g.videoCount)), Playing: viewerTraffic}
}

func (g *gateway) receivePlan(poll *gatewayPoll) *control.Empty {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if poll.Plan != nil && poll.Plan.Admission.GatewayCount > 0 {
		g.maxPlanAge, g.plannedAt = max(g.maxPlanAge, time.Since(g.plannedAt)), time.Unix(0, int64(poll.Plan.ID))
		if g.plannedAt.After(g.failedAt) && g.recoveredAt.Before(g.failedAt) {
			g.recoveredAt = time.Now()
		}
	}
	return &control.Empty{}
}

func (g *gateway) takeReport(poll *gatewayPoll) *control.PackedGatewayReport {
	g.receivePlan(poll)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	demand := model.Demand{Source: g.id, Interval: time.Since(g.reportedAt), Videos: slices.Clone(g.viewers), Viewing: &model.Viewing{Starts: map[string]uint32{}}}
	g.reportedAt = time.Now()
	for index := range demand.Videos {
		reported := &demand.Videos[index]
		if g.random.Float64() < turnoverRate*demand.Interval.Seconds() {
			g.viewers[index] = g.drawViewer()
			*reported = g.viewers[index]
			reported.OfferedRate, reported.AdmittedRate = viewerTraffic.Requests, viewerTraffic.Requests
			demand.Viewing.Starts[reported.Reference.ID]++
		}
		if g.random.Float64() < demand.Interval.Seconds()/4 { // A segment lasts 4 s.
			reported.Delivered.Add(viewerTraffic, 4)
		}
	}
	demand.Viewers.AddRead(26, 300)
	report := control.GatewayReport{Demand: demand, Playback: control.PlaybackCounters{Viewers: len(g.viewers)}}
	if poll.AcceptsPackedVideos {
		return control.PackGatewayReport(&report)
	}
	return &control.PackedGatewayReport{GatewayReport: report}
}

// takeMaxPlanAge returns the highest age that a gateway's budgets have reached since the previous call.
func (s *simulation) takeMaxPlanAge() (age time.Duration) {
	for _, g := range s.gateways {
		g.mutex.Lock()
		age, g.maxPlanAge = max(age, g.maxPlanAge, time.Since(g.plannedAt)), 0
		g.mutex.Unlock()
	}
	return age
}

func (s *simulation) recordLeaderFailure() {
	failedAt := time.Now()
	for _, g := range s.gateways {
		g.mutex.Lock()
		g.failedAt = failedAt
		g.mutex.Unlock()
	}
}

// takeFailoverSummary returns the time until the last gateway had new budgets, or "" if no leader has failed since the previous call.
func (s *simulation) takeFailoverSummary() (summary string) {
	var longest time.Duration
	for _, g := range s.gateways {
		g.mutex.Lock()
		failedAt, recoveredAt := g.failedAt, g.recoveredAt
		g.failedAt = time.Time{}
		g.mutex.Unlock()
		if failedAt.IsZero() {
			continue
		} else if recoveredAt.Before(failedAt) {
			return ", never renewed after the failure"
		}
		longest = max(longest, recoveredAt.Sub(failedAt))
		summary = fmt.Sprintf(", renewed %.2f s after the failure", longest.Seconds())
	}
	return summary
}

func (s *simulation) addGateway(ctx context.Context) error {
	index, mux := len(s.gateways), http.NewServeMux()
	g := &gateway{id: uint64(index + 1), videoCount: s.Videos, random: rand.New(rand.NewPCG(uint64(index), 1))}
	for range s.Viewers / s.Gateways {
		g.viewers = append(g.viewers, g.drawViewer())
	}
	handle(mux, control.Procedure[gatewayPoll, control.PackedGatewayReport](control.PollGateway), g.takeReport)
	handle(mux, control.Procedure[gatewayPoll, control.Empty](control.NotifyGateway), g.receivePlan)
	s.gateways = append(s.gateways, g)
	_, _, err := s.catalogs[0].RegisterNode(ctx, cluster.Node{Name: fmt.Sprint("gateway-", index), Role: cluster.RoleGateway, Address: s.network.addNode(mux)})
	return err
}

// readCatalog makes one gateway's reads until ctx ends: the registry, a key of each shard every second, and the record of each start.
func (s *simulation) readCatalog(ctx context.Context, client *catalog.Catalog) {
	wait.Sleep(ctx, rand.N(time.Second))
	go client.NewNodeWatcher(func([]cluster.Node) {}).Run(ctx)
	for _, shard := range client.Shards {
		go wait.Repeat(ctx, time.Second, func() { _, _ = shard.Get(ctx, schema.FenceKey) }) // The lookups count failures.
	}
	startRate := turnoverRate * float64(s.Viewers) / float64(s.Gateways)
	for wait.Sleep(ctx, time.Duration(rand.ExpFloat64()/startRate*float64(time.Second))) {
		go func() {
			startedAt := time.Now()
			_, err := client.GetVideo(ctx, getReference(drawVideoIndex(rand.Float64(), s.Videos)).ID)
			s.lookups.add(time.Since(startedAt), err)
		}()
	}
}

type lookupLog struct {
	mutex        sync.Mutex
	durations    []time.Duration
	failureCount int
}

func (l *lookupLog) add(duration time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.durations = append(l.durations, duration); err != nil {
		l.failureCount++
	}
}

func (l *lookupLog) takeSummary() string {
	l.mutex.Lock()
	durations, failureCount := l.durations, l.failureCount
	l.durations, l.failureCount = nil, 0
	l.mutex.Unlock()
	if slices.Sort(durations); len(durations) == 0 {
		return "no lookups"
	}
	return fmt.Sprintf("%d lookups, %d failed, p99 %d ms", len(durations), failureCount, durations[len(durations)*99/100].Milliseconds())
}
