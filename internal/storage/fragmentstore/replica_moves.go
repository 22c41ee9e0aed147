package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/arena"
)

const (
	// A read from the innermost cylinder takes this share of the mean transfer time longer than one from the outermost.
	zoneSaving = 0.6
	// A move reads and writes each byte once. It is made if the reads since about a week ago would have repaid that twice.
	moveCost = 2 * 2
	// minMoveShare of the disk is the least distance that is worth a move.
	minMoveShare = 0.02
	// maxMoveCandidates bounds the replicas that one plan tries to place.
	maxMoveCandidates = 32
	// Arena.Allocate finds no extent at outsideArena, so the replica becomes an ordinary file.
	outsideArena = math.MaxInt64
)

// RecordReplicaRead counts bytes that playback has read from the disk.
func (s *Store) RecordReplicaRead(key video.CopyKey, byteCount int) {
	if diskIndex, found := s.Locate(key); found && key.IsReplica() {
		current := s.disks[diskIndex].arena.Load()
		current.mutex.Lock()
		defer current.mutex.Unlock()
		if current.GetTotalBytes() > 0 {
			current.readBytes[packKey(key)] += float64(byteCount)
		}
	}
}

// DecayReplicaReads multiplies the counts of RecordReplicaRead by factor.
func (s *Store) DecayReplicaReads(diskIndex int, factor float64) {
	current := s.disks[diskIndex].arena.Load()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for key := range current.readBytes {
		if current.readBytes[key] *= factor; current.readBytes[key] < 1 {
			delete(current.readBytes, key)
		}
	}
}

// region is a replica, or with isFree a free extent of the arena. Only Address and Length apply to an ordinary file.
type region struct {
	arena.Extent
	key       packedKey
	isFree    bool
	readBytes float64
}

// ReplicaMove rewrites a replica at the outermost free extent from minAddress on, if that begins before maxAddress.
type ReplicaMove struct {
	Key                    video.CopyKey
	minAddress, maxAddress int64
}

// PlanReplicaMoves returns the moves that bring one much read replica outward. Those that displace others come first.
func (s *Store) PlanReplicaMoves(diskIndex int) []ReplicaMove {
	disk := s.disks[diskIndex]
	layout, candidates := disk.listRegions()
	return planMoves(layout, candidates, disk.totalBytes.Load())
}

// listRegions returns the arena's regions by address, and the replicas that have been read.
func (d *disk) listRegions() (layout, candidates []region) {
	current := d.arena.Load()
	for _, extent := range current.ListFree() {
		layout = append(layout, region{Extent: extent, isFree: true})
	}
	current.mutex.Lock()
	for key, allocation := range current.replicas {
		layout = append(layout, region{Extent: allocation.Extent, key: key, readBytes: current.readBytes[key]})
	}
	for key, readBytes := range current.readBytes {
		candidates = append(candidates, region{key: key, readBytes: readBytes})
	}
	current.mutex.Unlock()
	for index := range candidates {
		key := candidates[index].key.unpack()
		size, _ := d.store.GetFileSize(key)
		_, address, _ := d.store.LocateAddress(key) // That of a deleted replica is 0, so it is not moved.
		candidates[index].Length = arena.AlignLength(size)
		candidates[index].Address = int64(float64(address) / math.MaxUint16 * float64(d.totalBytes.Load()))
	}
	slices.SortFunc(layout, func(a, b region) int { return cmp.Compare(a.Address, b.Address) })
	return layout, candidates
}

// planMoves tries the candidates that would gain most for each byte on the outermost cylinder.
func planMoves(layout, candidates []region, totalBytes int64) []ReplicaMove {
	getGain := func(candidate region) float64 {
		return zoneSaving*candidate.readBytes*float64(candidate.Address)/float64(totalBytes)/float64(max(candidate.Length, 1)) - moveCost
	}
	candidates = slices.DeleteFunc(candidates, func(candidate region) bool { return getGain(candidate) <= 0 })
	slices.SortFunc(candidates, func(a, b region) int { return cmp.Compare(getGain(b), getGain(a)) })
	// Half of the attempts are random, so that the first candidates cannot block the others.
	rest := candidates[min(len(candidates), maxMoveCandidates/2):]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	for _, candidate := range candidates[:min(len(candidates), maxMoveCandidates)] {
		if moves := planPromotion(layout, candidate, totalBytes); moves != nil {
			return moves
		}
	}
	return nil
}

// planPromotion finds the consecutive regions whose exchange with promoted saves the most disk time.
func planPromotion(layout []region, promoted region, totalBytes int64) (moves []ReplicaMove) {
	var best []region
	var bestGain, displacedReads float64
	var length, displacedBytes int64
	count := func(counted region, sign int64) {
		if length += sign * counted.Length; !counted.isFree {
			displacedBytes, displacedReads = displacedBytes+sign*counted.Length, displacedReads+float64(sign)*counted.readBytes
		}
	}
	for first, end := 0, 0; first < len(layout); first++ {
		distance := float64(promoted.Address-layout[first].Address) / float64(totalBytes)
		if distance < minMoveShare {
			break
		}
		for ; end < len(layout) && length < promoted.Length && (end == first || layout[end-1].IsFollowedBy(layout[end].Extent)); end++ {
			count(layout[end], 1)
		}
		gain := zoneSaving*distance*(promoted.readBytes-displacedReads) - moveCost*float64(promoted.Length+displacedBytes)
		if length >= promoted.Length && gain > bestGain {
			best, bestGain = layout[first:end], gain
		}
		count(layout[first], -1)
	}
	if best == nil {
		return nil
	}
	limit := best[0].Address + promoted.Length
	for _, displaced := range best {
		if !displaced.isFree {
			moves = append(moves, ReplicaMove{Key: displaced.key.unpack(), minAddress: limit, maxAddress: outsideArena})
		}
	}
	return append(moves, ReplicaMove{Key: promoted.key.unpack(), maxAddress: limit})
}

// errExtentInUse means that the extent of a move is still being read, or has been taken.
var errExtentInUse = errors.New("the planned extent is in use")

// MoveReplica copies a replica within its disk. Reads continue meanwhile, and an interruption leaves it where it was.
func (s *Store) MoveReplica(ctx context.Context, move ReplicaMove, getScheduler SchedulerSource) error {
	source, err := s.openHandle(move.Key)
	if err != nil {
		return err
	}
	defer source.Release()
	disk := s.disks[source.entry.diskIndex]
	writer, err := s.createWriter(ctx, source.Identity, source.blockBytes, disk.root)
	if err != nil {
		return err
	}
	defer writer.Close()
	if writer.disk != disk {
		return ErrNoSpace
	}
	if writer.placeInArena(move.minAddress); move.maxAddress != outsideArena && (writer.allocation == nil || writer.allocation.Address >= move.maxAddress) {
		return errExtentInUse
	}
	return s.rewriteCopy(source, writer, getScheduler)
}
