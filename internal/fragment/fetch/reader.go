// Package fetch reads verified objects and manifests from the storage nodes.
package fetch

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// ErrUnavailable means that every holder was tried and too few intact fragments were obtained.
// The placement may be outdated, so the caller should refresh it and retry once.
var ErrUnavailable = errors.New("too few fragments are available")

// Config configures a Reader.
type Config struct {
	Credentials *credentials.Credentials
	Policy      policy.Policy
	// Plaintext drops encryption, but not authentication.
	Plaintext bool
	// Lazy dials only the nodes that reads need. Otherwise every node has a warm connection.
	Lazy    bool
	Metrics prometheus.Registerer // optional
	// OnBadCopy reports a copy that is corrupt, and OnMissingCopy one that its node does not have.
	// Both are optional and must not block. They are called about once in 5 s for each such copy.
	OnBadCopy, OnMissingCopy func(video.Reference, video.Copy)
	// OnCongestion, which is optional, reports that a read waits because this process is slow to take responses.
	OnCongestion func()
}

// Priority orders a read in the storage nodes' queues and times its hedges. It does not bound the
// read; the context does.
type Priority struct {
	// Deadline is when the viewer needs the data. Zero means FIFO.
	Deadline time.Time
	// Background reads use spare capacity and are not hedged.
	Background bool
	// Expedited gives a background read a large share of a busy disk.
	Expedited bool
	// Download gives a background read a share of its own, so that it does not wait for repairs.
	Download bool
	// Source, if set, lets a read that lacks healthy copies continue with a newer placement.
	Source   PlacementSource
	Sequence Sequence
	// Suspected has the fragments that ReadObject avoids, because CopyBlock has just failed for them.
	Suspected selection.FragmentSet
	// Work, if set, receives the disk operations of the read, without hedges and replacements.
	Work *model.DiskWork
}

// PlacementSource follows the placement of one version. PollPlacement must not block.
type PlacementSource interface {
	// PollPlacement returns the newest known placement, and looks for a newer one in the background.
	PollPlacement() *video.Placement
}

// Reader reads from all storage nodes. It is safe for concurrent use.
type Reader struct {
	config     Config
	client     *transport.Client
	metrics    metrics
	badCopies  badCopySet // missing or corrupt
	lateCopies badCopySet // too late for a background read
	operations sync.Pool
	slowReads  [slowReadSlotCount]atomic.Pointer[slowRead]

	nodesMutex   sync.Mutex                        // serializes replacements of peers
	peers        atomic.Pointer[[]*transport.Peer] // indexed by video.NodeID
	leavingNodes sync.Map                          // the set of the video.NodeID of draining and drained nodes
	plan         atomic.Pointer[model.Plan]

	hedgerMutex sync.Mutex
	hedger      *selection.Hedger
}

// NewReader returns a Reader that knows no node yet.
func NewReader(config Config) *Reader {
	reader := &Reader{
		config: config,
		client: transport.NewClient(transport.ClientConfig{TLS: config.Credentials.NewResumingTLSConfig(), Plaintext: config.Plaintext, Lazy: config.Lazy}),
		hedger: selection.NewHedger(),
	}
	reader.badCopies.lifetime, reader.lateCopies.lifetime = badCopyLifetime, lateCopyLifetime
	reader.peers.Store(new([]*transport.Peer))
	reader.operations.New = func() any { return newOperation(reader) }
	reader.metrics = newMetrics(reader)
	return reader
}

// Close ends all connections; reads in progress fail.
func (r *Reader) Close() { r.client.Close() }

// SetNodes replaces the known storage nodes. It ignores nodes of other roles.
func (r *Reader) SetNodes(nodes []cluster.Node) { r.updatePeers(nodes, false) }

// AddNodes adds storage nodes, or updates their addresses.
func (r *Reader) AddNodes(nodes []cluster.Node) { r.updatePeers(nodes, true) }

