package recovery

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// renewalInterval keeps the markers of what the catalog still stores from expiring.
const renewalInterval = catalog.DeletionRetention / 10

// Publisher runs in the leading controller, and repairs what a rebuild needs on the storage nodes. It
// gives each node the roster, and after a restart or a change of the ring, the markers that it witnesses.
type Publisher struct {
	Catalog *catalog.Catalog
	Logger  *slog.Logger
	Fleet   *health.Fleet

	roster         cluster.Roster
	rosterSessions map[video.NodeID]uint64 // in which each node received roster
	published      map[video.NodeID]witnessState
	isUnwritable   map[video.NodeID]bool // according to the last attempt to send it markers
	renewedAt      time.Time
	pacer          loop.Pacer
	// witnesses has the nodes of the last ring whose markers were published, and of all later rings.
	witnesses   atomic.Pointer[map[video.NodeID]uint64]
	absentNames atomic.Pointer[[]string]
}

// witnessState changes whenever a node may lack markers that it should hold.
type witnessState struct {
	session, rangeStart uint64
}

// Run publishes until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	wait.Repeat(ctx, checkInterval, func() {
		if !p.pacer.HasWaited(loop.UrgentFactor) {
			return
		}
		if err := p.publish(ctx, p.Fleet.GetView()); !errors.Is(err, registry.ErrRebuilding) {
			loop.LogFailure(ctx, p.Logger, "publishing markers", err)
		}
	})
}

// IsWitness reports whether the node may hold markers that its successors on the ring have not received.
func (p *Publisher) IsWitness(id video.NodeID) bool {
	witnesses := p.witnesses.Load()
	if witnesses == nil {
		return true
	}
	_, isWitness := (*witnesses)[id]
	return isWitness
}

func (p *Publisher) publish(ctx context.Context, view *health.View) error {
	if p.published == nil || time.Since(p.renewedAt) > renewalInterval {
		p.published, p.renewedAt = map[video.NodeID]witnessState{}, time.Now()
	}
	if err := p.updateRoster(ctx, view); err != nil {
		return err
	}
	ring := markers.NewRing(view.ListNodes())
	rangeStarts, needsMarkers, needsRoster := ring.GetRangeStarts(), map[video.NodeID]witnessState{}, map[video.NodeID]uint64{}
	p.addWitnesses(rangeStarts)
	upNodes := slices.DeleteFunc(view.ListNodes(), func(node cluster.Node) bool {
		return !view.Get(node.ID).IsUp() || view.Get(node.ID).FailureCount > 0
	})
	// Draining nodes do not count, or the drains of a majority that is gone for good could never finish.
	canEndDrains := 2*len(markers.NewRing(upNodes)) >= max(1, len(ring))
	// A draining node may have replaced the unreachable witnesses of any video, and those may still be unreachable.
	var fallbackRing markers.Ring
	if canEndDrains && slices.ContainsFunc(view.Registered, func(server *health.Server) bool {
		return server.Mode == cluster.ModeDraining && !server.IsRetired && p.IsWitness(server.ID)
	}) {
		clear(p.published)
		fallbackRing = markers.NewRing(slices.DeleteFunc(upNodes, func(node cluster.Node) bool {
			return p.isUnwritable[node.ID] || node.IsUnlisted || !p.Catalog.GetRosterLimit().Includes(node.ID)
		}))
	}
	for _, server := range view.Registered {
		rangeStart, isWitness := rangeStarts[server.ID]
		if expected := (witnessState{server.Session, rangeStart}); server.IsUp() && isWitness && p.published[server.ID] != expected {
			needsMarkers[server.ID] = expected
		}
		if server.IsUp() && p.rosterSessions[server.ID] != server.Session {
			needsRoster[server.ID] = server.Session
		}
	}
	var sendErr error
	if len(needsMarkers)+len(needsRoster) > 0 {
		sendErr = p.sendRosterAndMarkers(ctx, ring, fallbackRing, needsRoster, needsMarkers)
	}
	if err := errors.Join(sendErr, p.raiseRosterLimit(ctx, view), p.confirmListedNodes(ctx, view)); err != nil {
		return err
	}
	if canEndDrains {
		p.witnesses.Store(&rangeStarts)
	}
	return nil
}

// addWitnesses makes IsWitness true for the nodes that have joined the ring, because gateways send them markers at once.
func (p *Publisher) addWitnesses(rangeStarts map[video.NodeID]uint64) {
	if previous := p.witnesses.Load(); previous != nil {
		merged := maps.Clone(*previous)
		maps.Copy(merged, rangeStarts)
		p.witnesses.Store(&merged)
	}
}

// sendRosterAndMarkers leaves a node that fails for the next call. It tolerates as many as a rebuild does, and any
// number if the witnesses on fallbackRing, which may be empty, have stored a quorum of each video's markers.
func (p *Publisher) sendRosterAndMarkers(ctx context.Context, ring, fallbackRing markers.Ring, needsRoster map[video.NodeID]uint64, needsMarkers map[video.NodeID]witnessState) error {
	p.pacer.Start(loop.Progress{})
	sender, keyCount := &markerSender{fleet: p.Fleet, timeout: callTimeout}, 0
	defer func() { p.pacer.Finish(keyCount, len(needsRoster)+len(needsMarkers)) }()
	sendRoster := newRosterSender(ctx, p.Fleet, p.roster)
	rosterFailures := forEachNode(needsRoster, func(id video.NodeID, _ uint64) error {
		return sendRoster(id, needsMarkers[id] != witnessState{})
	})
	for id, session := range needsRoster {
		if rosterFailures[id] == nil {
			p.rosterSessions[id] = session
		}
	}
	listTargets := func(videoID string) []video.NodeID {
		targets := append(ring.ListWitnesses(videoID), fallbackRing.ListWitnesses(videoID)...)
		slices.Sort(targets)
		return slices.DeleteFunc(slices.Compact(targets), func(id video.NodeID) bool { return needsMarkers[id] == witnessState{} })
	}
	isSelected := func(videoID string) bool {
		keyCount++
		return len(listTargets(videoID)) > 0
	}
	for shardIndex := 0; shardIndex < p.Catalog.ShardCount() && len(needsMarkers) > len(sender.failures); shardIndex++ {
		addMarkers := func(id string, added []video.Marker) { sender.add(ctx, listTargets(id), added) }
		err := p.Catalog.ScanWitnessMarkers(ctx, shardIndex, isSelected, addMarkers)
		if err == nil && len(fallbackRing) > 0 { // Any nodes may hold these, so only a drain must repeat them.
			err = p.Catalog.ScanRequestMarkers(ctx, shardIndex, addMarkers)
		}
		if err != nil {
			return err
		}
	}
	sender.flush(ctx)
	failures := forEachNode(needsMarkers, func(id video.NodeID, _ witnessState) error {
		if err := sender.failures[id]; err != nil {
			return err
		}
		return sendRoster(id, false)
	})
	for id, state := range needsMarkers {
		setEntry(&p.isUnwritable, id, failures[id] != nil)
		if failures[id] == nil {
			p.published[id] = state
		}
	}
	minHolderCount := min(len(fallbackRing), video.TotalFragments)
	for id := range fallbackRing.GetRangeStarts() {
		if sender.failures[id] != nil {
			minHolderCount--
		}
	}
	if len(sender.failures) > markers.MaxUnreadNodes && minHolderCount <= markers.MaxUnreadNodes {
		return errors.Join(slices.Collect(maps.Values(sender.failures))...)
	}
	return nil
}
