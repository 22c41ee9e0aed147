package main

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/cluster"
)

const (
	viewerCount, slowViewerCount = 10_000, 1_000
	viewingTime                  = 24 * time.Second
	segmentDuration              = 4 * time.Second
	// A slow viewer receives slowChunkBytes a second.
	slowChunkBytes = 32 << 10
)

// slowReader delays each read by a second.
type slowReader struct{ io.Reader }

func (r slowReader) Read(destination []byte) (int, error) {
	time.Sleep(time.Second)
	return io.ReadFull(r.Reader, destination)
}

// viewSegments requests a random segment every segmentDuration on its own connection, until ctx ends.
func viewSegments(ctx context.Context, objects []object, isSlow bool, responseCount *atomic.Int64) error {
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
		if err != nil {
			return err
		}
		responseCount.Add(1)
	}
}

// measureViewers records the memory of a cluster with default flags: idle, and with one gateway
// under more viewers than its cores can serve.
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
	viewing, cancel := context.WithTimeout(ctx, viewingTime)
	defer cancel()
	var responseCount atomic.Int64
	cpuSeconds, _, err := measureCPU(func() error {
		return runConcurrently(viewerCount, viewerCount, func(index int) error {
			if err := viewSegments(viewing, objects, index < slowViewerCount, &responseCount); viewing.Err() == nil || errors.Is(err, errIncorrect) {
				return err
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	_, peak, err := readMemory(running.listPIDs(cluster.RoleGateway)[0])
	if err != nil {
		return err
	}
	totalBytes := float64(responseCount.Load() * largeBytes)
	h.add("vodstore", "10,000 viewers: CPU s/GB, MB/s", "%.2f %.0f", cpuSeconds*1e9/totalBytes, totalBytes/1e6/viewingTime.Seconds())
	h.add("vodstore", "10,000 viewers: gateway peak MB", "%.0f", peak)
	return h.measureIdleStorage(running, "after load")
}
