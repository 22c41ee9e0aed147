package forwarding

import (
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"
)

// BalancerKeyHeader lets a load balancer put two base64url characters of a start into the stream's
// token, where they are the 13th and 14th. It can then hash all requests of the stream alike.
const BalancerKeyHeader = "Vodstore-Balancer-Key"

// A stream ID is, from its highest bit: the balancer key, the owner's gatewayID, and random bits. The
// first 8 of those are its rank, in whose order streams leave an owner that lacks CPU time.
const (
	gatewayIDBits = 20
	randomBits    = 32
	rankShift     = randomBits - 8
)

const (
	// handoverRequestCount consecutive requests through one gateway show that a sticky balancer has
	// moved the stream there. Random balancing over two gateways does that once in 2^16 requests.
	handoverRequestCount = 16
	streamIdleTimeout    = time.Minute
	maxStreamCount       = 100_000
)

// gatewayID is a hash of a gateway's name, so it survives restarts. If two gateways share one,
// both serve their streams, which costs only the saving.
type gatewayID uint32

func newGatewayID(name string) gatewayID {
	return gatewayID(xxh3.HashString(name) % (1 << gatewayIDBits))
}

// NewStreamID returns the ID for a stream that this gateway starts, and therefore owns.
func (f *Forwarder) NewStreamID(start *http.Request) uint64 {
	balancerKey := rand.Uint64()
	if decoded, err := base64.RawURLEncoding.DecodeString(start.Header.Get(BalancerKeyHeader) + "A"); err == nil && len(decoded) == 2 {
		balancerKey = uint64(binary.BigEndian.Uint16(decoded) >> 4)
	}
	lowest := uint64(f.load.current.Load().minRank) << rankShift
	return (balancerKey<<gatewayIDBits|uint64(f.id))<<randomBits | (lowest + rand.Uint64N(1<<randomBits-lowest))
}

// Route leads to the gateways that own a stream and have started it. Each is nil if it is this one or unknown.
type Route struct {
	owner, starter *peer
	streamID       uint64
	// CheckVideoOrder, unless nil, declines a response by the video order of the lookup that has allowed it. That is 0 for an owner of v0.8.0.
	CheckVideoOrder func(uint64) error
}

// HasPeer reports whether another gateway may have the stream's version open.
func (r Route) HasPeer() bool { return r.owner != nil || r.starter != nil }

func getStarterID(streamID uint64) gatewayID {
	return gatewayID(streamID >> randomBits % (1 << gatewayIDBits))
}

// RouteRequest is for a request from a viewer. isRemote is false if this gateway has started the stream, or is its successor.
func (f *Forwarder) RouteRequest(streamID uint64) (_ Route, isRemote bool) {
	f.load.requestCount.Add(1)
	f.load.viewerRequestCount.Add(1)
	owner := f.findOwner(streamID)
	if owner == nil {
		f.runs.Invalidate(streamID)
	}
	return Route{owner: owner, starter: (*f.peers.Load())[getStarterID(streamID)], streamID: streamID}, owner != nil
}

// findOwner returns nil for this gateway. While the gateway that started a stream is down or does not accept its
// rank, rendezvous hashing selects the same successor on all gateways that agree on which ones do.
func (f *Forwarder) findOwner(streamID uint64) (owner *peer) {
	starterID, peers := getStarterID(streamID), *f.peers.Load()
	own, rank := f.load.current.Load(), uint8(streamID>>rankShift)
	acceptsRank := rank >= own.minRank || !own.lacksAffinity
	if starterID == f.id && acceptsRank {
		return nil
	}
	if starter := peers[starterID]; starter != nil && starter.acceptsRank(rank) {
		return starter
	}
	key := binary.BigEndian.AppendUint64(nil, streamID)
	var highest uint64
	if acceptsRank {
		highest = xxh3.HashSeed(key, uint64(f.id))
	}
	for id, candidate := range peers {
		if score := xxh3.HashSeed(key, uint64(id)); score > highest && candidate.acceptsRank(rank) {
			owner, highest = candidate, score
		}
	}
	return owner
}

// run counts a stream's consecutive requests from one gateway.
type run struct {
	senderName   string
	requestCount int
}

func newStreamCache[Value any]() *otter.Cache[uint64, Value] {
	return otter.Must(&otter.Options[uint64, Value]{MaximumSize: maxStreamCount, ExpiryCalculator: otter.ExpiryAccessing[uint64, Value](streamIdleTimeout)})
}

// recordSender reports whether the sender of a forwarded request should adopt its stream.
func (f *Forwarder) recordSender(streamID uint64, senderName string) bool {
	current, _ := f.runs.Compute(streamID, func(previous run, _ bool) (run, otter.ComputeOp) {
		if previous.senderName != senderName {
			previous.requestCount = 0
		}
		return run{senderName, previous.requestCount + 1}, otter.WriteOp
	})
	return current.requestCount >= handoverRequestCount
}
