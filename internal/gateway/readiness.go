package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/gateway/readiness"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const maxConnectTime = 30 * time.Second

// connectNodes makes the gateway ready once it has connected to the storage nodes and knows the cluster's time, and then follows its faults until ctx ends.
func (g *gateway) connectNodes(ctx context.Context) {
	select {
	case <-g.registry.Loaded():
	case <-ctx.Done():
		return
	}
	startedAt := time.Now()
	connectContext, cancel := context.WithTimeout(ctx, maxConnectTime)
	defer cancel()
	g.reader.ConnectNodes(connectContext)
	if !g.clock.WaitUntilSynchronized(ctx) { // Periods and expiries depend on it.
		return
	}
	go g.spoolHangs.Run(ctx)
	g.node.Ready.Store(true)
	close(g.nodesConnected)
	g.node.Logger.Info("gateway is ready", "connect_seconds", time.Since(startedAt).Seconds())
	g.outage.readiness.Run(ctx)
	g.node.Ready.Store(false)
}

// waitForConnections delays playback while the gateway connects. A read that waits for a dial
// suspects the node, requests every other copy and polls the catalog, all of which takes CPU time
// from the handshakes (journal/connection-storm.md).
func (g *gateway) waitForConnections(ctx context.Context) error {
	if g.node.Ready.Load() {
		return nil
	}
	select {
	case <-g.nodesConnected:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *gateway) servePlayback(writer http.ResponseWriter, request *http.Request) error {
	if err := g.waitForConnections(request.Context()); err != nil {
		return err
	}
	if g.outage.hasExcessLoad.Load() {
		writer.Header().Set("Connection", "close")
	}
	return g.playback.Serve(writer, request)
}

func (g *gateway) serveForwarded(writer http.ResponseWriter, request *http.Request) error {
	if err := g.waitForConnections(request.Context()); err != nil {
		return err
	}
	return g.playback.ServeForwarded(writer, request)
}

// newReadinessMonitor also serves the probes of other gateways.
func (g *gateway) newReadinessMonitor(metrics prometheus.Registerer) *readiness.Monitor {
	const probeProcedure control.Procedure[readiness.ProbeRequest, readiness.Condition] = "/vodstore.v1.Gateway/ProbeCondition"
	gauge := promauto.With(metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "unready", Help: "1 while the gateway leaves its traffic to others, by fault: storage, metadata, spool, signing_key, isolated or cpu.",
	}, []string{"fault"})
	setGauge := func(current readiness.Fault) {
		for _, fault := range []readiness.Fault{readiness.FaultStorage, readiness.FaultMetadata, readiness.FaultSpool, readiness.FaultSigningKey, readiness.FaultIsolated, readiness.FaultCPU} {
			if series := gauge.WithLabelValues(string(fault)); fault == current {
				series.Set(1)
			} else {
				series.Set(0)
			}
		}
	}
	setGauge("")
	monitor := &readiness.Monitor{Config: readiness.Config{
		Name:            g.node.Name,
		ListNodes:       func() []cluster.Node { return g.registry.Load().Nodes },
		HasMetadata:     g.versions.Takedowns.IsCatalogReachable,
		IsSpoolHung:     g.spoolHangs.IsHung,
		LacksSigningKey: func() bool { return len(g.secrets.Load().AcceptedKeys) == 0 },
		PingStorage: func(ctx context.Context, id video.NodeID) error {
			_, err := control.Ping.Query(ctx, g.reader.Query, id, &control.Empty{})
			if errors.Is(err, transport.ErrQueryUnsupported) && !g.reader.GetServerState(id).Suspected {
				return nil
			}
			return err
		},
		ProbePeer: func(ctx context.Context, address string, request *readiness.ProbeRequest) (*readiness.Condition, error) {
			return probeProcedure.Call(ctx, g.node.Client, address, request)
		},
		IsHostReachable: isHostReachable,
		GetCPUTime:      getCPUTime,
		OnChange: func(fault readiness.Fault) {
			g.node.Ready.Store(fault == "")
			g.playback.IsUnready.Store(fault != "")
			g.outage.setStarved(fault == readiness.FaultCPU)
			if setGauge(fault); fault == "" {
				g.node.Logger.Info("gateway is ready again")
			} else {
				g.node.Logger.Warn("gateway is unready, so that others take its traffic", "fault", fault)
			}
		},
	}}
	probeProcedure.Handle(g.node.Mux, monitor.ServeProbe)
	return monitor
}

func isHostReachable(ctx context.Context, address string) bool {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = connection.Close() // Nothing was sent.
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
