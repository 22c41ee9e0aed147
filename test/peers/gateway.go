package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	gatewayRamp      = 3 * video.SegmentDuration
	admissionRamp    = 8 * video.SegmentDuration
	gatewayMeasuring = 2 * video.SegmentDuration
)

// browserSettings has a browser's frame size. Its window keeps the load generator's memory small.
var browserSettings = &http.HTTP2Config{MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerStream: 512 << 10}

// measureGateway plays uncached streams through one gateway on cores of its own, with reads of 300 ms.
func (h *harness) measureGateway(ctx context.Context) error {
	cpus := strings.Split(h.serverCPUs, ",")
	if len(cpus) <= h.GatewayCores {
		return fmt.Errorf("--server-cores is %d, expected more than the gateway's %d", len(cpus), h.GatewayCores)
	}
	h.serverCPUs = strings.Join(cpus[h.GatewayCores:], ",")
	running, err := h.startVodstore(ctx, 16, "VODSTORE_ALLOW_INJECTION=true", "VODSTORE_POLICY=full,no-admission", "VODSTORE_CACHE_BYTES=0")
	if err != nil {
		return err
	}
	defer running.stop()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	// With this many videos, about a tenth of the requests can share a read.
	videoCount := max(1, h.Viewers/25)
	objects, err := running.putSegments(ctx, videoCount*segmentsPerVideo, largeBytes)
	if err != nil {
		return err
	}
	streams := make([][]client.Segment, h.Viewers)
	if err := runConcurrently(h.Viewers, 8, func(index int) error {
		return waitUntilSuccess(ctx, func() (err error) {
			streams[index], err = running.startStream(ctx, fmt.Sprintf("%d-%d", largeBytes, index%videoCount))
			return err
		})
	}); err != nil {
		return err
	}
	for _, name := range running.ListNames(cluster.RoleStorage) {
		if err := running.client.SetInjection(ctx, name, api.Injection{Channels: 1024, ShiftMS: 300}); err != nil {
			return err
		}
	}
	syscall.Sync()
	loaded, err := credentials.Load(running.CredentialsDirectory)
	if err != nil {
		return err
	}
	gatewayCPUs, ownerPID := strings.Join(cpus[:h.GatewayCores], ","), running.listPIDs(cluster.RoleGateway)[0]
	measureAudience := func(key string, viewers audience, viewerCount int, otherPIDs ...int) error {
		if !slices.Contains(h.Audiences, key) {
			return nil
		}
		assignedCPUs := gatewayCPUs
		if viewers.startsStreams {
			assignedCPUs = strings.Join(cpus[:max(1, h.GatewayCores/4)], ",")
		}
		return h.runWithNewGateway(ctx, running, viewers, []string{"VODSTORE_CACHE_BYTES=0", "taskset", "-c", assignedCPUs}, func(origin string, pid int) error {
			return h.playStreams(ctx, viewers, viewerCount, append([]int{pid}, otherPIDs...), func(ctx context.Context, sender *http.Client, viewer int) (played []object, err error) {
				segments := streams[viewer]
				if viewers.startsStreams {
					segments, err = running.startStreamAt(ctx, sender, origin, fmt.Sprintf("%d-%d", largeBytes, viewer%videoCount))
				}
				for position, segment := range segments {
					played = append(played, object{origin + segment.Path, objects[viewer%videoCount*segmentsPerVideo+position].expected})
				}
				return played, err
			})
		})
	}
	// While the gateway that started the streams runs, every request is forwarded to it. The two share the cores.
	if err := runCommand("", "taskset", "--all-tasks", "--cpu-list", "--pid", gatewayCPUs, fmt.Sprint(ownerPID)); err != nil {
		return err
	}
	if err := errors.Join(
		measureAudience("forwarded", audience{name: "HTTP/1.1, half the viewers, forwarded"}, h.Viewers/2, ownerPID),
		// Its starts need the first gateway's API.
		measureAudience("overload", audience{name: "HTTP/2, overload", tls: loaded.NewTLSConfig(), http2: true, startsStreams: true}, h.Viewers/2),
	); err != nil {
		return err
	}
	return errors.Join(
		syscall.Kill(ownerPID, syscall.SIGKILL),
		measureAudience("half", audience{name: "HTTP/1.1, half the viewers"}, h.Viewers/2),
		measureAudience("http", audience{name: "HTTP/1.1"}, h.Viewers),
		measureAudience("https", audience{name: "HTTPS", tls: loaded.NewTLSConfig()}, h.Viewers),
		measureAudience("http2", audience{name: "HTTP/2", tls: loaded.NewTLSConfig(), http2: true}, h.Viewers),
	)
}

