package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	viewerCount, slowViewerCount = 10_000, 1_000
	viewingTime                  = 16 * time.Second
	// A slow viewer receives slowChunkBytes at a time.
	slowChunkBytes         = 32 << 10
	audienceMetricsAddress = "127.0.0.1:7001"
	sendBufferSetting      = "/proc/sys/net/ipv4/tcp_wmem"
)

// audience describes the viewers of one measurement.
type audience struct {
	name      string
	slowCount int
	// readDelay precedes each read of a slow viewer.
	readDelay time.Duration
	tls       *tls.Config // nil for plain HTTP
	http2     bool
	// startsStreams makes each viewer ask for admission. One that is refused leaves.
	startsStreams bool
}

type slowReader struct {
	io.Reader
	ctx   context.Context
	delay time.Duration
}

func (r slowReader) Read(destination []byte) (int, error) {
	select {
	case <-time.After(r.delay):
		return io.ReadFull(r.Reader, destination)
	case <-r.ctx.Done():
		return 0, r.ctx.Err()
	}
}

// viewSegments requests a random segment at the playback rate on its own connection, until ctx ends.
func (a audience) viewSegments(ctx context.Context, objects []object, isSlow bool, responseCount, errorCount *atomic.Int64) error {
	transport := &http.Transport{TLSClientConfig: a.tls.Clone(), ForceAttemptHTTP2: a.http2}
	if isSlow {
		// Otherwise the kernel or the transport would accept the whole response on the viewer's behalf.
		transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 2 * slowChunkBytes}
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				err = connection.(*net.TCPConn).SetReadBuffer(2 * slowChunkBytes)
			}
			return connection, err
		}
	}
	defer transport.CloseIdleConnections()
	time.Sleep(rand.N(video.SegmentDuration))
	for ticker := time.Tick(video.SegmentDuration); ; <-ticker {
		segment := objects[rand.N(len(objects))]
		response, err := openResponse(ctx, &http.Client{Transport: transport}, http.MethodGet, segment.url, nil)
		if err == nil {
			if isSlow {
				err = segment.expected.compare(slowReader{response, ctx, a.readDelay}, slowChunkBytes)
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
	gatewayPID := running.listPIDs(cluster.RoleGateway)[0]
	if err := h.runViewers(ctx, gatewayPID, audience{name: "10,000 viewers", slowCount: slowViewerCount, readDelay: time.Second}, objects); err != nil {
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
	err = h.runViewers(ctx, gatewayPID, audience{name: "512 KiB send buffers", slowCount: slowViewerCount, readDelay: time.Second}, objects)
	if err == nil && h.AllAudiences {
		err = h.measureOtherAudiences(ctx, running, objects)
	}
	if err := errors.Join(err, os.WriteFile(sendBufferSetting, original, 0)); err != nil {
		return err
	}
	return h.measureIdleStorage(running, "after load")
}

func (h *harness) measureOtherAudiences(ctx context.Context, running *vodstore, objects []object) error {
	loaded, err := credentials.Load(running.CredentialsDirectory)
	if err != nil {
		return err
	}
	if err := syscall.Kill(running.listPIDs(cluster.RoleGateway)[0], syscall.SIGKILL); err != nil { // It owns the streams.
		return err
	}
	for _, viewers := range []audience{
		{name: "none reads", slowCount: viewerCount, readDelay: time.Hour},
		{name: "HTTPS", slowCount: slowViewerCount, readDelay: time.Second, tls: loaded.NewTLSConfig()},
		{name: "HTTP/2", slowCount: slowViewerCount, readDelay: time.Second, tls: loaded.NewTLSConfig(), http2: true},
	} {
		if err := h.runWithNewGateway(ctx, running, viewers, nil, func(origin string, pid int) error {
			moved := slices.Clone(objects)
			for index := range moved {
				moved[index].url = origin + strings.TrimPrefix(moved[index].url, running.Gateways[0])
			}
			return h.runViewers(ctx, pid, viewers, moved)
		}); err != nil {
			return err
		}
	}
	return nil
}

// runWithNewGateway starts a gateway for viewers, with prefix before its command.
func (h *harness) runWithNewGateway(ctx context.Context, running *vodstore, viewers audience, prefix []string, run func(origin string, pid int) error) error {
	const httpAddress = "127.0.0.1:7000"
	directory, origin := running.CredentialsDirectory, "http://"+httpAddress
	arguments := []string{h.Executable, "gateway", "--name=audience", "--credentials", directory, "--spool-dir=spool",
		"--listen=127.0.0.1:7002", "--http-listen", httpAddress, "--metrics-listen", audienceMetricsAddress}
	if viewers.tls != nil {
		origin = "https://" + httpAddress
		arguments = append(arguments, "--tls-certificate", filepath.Join(directory, credentials.CertificateFile), "--tls-key", filepath.Join(directory, credentials.KeyFile))
	}
	gateway, err := h.startProcess(append(prefix, arguments...)...)
	if err != nil {
		return err
	}
	defer stopProcess(gateway, syscall.SIGKILL)
	if err := waitUntilServing(ctx, "http://"+audienceMetricsAddress+"/readyz"); err != nil {
		return err
	}
	return run(origin, gateway.Process.Pid)
}

func (h *harness) runViewers(ctx context.Context, gatewayPID int, viewers audience, objects []object) error {
	viewing, cancel := context.WithTimeout(ctx, viewingTime)
	defer cancel()
	var responseCount, errorCount atomic.Int64
	cpuSeconds, wallSeconds, err := measureCPU(func() error {
		return runConcurrently(viewerCount, viewerCount, func(index int) error {
			return viewers.viewSegments(viewing, objects, index < viewers.slowCount, &responseCount, &errorCount)
		})
	})
	if err != nil {
		return err
	}
	memory, err := readMemory(gatewayPID)
	if err != nil {
		return err
	}
	h.add("vodstore", viewers.name+": gateway peak MB, errors, MB/s, cores", "%.0f %d %.0f %.1f",
		memory.peak, errorCount.Load(), float64(responseCount.Load()*largeBytes)/1e6/viewingTime.Seconds(), cpuSeconds/wallSeconds)
	return nil
}
