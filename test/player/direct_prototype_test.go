package player

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// TestMeasureDirectDelivery logs the startup times with a running and a paused replica. Run it with
// PROTOTYPE_DIRECT_KEY set, with and without PROTOTYPE_DIRECT_SCHEME=http.
func TestMeasureDirectDelivery(t *testing.T) {
	if os.Getenv("PROTOTYPE_DIRECT_KEY") == "" {
		t.Skip("PROTOTYPE_DIRECT_KEY is not set")
	}
	t.Setenv("VODSTORE_ALLOW_INJECTION", "true")
	t.Setenv("VODSTORE_EXTRA_COPY_FRACTION", "1")
	e, file := startEnvironment(t), filepath.Join(t.TempDir(), "clip.mp4")
	runFFmpeg := func(arguments string) {
		output, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+arguments)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runFFmpeg("-f lavfi -i testsrc2=s=320x180:r=10:d=120 -c:v libx264 -preset ultrafast -g 10 -b:v 400k " + file)
	source, err := os.ReadFile(file)
	require.NoError(t, err)
	record, err := e.store.Upload(t.Context(), "clip", bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
	require.NoError(t, err)
	for _, name := range e.cluster.ListNames(cluster.RoleStorage) {
		require.NoError(t, e.store.SetInjection(t.Context(), name, api.Injection{Channels: 1, ShiftMS: 8, ExpMeanMS: 2, BytesPerSecond: 2e8}))
	}
	require.NoError(t, e.store.LoadViewCounts(t.Context(), api.ViewCounts{PeriodSeconds: 7 * 24 * 3600, Views: []api.VideoViews{{ID: "clip", Views: 1000}}}))
	require.Eventually(t, func() bool {
		runFFmpeg("-i " + e.cluster.Gateways[0] + record.PlaybackPath + " -c copy -f null -")
		record, err = e.store.GetVideo(t.Context(), "clip")
		return err == nil && len(record.Replicas) > 0
	}, 90*time.Second, time.Second)
	time.Sleep(3 * time.Second)
	p := e.openPage(t)
	for _, usesProxy := range []bool{false, true} {
		for _, name := range []string{"hls.js", "shaka", "ffmpeg"} {
			var seconds []float64
			for _, signal := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP} {
				playlistURL := e.cluster.Gateways[0] + record.PlaybackPath
				if usesProxy {
					playlistURL = e.cluster.StartProxy(t) + record.PlaybackPath
				}
				resume := func() { _ = e.cluster.Signal(record.Replicas[0], syscall.SIGCONT) }
				require.NoError(t, e.cluster.Signal(record.Replicas[0], signal))
				timer, startedAt := time.AfterFunc(20*time.Second, resume), time.Now()
				if name == "ffmpeg" {
					_ = exec.CommandContext(t.Context(), "ffmpeg", "-v", "quiet", "-i", playlistURL, "-t", "1", "-f", "null", "-").Run()
				} else {
					p = e.openPage(t)
					startedAt = time.Now()
					p.load(map[string]player{"hls.js": hlsJS, "shaka": shaka}[name], playlistURL, 0)
					p.WaitUntil("video.currentTime > 0")
					t.Log(testbrowser.Evaluate[string](p.Browser, "errors.textContent.slice(0, 100)"))
				}
				seconds = append(seconds, time.Since(startedAt).Seconds())
				timer.Stop()
				resume()
				time.Sleep(2 * time.Second)
			}
			t.Logf("RESULT %s, nginx %t, %d replicas: %.2f s, paused %.2f s", name, usesProxy, len(record.Replicas), seconds[0], seconds[1])
		}
	}
}
