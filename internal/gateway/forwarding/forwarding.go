// Package forwarding takes each request of a stream to the gateway that owns the stream, so that
// only one gateway holds its manifest, deadline and windows (journal/stream-owners.md). The sender
// of the request reads a segment's bytes itself, as the owner orders. Other bodies are relayed.
//
// Ownership only saves work. Any gateway can answer any request, and does so whenever the owner
// fails, declines or is late. A forwarded request is never forwarded again.
package forwarding

import (
	"math"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
)

// Condition tells how well a gateway can serve a stream that it does not own. An owner declines a
// request if its condition is worse than the sender's.
type Condition uint8

// The conditions, from best to worst. Gateways of different releases exchange these values.
const (
	Healthy Condition = iota
	// Congested means that reads or responses wait for the gateway's own memory or network.
	Congested
	// MetadataUnreachable means that the gateway cannot open a version, and might not know of a delete.
	MetadataUnreachable
)

// Config holds the dependencies of a Forwarder.
type Config struct {
	Name    string // of this gateway
	Client  *http.Client
	Cache   *segmentcache.Cache // bounds the memory of the responses being received
	Sender  *response.Sender
	Metrics prometheus.Registerer
	// SetExcessLoad is told during MonitorLoad whether the balancer should send requests to other gateways.
	SetExcessLoad func(bool)
}

// Forwarder is safe for concurrent use.
type Forwarder struct {
	Config
	id        gatewayID
	transport *http.Transport
	peers     atomic.Pointer[map[gatewayID]*peer] // the other gateways; the map is immutable
	// runs holds the streams whose latest requests all came from one other gateway, and adopted those
	// that their owners have handed over to this one.
	runs    *otter.Cache[uint64, run]
	adopted *otter.Cache[uint64, struct{}]

	load   loadMonitor
	excess excessDetector

	// ServeReads sets reader and queryClient.
	reader          *fetch.Reader
	queryClient     *transport.Client
	pendingRequests sync.Map // *pendingRequest by its ID

	forwardedRequests, forwardedStarts, forwardedBytes, delegatedBytes, fallbacks, heartbeats, excessSeconds prometheus.Counter
}

// New returns a Forwarder that knows no other gateway.
func New(config Config) *Forwarder {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	f := &Forwarder{
		Config: config, id: newGatewayID(config.Name), runs: newStreamCache[run](), adopted: newStreamCache[struct{}](),
		transport:         newTransport(config.Client.Transport.(*http.Transport)),
		forwardedRequests: newCounter("forwarded_requests_total", "Requests sent to the gateway that owns their stream."),
		forwardedStarts:   newCounter("forwarded_starts_total", "Starts sent to a gateway with more CPU time."),
		forwardedBytes:    newCounter("forwarded_bytes_total", "Body bytes relayed from the owners of streams."),
		delegatedBytes:    newCounter("delegated_bytes_total", "Body bytes of forwarded requests that this gateway obtained itself, as their owners ordered."),
		fallbacks:         newCounter("forwarding_fallbacks_total", "Forwarded requests that this gateway then answered itself."),
		heartbeats:        newCounter("forwarding_heartbeats_total", "Heartbeats sent to silent or failed gateways."),
		excessSeconds:     newCounter("excess_load_seconds_total", "Time in which this gateway refused connections, because it lacked CPU time that the others had."),
	}
	f.peers.Store(new(map[gatewayID]*peer))
	f.load.current.Store(&ownLoad{})
	newGauge := func(name, help string, getValue func(*ownLoad) float64) {
		promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(f.load.current.Load()) })
	}
	newGauge("wakeup_delay_seconds", "Mean wait for a processor in the last second.", func(own *ownLoad) float64 { return own.delay.Seconds() })
	newGauge("offloaded_streams_ratio", "Share of this gateway's streams that it leaves to others for lack of CPU time.", func(own *ownLoad) float64 { return float64(own.minRank) / math.MaxUint8 })
	return f
}
