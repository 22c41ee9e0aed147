package repair

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// A node starts to receive copies below startFraction of its share and stops at stopFraction.
	// The gap exceeds the swings of upload weights with load, and the noise of random placement once
	// a share has minShareCopies.
	startFraction  = 0.25
	stopFraction   = 0.9
	minShareCopies = 32
	// samplingMargin makes one scan likely to find enough movable copies.
	samplingMargin = 1.5
	// reportDelay lets the nodes' reports catch up with finished moves and their deletions.
	reportDelay = 5 * time.Second
	// retryInterval follows a scan that found nothing to move.
	retryInterval = 10 * time.Minute
)

// rebalanceState is what rebalancing keeps between scans.
type rebalanceState struct {
	isReceiving map[video.NodeID]bool
	notBefore   time.Time
}

// Rebalancer proposes moves during one scan. A nil Rebalancer proposes none.
type Rebalancer struct {
	receivers []video.NodeID
	// surplus, by NodeID, is the bytes above the mean fill; for a receiver, minus the bytes it lacks.
	surplus     []float64
	probability float64 // of considering one version, which spreads the moves over the catalog
	moveCount   int
}

// PlanRebalancing returns a Rebalancer if some node holds too little and the cluster is otherwise at rest. A
// node's share follows its disk space, but never exceeds its share of uploads: the planner gives
// slow nodes little on purpose. It must not be called concurrently with itself or with Scan.Finish.
func (r *Repairer) PlanRebalancing(view *health.View) *Rebalancer {
	s := &r.rebalance
	if r.queue.getLength() > 0 {
		s.notBefore = time.Now().Add(r.config.MoveGrace + reportDelay)
	}
	if !r.config.Rebalance || time.Now().Before(s.notBefore) || view.IsMostlyDown() {
		return nil
	}
	servers := slices.DeleteFunc(slices.Clone(view.Registered), func(server *health.Server) bool { return !server.IsUp() || server.IsLeaving() })
	var storedBytes, spaceBytes, copyCount, uploadWeight float64
	for _, server := range servers {
		storedBytes += float64(server.Status.StoredBytes)
		spaceBytes += float64(server.Status.StoredBytes + server.Status.FreeBytes)
		copyCount += float64(server.Status.CopyCount)
		uploadWeight += r.config.GetUploadWeight(server.ID)
	}
	if storedBytes == 0 || uploadWeight == 0 {
		return nil
	}
	next := &Rebalancer{surplus: make([]float64, len(view.ByID))}
	isReceiving := map[video.NodeID]bool{}
	for _, server := range servers {
		spaceShare := float64(server.Status.StoredBytes+server.Status.FreeBytes) / spaceBytes
		share := min(spaceShare, r.config.GetUploadWeight(server.ID)/uploadWeight, 1.0/video.TotalFragments)
		held := float64(server.Status.StoredBytes) / storedBytes
		// Bytes alone would mistake a few large videos for an imbalance.
		isNearlyEmpty := held < startFraction*share && float64(server.Status.CopyCount) < startFraction*share*copyCount
		if share*copyCount >= minShareCopies && (isNearlyEmpty || s.isReceiving[server.ID] && held < stopFraction*share) {
			isReceiving[server.ID], next.receivers = true, append(next.receivers, server.ID)
			next.surplus[server.ID] = (held - share) * storedBytes
			next.probability += samplingMargin * (share - held) * video.TotalFragments
		} else {
			next.surplus[server.ID] = max(0, held-spaceShare) * storedBytes
		}
	}
	if s.isReceiving = isReceiving; len(next.receivers) == 0 {
		return nil
	}
	return next
}

func (s *rebalanceState) finishScan(finished *Rebalancer, grace time.Duration) {
	if finished == nil {
		return
	}
	if s.notBefore = time.Now().Add(grace + reportDelay); finished.moveCount == 0 {
		s.notBefore = time.Now().Add(retryInterval)
	}
}

// proposeMove returns the new location of one home of the placement, or the zero Copy.
func (r *Rebalancer) proposeMove(placement *video.Placement, view *health.View, zoneLimit int) video.Copy {
	if r == nil || len(r.receivers) == 0 || !placement.ExpiresAt.IsZero() || rand.Float64() >= r.probability {
		return video.Copy{}
	}
	index := rand.N(len(r.receivers))
	receiver, byteCount := r.receivers[index], float64(placement.FragmentBytes)
	var move video.Copy
	largestSurplus := math.SmallestNonzeroFloat64
	for _, home := range placement.Homes {
		if home.Node == receiver {
			return video.Copy{}
		}
		candidate := video.Copy{Node: receiver, Fragment: home.Fragment}
		if surplus := r.surplus[home.Node]; surplus >= largestSurplus && fitsZone(&placement.Homes, candidate, view, zoneLimit) {
			move, largestSurplus = candidate, surplus
		}
	}
	if move.Node == 0 || byteCount > -2*r.surplus[receiver] {
		return video.Copy{}
	}
	r.moveCount++
	r.surplus[placement.Homes[move.Fragment].Node] -= byteCount
	if r.surplus[receiver] += byteCount; r.surplus[receiver] >= 0 {
		r.surplus[receiver], r.receivers = 0, slices.Delete(r.receivers, index, index+1)
	}
	return move
}
