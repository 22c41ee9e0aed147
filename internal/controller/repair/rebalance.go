package repair

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// A node starts to receive copies below startFraction of its share and stops at stopFraction.
	// The gap exceeds the swings of upload weights with load, and the noise of random placement once
	// a share has minShareCopies.
	startFraction  = 0.25
	stopFraction   = 0.9
	minShareCopies = 32
	// The disks of one node differ only by random placement. One starts to receive copies below
	// diskStartFraction of its share, if it also lacks diskStartDeviations standard deviations of copies.
	diskStartFraction   = 0.8
	diskStartDeviations = 4
	// samplingMargin makes one scan likely to find enough movable copies.
	samplingMargin = 1.5
	// reportDelay lets the nodes' reports catch up with finished moves and their deletions.
	reportDelay = 5 * time.Second
	// retryInterval follows a scan that found nothing to move.
	retryInterval = 10 * time.Minute
)

// location is a node, or its disk with diskPath.
type location struct {
	node     video.NodeID
	diskPath string
}

// homeMove is the new location of one home. A disk may be one of its present node.
type homeMove struct {
	location
	fragment uint8
}

// receiver is a location that holds lackingBytes less than its share.
type receiver struct {
	location
	lackingBytes float64
}

// rebalanceState is what rebalancing keeps between scans.
type rebalanceState struct {
	isReceiving map[location]bool
	notBefore   time.Time
	// stored is isReceiving as the catalog has it, or nil before that has been read.
	stored map[location]bool
}

// Rebalancer proposes moves during one scan. A nil Rebalancer proposes none.
type Rebalancer struct {
	receivers []receiver
	// surplus, by NodeID, is the bytes above the mean fill.
	surplus     []float64
	probability float64 // of considering one version, which spreads the moves over the catalog
	moveCount   int
}

// PlanRebalancing returns a Rebalancer if a node or disk holds too little and the cluster is otherwise at rest. A
// node's share follows its disk space, but never exceeds its share of uploads: the planner gives
// slow nodes little on purpose. It must not be called concurrently with itself or with Scan.Finish.
func (r *Repairer) PlanRebalancing(view *health.View) *Rebalancer {
	s := &r.rebalance
	if r.queue.getLength() > 0 || r.runningMoveCount.Load() > 0 {
		s.notBefore = time.Now().Add(r.config.MoveGrace + reportDelay)
	}
	if !r.config.Rebalance || time.Now().Before(s.notBefore) || view.IsMostlyDown() {
		return nil
	}
	servers := slices.DeleteFunc(slices.Clone(view.Registered), func(server *health.Server) bool { return !server.IsUp() || server.IsLeaving() })
	var storedBytes, spaceBytes, copyCount, uploadWeight float64
	weights := make([]float64, len(view.ByID)) // Each is read once, because the plan may change meanwhile.
	for _, server := range servers {
		storedBytes += float64(server.Status.StoredBytes)
		spaceBytes += float64(server.Status.StoredBytes + server.Status.FreeBytes)
		copyCount += countFragmentFiles(server)
		weights[server.ID] = r.config.GetUploadWeight(server.ID)
		uploadWeight += weights[server.ID]
	}
	if storedBytes == 0 || uploadWeight == 0 {
		return nil
	}
	next := &Rebalancer{surplus: make([]float64, len(view.ByID))}
	for _, server := range servers {
		spaceShare := float64(server.Status.StoredBytes+server.Status.FreeBytes) / spaceBytes
		share := min(spaceShare, weights[server.ID]/uploadWeight, 1.0/video.TotalFragments)
		held := float64(server.Status.StoredBytes) / storedBytes
		// Bytes alone would mistake a few large videos for an imbalance.
		isNearlyEmpty := held < startFraction*share && countFragmentFiles(server) < startFraction*share*copyCount
		if share*copyCount >= minShareCopies && (isNearlyEmpty || s.isReceiving[location{node: server.ID}] && held < stopFraction*share) {
			next.receivers = append(next.receivers, receiver{location{node: server.ID}, (share - held) * storedBytes})
		} else if disks := s.listReceivingDisks(server); len(disks) > 0 {
			next.receivers = append(next.receivers, disks...)
		} else {
			next.surplus[server.ID] = max(0, held-spaceShare) * storedBytes
		}
	}
	previous := s.isReceiving
	s.isReceiving = map[location]bool{}
	for target := range previous {
		if server := view.Get(target.node); isInterrupted(target, server, weights[server.ID]) {
			s.isReceiving[target] = true
		}
	}
	for _, target := range next.receivers {
		s.isReceiving[target.location] = true
		next.probability += samplingMargin * target.lackingBytes / storedBytes * video.TotalFragments
	}
	if len(next.receivers) == 0 {
		return nil
	}
	return next
}

// countFragmentFiles omits the read replicas, which a new node may get before any home.
func countFragmentFiles(server *health.Server) float64 {
	return float64(server.Status.CopyCount - server.Status.ReplicaCount)
}