// usage is cumulative.
type usage struct{ cpuSeconds, loopbackBytes float64 }

// readUsage returns zeros if /proc fails, which readMemory then reports.
func readUsage(pids []int) (total usage) {
	seconds, _ := readServerCPU()
	for _, pid := range pids {
		total.cpuSeconds += seconds[pid]
	}
	if self, err := procfs.Self(); err == nil {
		devices, _ := self.NetDev()
		total.loopbackBytes = float64(devices["lo"].TxBytes)
	}
	return total
}

// playStreams gives each viewer its own connection. It records the CPU time of all gatewayPIDs, and the memory of the first.
func (h *harness) playStreams(ctx context.Context, viewers audience, viewerCount int, gatewayPIDs []int,
	listSegments func(ctx context.Context, sender *http.Client, viewer int) ([]object, error),
) error {
	ramp := gatewayRamp
	if viewers.startsStreams {
		ramp = admissionRamp
	}
	gatewayWarmup := ramp + video.SegmentDuration
	ctx, cancel := context.WithTimeout(ctx, gatewayWarmup+gatewayMeasuring)
	defer cancel()
	var mutex sync.Mutex
	var latencies []time.Duration
	errorCount, refusalCount := 0, 0
	usages, measuredFrom := make(chan usage, 2), time.Now().Add(gatewayWarmup)
	for _, delay := range []time.Duration{gatewayWarmup, gatewayWarmup + gatewayMeasuring} {
		time.AfterFunc(delay, func() { usages <- readUsage(gatewayPIDs) })
	}
	err := runConcurrently(viewerCount, viewerCount, func(viewer int) error {
		transport := &http.Transport{TLSClientConfig: viewers.tls.Clone(), ForceAttemptHTTP2: viewers.http2, HTTP2: browserSettings}
		defer transport.CloseIdleConnections()
		time.Sleep(rand.N(ramp))
		segments, err := listSegments(ctx, &http.Client{Transport: transport}, viewer)
		if err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			if strings.Contains(err.Error(), "no capacity") {
				refusalCount++
			} else {
				errorCount++
			}
			return nil
		}
		for position, ticks := rand.N(segmentsPerVideo), time.Tick(video.SegmentDuration); ; position++ {
			segment, startedAt := segments[position%segmentsPerVideo], time.Now()
			response, err := openResponse(ctx, &http.Client{Transport: transport}, http.MethodGet, segment.url, nil)
			if err == nil {
				err = segment.expected.compare(response, 64<<10)
				response.Close()
			}
			if ctx.Err() != nil {
				return nil
			} else if errors.Is(err, errIncorrect) {
				return err
			}
			if mutex.Lock(); err != nil {
				errorCount++
			} else if time.Now().After(measuredFrom) {
				latencies = append(latencies, time.Since(startedAt))
			}
			mutex.Unlock()
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	})
	if err != nil || len(latencies) == 0 {
		return fmt.Errorf("%s: %d responses: %w", viewers.name, len(latencies), err)
	}
	memory, err := readMemory(gatewayPIDs[0])
	slices.Sort(latencies)
	before, after := <-usages, <-usages
	deliveredBytes := float64(len(latencies)) * largeBytes
	h.add("vodstore", viewers.name+": refusals, transfers of each byte", "%d %.2f", refusalCount, (after.loopbackBytes-before.loopbackBytes)/deliveredBytes)
	h.add("vodstore", viewers.name+": MB/s, median and p99 ms, errors, gateway cores, peak MB", "%.0f %d %d %d %.2f %.0f",
		deliveredBytes/1e6/gatewayMeasuring.Seconds(), latencies[len(latencies)/2].Milliseconds(),
		latencies[len(latencies)*99/100].Milliseconds(), errorCount, (after.cpuSeconds-before.cpuSeconds)/gatewayMeasuring.Seconds(), memory.peak)
	return err
}