func (r *Reader) updatePeers(nodes []cluster.Node, keepOthers bool) {
	r.nodesMutex.Lock()
	defer r.nodesMutex.Unlock()
	previous := *r.peers.Load()
	peers := make([]*transport.Peer, len(previous))
	if keepOthers {
		copy(peers, previous)
	}
	for _, node := range nodes {
		if node.Role != cluster.RoleStorage {
			continue
		}
		if node.Mode == cluster.ModeDraining || node.Mode == cluster.ModeDrained {
			r.leavingNodes.Store(node.ID, nil)
		} else {
			r.leavingNodes.Delete(node.ID)
		}
		peers = append(peers, make([]*transport.Peer, max(0, int(node.ID)+1-len(peers)))...)
		if peers[node.ID] == nil {
			peers[node.ID] = r.getPeer(node.ID)
		}
		if peers[node.ID] == nil || peers[node.ID].Address() != node.Address {
			peers[node.ID] = r.client.AddPeer(node.Address)
		}
	}
	r.peers.Store(&peers)
	for id, peer := range previous {
		if peer != nil && peer != peers[id] {
			peer.Close()
		}
	}
}

// ConnectNodes returns once the known nodes that answer are connected, or when ctx ends.
func (r *Reader) ConnectNodes(ctx context.Context) { r.client.ConnectPeers(ctx) }

// SetPlan replaces the optimizer's prices. Without a plan, reads follow the servers' own reports.
func (r *Reader) SetPlan(plan *model.Plan) { r.plan.Store(plan) }

func (r *Reader) getPeer(id video.NodeID) *transport.Peer {
	if peers := *r.peers.Load(); int(id) < len(peers) {
		return peers[id]
	}
	return nil
}

// hasLeft reports whether a node is not registered, or is down during or after its drain.
func (r *Reader) hasLeft(id video.NodeID) bool {
	_, isLeaving := r.leavingNodes.Load(id)
	return r.getPeer(id) == nil || isLeaving && r.GetServerState(id).Disconnected
}

// ServerState is the live state of one storage node, as this Reader sees it.
type ServerState struct {
	// Suspected is set while the node is unknown or unreachable, or has left a read unanswered for over a second.
	Suspected bool
	// Disconnected is set while the node is unknown, and from a failed connection until the next one.
	Disconnected bool
	// AreDisksStuck and BacklogSeconds are from the node's last report.
	AreDisksStuck  bool
	BacklogSeconds float64
	Utilization    float64   // discounted by the age of its report
	Rate           float64   // operations per second
	ReportedAt     time.Time // zero if the node has never answered
}

// GetServerState returns the live state of one storage node.
func (r *Reader) GetServerState(id video.NodeID) ServerState {
	peer := r.getPeer(id)
	if peer == nil {
		return ServerState{Suspected: true, Disconnected: true}
	}
	state, now := peer.GetState(), time.Now()
	return ServerState{
		Suspected:      state.IsUnavailable(now),
		Disconnected:   state.Disconnected,
		AreDisksStuck:  state.AreDisksStuck,
		BacklogSeconds: float64(state.QueueLength) / state.GetRate(),
		Utilization:    state.GetRecentUtilization(now),
		Rate:           state.GetRate(),
		ReportedAt:     state.ReceivedAt,
	}
}

func (r *Reader) newSelector() selection.Selector {
	return selection.Selector{Policy: r.config.Policy, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// describeCopy returns what the scheduler needs to know about a copy.
func (r *Reader) describeCopy(version video.Version, stored video.Copy, now time.Time) selection.Candidate {
	candidate := selection.Candidate{Copy: stored, Price: math.NaN()}
	peer := r.getPeer(stored.Node)
	if peer == nil || r.badCopies.contains(version, stored, now) {
		candidate.Health = selection.Failed
		return candidate
	}
	state := peer.GetState()
	candidate.Estimate = state.Estimate(now)
	candidate.Health = r.applyPolicy(candidate.Health)
	if r.lateCopies.contains(version, stored, now) {
		candidate.BackgroundDelay += copyReplacementTimeout.Seconds()
	}
	if plan := r.plan.Load(); plan != nil && int(stored.Node) < len(plan.Servers) && plan.Servers[stored.Node].Up {
		candidate.Price = plan.Servers[stored.Node].Price
	}
	return candidate
}

// applyPolicy hides suspicion from a policy without pause detection.
func (r *Reader) applyPolicy(health selection.Health) selection.Health {
	if health == selection.Suspected && !r.config.Policy.PauseDetection {
		return selection.Healthy
	}
	return health
}