// isInterrupted reports whether target cannot receive copies now, and may do so again.
func isInterrupted(target location, server *health.Server, uploadWeight float64) bool {
	if server.Name == "" || server.IsLeaving() {
		return false
	}
	isDiskUnavailable := slices.ContainsFunc(server.Status.Disks, func(disk control.DiskStatus) bool {
		return disk.Path == target.diskPath && disk.State.IsUnavailable()
	})
	// A node that has just returned has no upload weight until the next plan.
	return isDiskUnavailable || !server.CanStore(0) || uploadWeight == 0
}

// SyncRebalancing takes over the receivers of the previous leader, and stores the present ones for the next.
// It must not be called concurrently with PlanRebalancing.
func (r *Repairer) SyncRebalancing(ctx context.Context, leadership *catalog.Leadership) error {
	s := &r.rebalance
	if s.stored == nil {
		targets, err := leadership.GetRebalanceTargets(ctx)
		if err != nil {
			return err
		}
		merged := map[location]bool{}
		for _, target := range targets {
			merged[location{target.Node, target.DiskPath}] = true
		}
		s.stored = maps.Clone(merged)
		maps.Copy(merged, s.isReceiving)
		s.isReceiving = merged
	}
	if maps.Equal(s.stored, s.isReceiving) {
		return nil
	}
	var targets []catalog.RebalanceTarget
	for target := range s.isReceiving {
		targets = append(targets, catalog.RebalanceTarget{Node: target.node, DiskPath: target.diskPath})
	}
	err := leadership.SetRebalanceTargets(ctx, targets)
	if err == nil {
		s.stored = maps.Clone(s.isReceiving)
	}
	return err
}

// listReceivingDisks returns the disks that hold too little of their node's bytes, such as a
// replaced one. The share of a healthy disk follows its space.
func (s *rebalanceState) listReceivingDisks(server *health.Server) (receivers []receiver) {
	var storedBytes, spaceBytes, copyCount float64
	for _, disk := range server.Status.Disks {
		if disk.State == api.DiskHealthy || disk.State == api.DiskFull {
			storedBytes += float64(disk.StoredBytes)
			spaceBytes += float64(disk.StoredBytes + disk.FreeBytes)
			copyCount += float64(disk.CopyCount)
		}
	}
	for _, disk := range server.Status.Disks {
		share, target := float64(disk.StoredBytes+disk.FreeBytes)/max(spaceBytes, 1), location{server.ID, disk.Path}
		heldBytes, expectedBytes, expectedCount := float64(disk.StoredBytes), share*storedBytes, share*copyCount
		if disk.State != api.DiskHealthy || expectedCount < minShareCopies {
			continue
		}
		isUnderfilled := heldBytes < diskStartFraction*expectedBytes && float64(disk.CopyCount) < expectedCount-diskStartDeviations*math.Sqrt(expectedCount)
		if isUnderfilled || s.isReceiving[target] && heldBytes < stopFraction*expectedBytes {
			receivers = append(receivers, receiver{target, expectedBytes - heldBytes})
		}
	}
	return receivers
}

func (s *rebalanceState) finishScan(finished *Rebalancer, grace time.Duration) {
	if finished == nil {
		return
	}
	if s.notBefore = time.Now().Add(grace + reportDelay); finished.moveCount == 0 {
		s.notBefore = time.Now().Add(retryInterval)
	}
}

// proposeMove returns the move of one home of the placement, or the zero value.
func (r *Rebalancer) proposeMove(placement *video.Placement, view *health.View, zoneLimit int) homeMove {
	if r == nil || len(r.receivers) == 0 || !placement.ExpiresAt.IsZero() || rand.Float64() >= r.probability {
		return homeMove{}
	}
	index := rand.N(len(r.receivers))
	target, byteCount := r.receivers[index], float64(placement.FragmentBytes)
	source, found := r.selectSource(&placement.Homes, target.location, view, zoneLimit)
	if !found || byteCount > 2*target.lackingBytes {
		return homeMove{}
	}
	r.moveCount++
	r.surplus[source.Node] -= byteCount
	if r.receivers[index].lackingBytes -= byteCount; byteCount >= target.lackingBytes {
		r.receivers = slices.Delete(r.receivers, index, index+1)
	}
	return homeMove{target.location, source.Fragment}
}

// selectSource returns the home on the fullest node that can move to target. A node holds one home
// of a version, so if target's node has one, only that can move, and only to another disk.
func (r *Rebalancer) selectSource(homes *homeSet, target location, view *health.View, zoneLimit int) (source video.Copy, found bool) {
	largestSurplus := math.SmallestNonzeroFloat64
	for _, home := range homes {
		if home.Node == target.node {
			return home, target.diskPath != ""
		}
		if surplus := r.surplus[home.Node]; surplus >= largestSurplus && fitsZone(homes, video.Copy{Node: target.node, Fragment: home.Fragment}, view, zoneLimit) {
			source, found, largestSurplus = home, true, surplus
		}
	}
	return source, found
}
