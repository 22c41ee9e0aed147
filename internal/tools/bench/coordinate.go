package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/viewer"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const maxBackgroundUploads = 64

// coordinate does everything in a run but the viewing.
func (t *trial) coordinate(ctx context.Context, records map[string]api.Video) {
	s := t.scenario
	for _, record := range records {
		t.observed.UploadedBytes += record.Size
	}
	t.observed.PremiereMultiples = map[string]float64{}
	for index, premiere := range s.Premieres {
		homeRate := 0.0
		for _, name := range listHomeServers(records[t.workload.PremiereVideos[index].ID]) {
			homeRate += t.findServer(name).computeRate()
		}
		t.observed.PremiereMultiples[premiere.Name] = premiere.Share * s.Load * s.ComputeRoofline() * video.DataFragments / homeRate
	}
	ctx, cancel := context.WithDeadline(ctx, t.clock.Origin.Add(s.Duration+viewer.Grace))
	defer cancel()
	if !t.clock.SleepUntil(ctx, -s.Warmup) {
		return
	}
	t.recordProblem("inject service times", t.injectServiceTimes(ctx, 1))

	var group sync.WaitGroup
	group.Go(func() { t.announcePremieres(ctx) })
	group.Go(func() { t.uploadInBackground(ctx) })
	group.Go(func() { t.sampleCluster(ctx) })
	group.Go(func() { t.measureGatewayCounters(ctx) })
	group.Go(func() { t.sampleProcesses(ctx) })
	for _, fault := range s.Faults {
		group.Go(func() { t.recordProblem("fault "+fault.Name, t.applyFault(ctx, fault, records)) })
	}
	group.Wait()
	t.checkExits()
}

// announcePremieres waits for a plan with the real channel counts, so that extra copies are sized
// for the real fleet and compete with playback.
func (t *trial) announcePremieres(ctx context.Context) {
	if !t.clock.SleepUntil(ctx, t.clock.Now()+planDelay) {
		return
	}
	for index, premiere := range t.scenario.Premieres {
		if premiere.Announced {
			t.recordProblem("announce "+premiere.Name, t.client.AnnouncePremiere(ctx, t.workload.PremiereVideos[index].ID, api.Premiere{
				StartsAt: t.clock.Origin.Add(premiere.At), RampSeconds: premiere.Ramp.Seconds(),
				ExpectedViewers: int(math.Ceil(t.scenario.CountViewers(premiere.Share))),
			}))
		}
	}
}

// uploadInBackground skips an upload while maxBackgroundUploads are in progress. Skipped, failed
// and unfinished uploads are recorded as never completed.
func (t *trial) uploadInBackground(ctx context.Context) {
	uploads := t.scenario.Uploads
	if uploads == (scenario.Uploads{}) {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	running := make(chan struct{}, maxBackgroundUploads)
	for index := 0; t.clock.SleepUntil(ctx, time.Duration(index)*uploads.Interval-t.scenario.Warmup); index++ {
		upload := workload.NewVideo(t.scenario, fmt.Sprintf("upload-%d", index), uploads.Length)
		group.Go(func() {
			latency, uploadedBytes := report.Never, int64(0)
			select {
			case running <- struct{}{}:
				if start := time.Now(); uploadVideo(ctx, t.client, upload) == nil {
					latency, uploadedBytes = time.Since(start), upload.Size()
				}
				<-running
			default:
			}
			t.observe(func(observed *report.Cluster) {
				observed.Uploads.Add(latency)
				observed.UploadedBytes += uploadedBytes
			})
		})
	}
}
