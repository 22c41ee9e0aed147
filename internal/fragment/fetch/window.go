package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// maxKnownWindows bounds the windows that are remembered for one version. Reports find the others.
	maxKnownWindows     = 64
	knownWindowLifetime = 30 * time.Second
)

// Sequence describes a reader that is likely to continue with the following objects. Where disks
// are slow to position, the nodes then read a window of its blocks in one operation.
type Sequence struct {
	// ReaderID is the same for all reads of a stream, on every gateway.
	ReaderID uint32
	// End is the index after the last object that may follow. 0 means that none does.
	End int
	// UseCount is the number of times that the reader reads each object. 0 counts as 1.
	UseCount uint8
	// IsTentative marks the rendition with which an adaptive player starts.
	IsTentative bool
	// Switches is set for a rung of a ladder.
	Switches selection.SwitchForecast `cbor:",omitzero"`
	// MaxLength, unless 0, is the most objects that a new window has, as when the player is being moved to another rung.
	MaxLength int `cbor:",omitzero"`
}

// knownWindow is a window that nodes hold for a reader.
type knownWindow struct {
	readerID   uint32
	first, end int
	copies     []video.Copy
	usedAt     time.Time
	// isInterrupted means that a holder has been replaced. It may return, so each later read collects reports.
	isInterrupted bool
	// hit is the work of each object, if flash or assigned memory holds the window.
	hit model.DiskWork
}

// knownWindows lets the later reads of a window skip the reports.
type knownWindows struct {
	mutex   sync.Mutex
	windows []knownWindow // oldest first
}

// take removes and returns the reader's window that contains objectIndex or ends there.
func (k *knownWindows) take(readerID uint32, objectIndex int, now time.Time) (taken knownWindow, found bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.windows = slices.DeleteFunc(k.windows, func(known knownWindow) bool {
		if now.Sub(known.usedAt) > knownWindowLifetime {
			return true
		}
		isMatch := !found && known.readerID == readerID && known.first <= objectIndex && objectIndex <= known.end
		if isMatch {
			taken, found = known, true
		}
		return isMatch
	})
	return taken, found
}

func (k *knownWindows) add(known knownWindow) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.windows = append(slices.Delete(k.windows, 0, max(0, len(k.windows)+1-maxKnownWindows)), known)
}

// selectWindowCopies selects the primary copies of a read from nodes with slow disks, and sets
// o.window. It returns nil for other nodes.
func (o *operation) selectWindowCopies(ctx context.Context, count int) []selection.Candidate {
	if !o.reader.UsesWindows(o.placement) {
		return nil
	}
	if o.sequence.End > 0 {
		if known, found := o.layout.windows.take(o.sequence.ReaderID, o.objectIndex, o.startedAt); found {
			o.window, o.copies = known, append(o.copies[:0], known.copies...)
			// A hedge or a replacement may have handed the window to a copy whose range has ended since.
			o.copies = slices.DeleteFunc(o.copies, func(held video.Copy) bool { return !held.Contains(o.objectIndex) })
			selected := o.listCandidates(selection.Healthy, o.startedAt)
			isIntact := (len(selected) == count && !known.isInterrupted || isReplica(selected)) && !o.isWindowLost(known)
			if isIntact && o.objectIndex < known.end {
				o.setWindow(known.first, known.end)
				if o.work = known.hit; o.priority.Work != nil {
					*o.priority.Work = o.work
				}
				return selected
			}
			o.window.isInterrupted = o.objectIndex < known.end
		}
	}
	selected := o.selectByReports(ctx, count)
	o.setWindow(o.objectIndex, o.objectIndex+o.planWindow(selected))
	o.recordDiskWork(selected)
	return selected
}

// isWindowLost reports whether a node of the window may have restarted. It would reread all its
// windows at once, so the reports must select the copies again.
func (o *operation) isWindowLost(known knownWindow) bool {
	return slices.ContainsFunc(known.copies, func(held video.Copy) bool {
		peer := o.reader.getPeer(held.Node)
		return peer != nil && peer.HasFailedSince(known.usedAt)
	})
}

// selectByReports returns the copies for a new window: one read replica, or count fragments.
func (o *operation) selectByReports(ctx context.Context, count int) []selection.Candidate {
	replica, isFinal := o.findReplica(ctx)
	if !isFinal {
		o.copies = o.copyIndex.AppendSample(o.copies[:0], o.objectIndex, o.fragments, o.selector.Random)
		candidates := o.listCandidates(selection.Healthy, o.startedAt)
		o.collectReports(candidates, count)
		requestCount := o.selector.GetInitialCount(count)
		if o.window.isInterrupted {
			requestCount = selection.AddSpareHolder(candidates, requestCount)
		}
		selected := o.selector.SelectReported(candidates, requestCount, o.readPriority)
		if replica == nil {
			return selected
		}
		if !replica.Report.BeatsFragments(selected, o.getObjectBytes(), o.readPriority) {
			o.reader.metrics.avoidedReplicas.Inc()
			return selected
		}
	}
	return append(o.candidates[:0], *replica)
}

