package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/cluster"
)

const (
	viewerCount, slowViewerCount = 10_000, 1_000
	viewingTime                  = 16 * time.Second
	segmentDuration              = 4 * time.Second
	// A slow viewer receives slowChunkBytes a second.
	slowChunkBytes    = 32 << 10
	sendBufferSetting = "/proc/sys/net/ipv4/tcp_wmem"
)

// slowReader delays each read by a second.
type slowReader struct{ io.Reader }

func (r slowReader) Read(destination []byte) (int, error) {
	time.Sleep(time.Second)
	return io.ReadFull(r.Reader, destination)
}

// viewSegments requests a random segment every segmentDuration on its own connection, until ctx ends.
func viewSegments(ctx context.Context, objects []object, isSlow bool, responseCount, errorCount *atomic.Int64) error {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && isSlow {
			// Otherwise the kernel would accept the whole response on the viewer's behalf.
			err = connection.(*net.TCPConn).SetReadBuffer(2 * slowChunkBytes)
		}
		return connection, err
	}}
	defer transport.CloseIdleConnections()
	time.Sleep(rand.N(segmentDuration))
	for ticker := time.Tick(segmentDuration); ; <-ticker {
		segment := objects[rand.N(len(objects))]
		response, err := openResponse(ctx, &http.Client{Transport: transport}, http.MethodGet, segment.url, nil)
		if err == nil {
			if isSlow {
				err = segment.expected.compare(slowReader{response}, slowChunkBytes)
			} else {
				err = segment.expected.compare(response, 256<<10)
			}
			response.Close()
		}
		switch {
		case errors.Is(err, errIncorrect):
			return err
		case ctx.Err() != nil:
			return nil
		case err != nil:
			errorCount.Add(1)
		default:
			responseCount.Add(1)
		}
	}
}

// measureViewers records the memory of a cluster with default flags: idle, and with one gateway
// under 10,000 viewers.
func (h *harness) measureViewers(ctx context.Context) error {
	running, err := h.startVodstore(ctx, 16)
	if err != nil {
		return err
	}
	defer running.stop()
	if err := h.measureIdleStorage(running, "at start"); err != nil {
		return err
	}
	objects, err := running.putSegments(ctx, largeCount, largeBytes)
	if err != nil {
		return err
	}
	if err := h.runViewers(ctx, running, "10,000 viewers", objects); err != nil {
		return err
	}
	// On loopback a send buffer grows to hold a whole segment, which hides slow viewers from the
	// gateway. The setting belongs to this run's network namespace.
	original, err := os.ReadFile(sendBufferSetting)
	if err != nil {
		return err
	}
	if err := os.WriteFile(sendBufferSetting, []byte("4096 16384 524288"), 0); err != nil {
		return err
	}
	err = h.runViewers(ctx, running, "512 KiB send buffers", objects)
	if err := errors.Join(err, os.WriteFile(sendBufferSetting, original, 0)); err != nil {
		return err
	}
	return h.measureIdleStorage(running, "after load")
}

func (h *harness) runViewers(ctx context.Context, running *vodstore, condition string, objects []object) error {
	viewing, cancel := context.WithTimeout(ctx, viewingTime)
	defer cancel()
	var responseCount, errorCount atomic.Int64
	cpuSeconds, _, err := measureCPU(func() error {
		return runConcurrently(viewerCount, viewerCount, func(index int) error {
			return viewSegments(viewing, objects, index < slowViewerCount, &responseCount, &errorCount)
		})
	})
	if err != nil {
		return err
	}
	memory, err := readMemory(running.listPIDs(cluster.RoleGateway)[0])
	if err != nil {
		return err
	}
	totalBytes := float64(responseCount.Load() * largeBytes)
	h.add("vodstore", condition+": CPU s/GB, MB/s", "%.2f %.0f", cpuSeconds*1e9/totalBytes, totalBytes/1e6/viewingTime.Seconds())
	h.add("vodstore", condition+": gateway peak MB, errors", "%.0f %d", memory.peak, errorCount.Load())
	return nil
}
