package planner

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
)

const sampledServerCount, sampledGatewayCount, sampledViewerCount = 100, 50, 20_000

func newSampledReference(index int) video.Reference {
	reference := video.Reference{ID: fmt.Sprint("video-", index)}
	binary.LittleEndian.PutUint64(reference.Version[:], uint64(index))
	return reference
}

// sampledFixture is an audience with a long tail, at about half of the fleet's capacity.
type sampledFixture struct {
	*Planner
	input Input
}

func newSampledFixture(t *testing.T, maxVideoCount int) *sampledFixture {
	full, err := policy.Parse("full")
	require.NoError(t, err)
	f, random := &sampledFixture{New(DefaultConfig, full), Input{Now: time.Unix(1e9, 0), IsShadow: true}}, rand.New(rand.NewPCG(1, 2))
	f.videos.sample.maxVideoCount = maxVideoCount
	for index := range sampledServerCount {
		status := ServerStatus{Service: model.Service{Channels: 8, Shift: 0.005, ExpMean: 0.005}, Utilization: 0.5, FreeBytes: 1 << 40}
		f.input.Servers = append(f.input.Servers, Server{Node: cluster.Node{ID: video.NodeID(index + 1), Role: cluster.RoleStorage}, Up: true, Status: status})
	}
	for source := range uint64(sampledGatewayCount) {
		report := model.Demand{Source: source, Interval: time.Second, CacheBytes: 1 << 30}
		for range sampledViewerCount / sampledGatewayCount {
			reference := newSampledReference(int(1e6 * math.Pow(random.Float64(), 3)))
			report.Videos = append(report.Videos, model.VideoDemand{Reference: reference, Playing: model.CountUncached(viewerRate), Delivered: model.CountUncached(viewerRate)})
		}
		f.input.Demand = append(f.input.Demand, report)
	}
	for range 5 {
		f.runStep()
	}
	return f
}

func (f *sampledFixture) runStep() *model.Plan {
	f.input.Now = f.input.Now.Add(time.Second)
	output := f.Step(f.input)
	for _, reference := range output.Missing {
		placement := &video.Placement{Record: video.Record{ID: reference.ID, Version: reference.Version, Duration: 10 * time.Minute, SegmentCount: 150, ObjectCount: 150, FragmentBytes: 1 << 20}}
		for fragment, index := range rand.New(rand.NewPCG(hashVersion(reference.Version), 1)).Perm(sampledServerCount)[:video.TotalFragments] {
			placement.Homes[fragment] = video.Copy{Node: video.NodeID(index + 1), Fragment: uint8(fragment)}
		}
		f.SetPlacement(placement)
	}
	return output.Plan
}

func TestSampleOfTheVideosGivesTheBudgetsOfAll(t *testing.T) {
	all, sampled := newSampledFixture(t, 0), newSampledFixture(t, sampledViewerCount/4)
	require.Less(t, sampled.GetStatistics().ActiveVideos, all.GetStatistics().ActiveVideos/3)
	require.InEpsilon(t, all.totals.presentLoad, sampled.totals.presentLoad, 0.03)
	require.InEpsilon(t, all.totals.steadyStateLoad, sampled.totals.steadyStateLoad, 0.03)
	require.InEpsilon(t, all.videos.readRate, sampled.videos.readRate, 1e-9)
	require.InEpsilon(t, all.GetStatistics().AdmissionUsage, sampled.GetStatistics().AdmissionUsage, 0.04)
	require.Equal(t, sampledGatewayCount, sampled.plan.Admission.GatewayCount)
	require.NotEmpty(t, all.plan.Admission.HotVideos)
	require.Len(t, sampled.plan.Admission.HotVideos, len(all.plan.Admission.HotVideos))
}

func TestCrowdOutsideTheSampleGetsABudgetInItsFirstStep(t *testing.T) {
	f, crowd := newSampledFixture(t, sampledViewerCount/4), newSampledReference(2e6)
	for index := int(2e6); f.videos.sample.includes(crowd.Version); index++ {
		crowd = newSampledReference(index)
	}
	for index := range f.input.Demand { // No gateway sees more than one start.
		f.input.Demand[index].Videos = append(f.input.Demand[index].Videos, model.VideoDemand{Reference: crowd, OfferedRate: viewerRate})
	}
	require.True(t, slices.ContainsFunc(f.runStep().Admission.HotVideos, func(hot model.HotVideo) bool { return hot.Version == crowd.Version }))
}

func TestSampleGrowsBackWithoutAStepThatLacksBudgets(t *testing.T) {
	f := newSampledFixture(t, sampledViewerCount*9/10)
	usage := f.GetStatistics().AdmissionUsage
	for f.videos.sample.maxVideoCount = sampledViewerCount; f.videos.sample.omittedShare > 0; {
		require.Equal(t, sampledGatewayCount, f.runStep().Admission.GatewayCount)
		require.InEpsilon(t, usage, f.GetStatistics().AdmissionUsage, 0.04)
	}
}
