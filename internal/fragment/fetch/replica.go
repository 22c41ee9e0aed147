package fetch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// SumReplicaBytes returns the size of the blocks of the objects [first, end) in a read replica.
func (l *Layout) SumReplicaBytes(first, end int) int64 {
	return erasure.ComputeReplicaBytes(l.Offsets[end]-l.Offsets[first], end-first)
}

// locateInReplica converts read, which addresses the block of objectIndex in a fragment's copy.
func (l *Layout) locateInReplica(read *transport.Read, replica video.Copy, objectIndex int) {
	read.Offset, read.Length = 0, int(l.SumReplicaBytes(objectIndex, objectIndex+1))
	for covered := range replica.Objects.Ranges() {
		if first := int(covered.First); first < objectIndex {
			read.Offset += l.SumReplicaBytes(first, min(covered.End(), objectIndex))
		}
	}
	read.FollowingLengths = slices.Clone(read.FollowingLengths)
	windowBytes := read.Length
	for index, length := range read.FollowingLengths {
		read.FollowingLengths[index] = uint32(erasure.ComputeReplicaBytes(int64(length), 1))
		// A window that was planned for fragments grows eightfold, and a node closes the connection of a larger one.
		if windowBytes += int(read.FollowingLengths[index]); windowBytes > transport.MaxPayloadBytes {
			read.FollowingLengths = read.FollowingLengths[:index]
			break
		}
	}
}

// findReplica returns the best healthy read replica of the object, or nil. isFinal means that no
// fragments can be better, so that their holders need not report.
func (o *operation) findReplica(ctx context.Context) (replica *selection.Candidate, isFinal bool) {
	o.copies = o.appendReplicas(o.copies[:0])
	o.waitForRestart(ctx)
	o.selector.Random.Shuffle(len(o.copies), func(i, j int) { o.copies[i], o.copies[j] = o.copies[j], o.copies[i] })
	candidates := o.listCandidates(selection.Healthy, o.startedAt)
	replicaCount := min(len(candidates), selection.SampleSize)
	if candidates = candidates[:replicaCount]; replicaCount == 0 {
		return nil, false
	}
	// One data fragment shows whether the range is cached as fragments, and so need not be cached again.
	if !slices.ContainsFunc(o.window.copies, video.Copy.IsReplica) {
		home := o.placement.Homes[o.selector.Random.IntN(video.DataFragments)]
		if sample := o.reader.describeCopy(o.placement.Version, home, o.startedAt); sample.Health == selection.Healthy {
			candidates = append(candidates, sample)
		}
	}
	o.collectReports(candidates, len(candidates))
	selected, found := selection.SelectReplica(candidates[:replicaCount], o.planLongestWindow(candidates[:replicaCount]), o.getObjectBytes(), o.readPriority)
	if !found {
		return nil, false
	}
	areFragmentsCached := len(candidates) > replicaCount && candidates[replicaCount].Report.IsResident()
	return &selected, selected.Report.IsResident() || !areFragmentsCached && selected.Report.BeatsIdleDisks(o.getObjectBytes(), o.readPriority)
}

// planLongestWindow returns the window of the replica whose range ends last.
func (o *operation) planLongestWindow(replicas []selection.Candidate) video.ObjectRange {
	longest := slices.MaxFunc(replicas, func(a, b selection.Candidate) int {
		return a.Copy.GetRangeEnd(o.objectIndex) - b.Copy.GetRangeEnd(o.objectIndex)
	})
	return video.ObjectRange{First: uint32(o.objectIndex), Count: uint32(o.planWindow([]selection.Candidate{longest}))}
}

// selectSecondReplica returns another replica for a read that has requested only one, or nothing.
// It replaces that with one disk operation, where fragments take eight.
func (o *operation) selectSecondReplica(current progress, now time.Time) []selection.Candidate {
	if !current.awaitsReplica || current.pendingCount > 1 {
		return nil
	}
	o.copies = o.appendReplicas(o.copies[:0])
	candidates := o.listCandidates(selection.Healthy, now)
	slices.SortFunc(candidates, func(a, b selection.Candidate) int { return cmp.Compare(a.Backlog, b.Backlog) })
	return candidates[:min(len(candidates), 1)]
}

// appendReplicas appends the read replicas that the operation may request.
func (o *operation) appendReplicas(output []video.Copy) []video.Copy {
	if o.output == nil {
		return output
	}
	return o.copyIndex.AppendReplicas(output, o.objectIndex)
}

func (o *operation) getObjectBytes() float64 {
	return float64(video.DataFragments * o.getFragmentSize())
}

// takeReplicaObject returns the object if a read replica has delivered it intact, and otherwise nil.
// It fails the attempts that have delivered other bytes.
func (o *operation) takeReplicaObject(expected manifest.Object) *buffer.Buffer {
	for _, attempt := range o.attempts {
		if attempt.state != received || !attempt.copy.IsReplica() {
			continue
		}
		if erasure.ChecksumObject(attempt.Data[:expected.Size]) == expected.Checksum {
			o.reader.metrics.replicaObjects.Inc()
			attempt.Buffer.Retain()
			return attempt.Buffer
		}
		o.failAttempt(attempt, transport.StatusCorrupt)
	}
	return nil
}
