package site_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	measuresSpeed   = flag.Bool("speed", false, "run the measurements, which need 8 idle cores")
	smallVideoCount = flag.Int("small-videos", 5000, "the library of TestSpeedOfSmallVideos")
	linkBytes       = flag.Float64("link-bytes", 125e6, "the link's bytes a second in TestSpeedOfLargeVideos")
)

func startMeasuredSites(t *testing.T) (primary, standby *site) {
	if !*measuresSpeed {
		t.Skip("needs -speed")
	}
	return startSites(t, localcluster.Config{StorageNodes: 16})
}

// uploadMany returns the time that it has taken.
func (s *site) uploadMany(prefix string, count, parallel int, content []byte) time.Duration {
	var uploads errgroup.Group
	uploads.SetLimit(parallel)
	startedAt := time.Now()
	for index := range count {
		uploads.Go(func() error {
			_, err := s.client.Upload(s.t.Context(), fmt.Sprint(prefix, index), bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: 2 << 20})
			return err
		})
	}
	require.NoError(s.t, uploads.Wait())
	return time.Since(startedAt)
}

func (s *site) measureFirstCopy(target *site) (_ time.Duration, maxResidentMiB int64) {
	command, startedAt := s.newCommand(target.listMirrorArguments()...), time.Now()
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "%s", output[max(0, len(output)-2000):])
	s.t.Logf("%d attempts have failed", bytes.Count(output, []byte("failed\t")))
	return time.Since(startedAt), command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10
}

func (s *site) getCPUSeconds() (seconds float64) {
	for _, process := range s.Processes {
		seconds += must(must(procfs.NewProc(process.PID)).Stat()).CPUTime()
	}
	return seconds
}

func TestSpeedOfSmallVideos(t *testing.T) {
	primary, standby := startMeasuredSites(t)
	uploadTime := primary.uploadMany("video-", *smallVideoCount, 128, generateBytes(16<<10))
	primarySeconds, standbySeconds := primary.getCPUSeconds(), standby.getCPUSeconds()
	copyTime, residentMiB := primary.measureFirstCopy(standby)
	t.Logf("CPU time for each copy: %.1f ms on the primary, %.1f ms on the standby",
		1000*(primary.getCPUSeconds()-primarySeconds)/float64(*smallVideoCount), 1000*(standby.getCPUSeconds()-standbySeconds)/float64(*smallVideoCount))
	t.Logf("%d videos: uploaded at %.0f/s, copied at %.0f/s in %d MiB", *smallVideoCount, float64(*smallVideoCount)/uploadTime.Seconds(), float64(*smallVideoCount)/copyTime.Seconds(), residentMiB)
}

func TestSpeedOfLargeVideos(t *testing.T) {
	primary, standby := startMeasuredSites(t)
	const videoCount, videoBytes = 16, 96 << 20
	uploadTime := primary.uploadMany("video-", videoCount, 8, generateBytes(videoBytes))
	standby.link.limiter.SetLimit(rate.Limit(*linkBytes))
	copyTime, residentMiB := primary.measureFirstCopy(standby)
	t.Logf("uploaded at %.0f MB/s, copied at %.0f MB/s over a link of %.0f MB/s, in %d MiB",
		videoCount*videoBytes/1e6/uploadTime.Seconds(), videoCount*videoBytes/1e6/copyTime.Seconds(), *linkBytes/1e6, residentMiB)
}

// Each site serves 50 segments of 256 KiB a second, and a large video is uploaded every 5 s.
func TestSpeedOfUploadsAndTakedowns(t *testing.T) {
	primary, standby := startMeasuredSites(t)
	standby.link.limiter.SetLimit(rate.Limit(*linkBytes))
	played := primary.upload("played", generateBytes(32<<20), client.UploadOptions{SegmentBytes: 256 << 10})
	primary.requireCommand(standby.listMirrorArguments()...)
	primary.startMirror(standby)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var clients sync.WaitGroup
	for index := range 20 {
		viewed := []*site{primary, standby}[index%2]
		paths := viewed.startStream(played.PlaybackPath)
		clients.Go(func() {
			wait.Repeat(ctx, 200*time.Millisecond, func() { viewed.getPath(paths[rand.IntN(len(paths))]) })
		})
	}
	large := generateBytes(96 << 20)
	clients.Go(func() {
		wait.Repeat(ctx, 5*time.Second, func() { primary.uploadMany(fmt.Sprint("large-", rand.Int()), 1, 1, large) })
	})
	var mutex sync.Mutex
	lags := map[string][]time.Duration{}
	measureLag := func(name string, isApplied func() bool) {
		startedAt := time.Now()
		for !isApplied() && time.Since(startedAt) < time.Minute {
			time.Sleep(25 * time.Millisecond)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lags[name] = append(lags[name], time.Since(startedAt))
	}
	for index := range 16 {
		clients.Go(func() {
			for id := fmt.Sprint("small-", index); ctx.Err() == nil; {
				record := primary.upload(id, generateBytes(100<<10), client.UploadOptions{SegmentBytes: 1 << 20})
				segment := primary.startStream(record.PlaybackPath)
				measureLag("upload", func() bool { return standby.getStatus(segment[len(segment)-1]) == http.StatusOK })
				require.NoError(t, primary.client.DeleteVideo(t.Context(), id))
				measureLag("takedown", func() bool { return standby.getStatus(segment[len(segment)-1]) == http.StatusNotFound })
			}
		})
	}
	clients.Wait()
	for name, durations := range lags {
		slices.Sort(durations)
		t.Logf("%s: %d samples, median %s, p99 %s, maximum %s", name, len(durations), durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1])
	}
}