func isReplica(selected []selection.Candidate) bool {
	return len(selected) == 1 && selected[0].Copy.IsReplica()
}

// UsesWindows reports whether a read has no way around nodes that ask for windows. The objects of a
// Sequence should then be read one at a time.
func (r *Reader) UsesWindows(placement *video.Placement) bool {
	slowCount := 0
	for _, home := range placement.Homes {
		if peer := r.getPeer(home.Node); peer != nil && peer.PrefersWindows() {
			slowCount++
		}
	}
	// A lazy Reader has heard only from the nodes that it reads from.
	return r.config.Policy.Windows && (slowCount > video.TotalFragments-video.DataFragments || r.config.Lazy && slowCount > 0)
}

func (o *operation) planWindow(selected []selection.Candidate) int {
	end := o.sequence.End
	for index := range selected {
		end = min(end, selected[index].Copy.GetRangeEnd(o.objectIndex))
	}
	if end <= o.objectIndex+1 || len(selected) == 0 {
		return 1
	}
	run := selection.Run{Offsets: o.layout.Offsets[o.objectIndex : end+1], IsTentative: o.sequence.IsTentative, Jitter: 2*o.selector.Random.Float64() - 1}
	run.IsReplica, run.Switches, run.MaxLength = isReplica(selected), o.sequence.Switches, o.sequence.MaxLength
	run.IsCopy = o.priority.Background && !o.priority.Download
	return selection.PlanWindow(selected, run)
}

// setWindow makes every request name the rest of the window, so that a node that has lost the window,
// or that replaces another, reads all of it in one operation.
func (o *operation) setWindow(first, end int) {
	o.window.readerID, o.window.first, o.window.end = o.sequence.ReaderID, first, end
	o.window.copies, o.followingLengths = o.window.copies[:0], o.followingLengths[:0]
	for index := o.objectIndex + 1; index < end; index++ {
		o.followingLengths = append(o.followingLengths, uint32(o.layout.Offsets[index+1]-o.layout.Offsets[index]))
	}
	o.read.Window = selection.Window{ReaderID: o.sequence.ReaderID, UseCount: o.sequence.UseCount, FollowingLengths: o.followingLengths}
}

// getWindowBytes returns the size of the rest of the window in each selected copy.
func (o *operation) getWindowBytes(selected []selection.Candidate) int64 {
	switch {
	case isReplica(selected):
		return o.layout.SumReplicaBytes(o.objectIndex, o.window.end)
	case len(o.read.FollowingLengths) == 0:
		return int64(o.read.Length)
	}
	return o.layout.Offsets[o.window.end] - o.read.Offset
}

func (o *operation) recordDiskWork(selected []selection.Candidate) {
	for index := range selected {
		report := &selected[index].Report
		if !report.IsResident() {
			o.work.Operations, o.work.Bytes = o.work.Operations+1, o.work.Bytes+o.getWindowBytes(selected)
		} else if report.Location == selection.OnFlash {
			o.work.FlashShare += 1 / float64(len(selected))
		}
	}
	if o.work != (model.DiskWork{}) {
		o.work.WindowLength, o.work.IsReplica = 1+len(o.read.FollowingLengths), isReplica(selected)
		o.work.HasAlternative = o.work.IsReplica && len(o.appendReplicas(nil)) > 1
	}
	// Such a window is as long as the cached range, and most readers leave it early. Its objects count as they are read.
	if o.window.hit = (model.DiskWork{}); o.work.Operations == 0 && o.work.FlashShare > 0 {
		o.work.WindowLength, o.work.HitBytes = 1, int64(o.getObjectBytes())
		o.window.hit = o.work
	}
	if o.priority.Work != nil {
		*o.priority.Work = o.work
	}
}

// keepWindow remembers a read replica or count copies that hold the rest of the window, or are reading it. A hedge
// has read one block only, so the late node that it replaced continues.
func (o *operation) keepWindow(count int) {
	if len(o.read.FollowingLengths) == 0 {
		return
	}
	copies, fragments := o.window.copies[:0], selection.FragmentSet(0)
	for _, state := range [...]attemptState{received, pending} {
		for _, attempt := range o.attempts {
			isReplaced := attempt.state == pending && attempt.health != selection.Healthy
			o.window.isInterrupted = o.window.isInterrupted || isReplaced
			isUsable := attempt.state == state && !isReplaced
			if isUsable && len(copies) < count && len(attempt.FollowingLengths) > 0 && fragments&selection.GetFragments(attempt.copy) == 0 {
				copies, attempt.keepsWindow = append(copies, attempt.copy), true
				fragments |= selection.GetFragments(attempt.copy)
			}
		}
	}
	o.window.copies = copies
}
