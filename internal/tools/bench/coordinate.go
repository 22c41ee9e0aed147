package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/viewer"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const (
	maxBackgroundUploads = 64
	lateUploadAge        = time.Minute
)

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
			homeRate += t.findServer(name).segmentRate
		}
		t.observed.PremiereMultiples[premiere.Name] = premiere.Share * s.Load * s.ComputeRoofline() / homeRate
	}
	ctx, cancel := context.WithDeadline(ctx, t.clock.Origin.Add(s.Duration+viewer.Grace))
	defer cancel()
	if !t.clock.SleepUntil(ctx, -s.Warmup) {
		return
	}
	t.recordProblem("inject service times", t.injectServiceTimes(ctx, 1))
	addedNames, err := t.planAddedNodes()
	t.recordProblem("plan the added nodes", err)

	var group sync.WaitGroup
	group.Go(func() { t.announcePremieres(ctx) })
	group.Go(func() { t.uploadInBackground(ctx) })
	for range s.Downloads {
		group.Go(func() { t.downloadInBackground(ctx, records) })
	}
	group.Go(func() { t.sampleCluster(ctx) })
	group.Go(func() { t.measureGatewayCounters(ctx) })
	group.Go(func() { t.sampleProcesses(ctx) })
	for index, fault := range s.Faults {
		group.Go(func() { t.recordProblem("fault "+fault.Name, t.applyFault(ctx, fault, addedNames[index], records)) })
	}
	for _, window := range s.ListWindows() {
		group.Go(func() { t.recordProblem(window.Name, t.checkTotals(ctx, window)) })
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

// downloadInBackground downloads random videos until ctx ends. Incorrect bytes fail the trial.
func (t *trial) downloadInBackground(ctx context.Context, records map[string]api.Video) {
	for ctx.Err() == nil {
		record, start := records[t.workload.Videos[rand.N(len(t.workload.Videos))].ID], time.Now()
		switch err := t.client.Download(ctx, &record, io.Discard, client.DownloadOptions{}); {
		case err == nil:
			t.observe(func(observed *report.Cluster) { observed.Downloads.Add(time.Since(start)) })
		case errors.Is(err, client.ErrChecksumMismatch):
			t.recordProblem("download", err)
			return
		case t.clock.SleepUntil(ctx, t.clock.Now()+time.Second):
			t.observe(func(observed *report.Cluster) { observed.Downloads.Add(report.Never) })
		}
	}
}

// uploadInBackground skips an upload while maxBackgroundUploads are in progress. Skipped and failed
// uploads are recorded as never completed, as are those that the end of the run interrupts after lateUploadAge.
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
				} else if ctx.Err() != nil && time.Since(start) < lateUploadAge {
					return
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
