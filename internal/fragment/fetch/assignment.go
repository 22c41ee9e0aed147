package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Assignment is all that a process without the manifest needs to read one object. Its size does not
// depend on the length of the video, and its times are relative, so clocks need not agree.
type Assignment struct {
	VideoID     string
	Version     video.Version
	Homes       packedCopies
	Extras      packedCopies // a sample of those that contain the object
	ObjectIndex int
	Object      manifest.Object
	// Offset is that of the object's block. BlockLengths has that block and those that a window may include.
	Offset       int64
	BlockLengths packedLengths
	// RangeOffsets has the offsets of the blocks at which the ranges of Extras begin and end, by object index.
	RangeOffsets map[int]int64
	Slack        time.Duration
	Sequence     Sequence
	Window       *PortableWindow
}

// AssignmentResult is what the process that has the manifest learns from a read elsewhere.
type AssignmentResult struct {
	Work   model.DiskWork
	Window *PortableWindow
	// HasFoundBadCopy means that a copy has turned out to be missing or corrupt, so the placement may be outdated.
	HasFoundBadCopy bool `cbor:",omitempty"`
}

// PortableWindow is a knownWindow between two processes.
type PortableWindow struct {
	First, End    int
	Copies        packedCopies
	Age           time.Duration
	IsInterrupted bool
	Hit           model.DiskWork `cbor:",omitzero"`
}

func (l *Layout) exportWindow(readerID uint32, objectIndex int) *PortableWindow {
	now := time.Now()
	known, found := l.windows.take(readerID, objectIndex, now)
	if !found {
		return nil
	}
	return &PortableWindow{First: known.first, End: known.end, Copies: known.copies, Age: now.Sub(known.usedAt), IsInterrupted: known.isInterrupted, Hit: known.hit}
}

// ImportWindow remembers the window of an Assignment or of its result, which may be nil.
func (l *Layout) ImportWindow(readerID uint32, window *PortableWindow) {
	if window != nil {
		l.windows.add(knownWindow{
			readerID: readerID, first: window.First, end: window.End, copies: window.Copies,
			usedAt: time.Now().Add(-window.Age), isInterrupted: window.IsInterrupted, hit: window.Hit,
		})
	}
}

// NewAssignment describes the read of an object. It moves the reader's window into the result, so the
// caller must pass ImportWindow the window that comes back or, after a failure, that of the Assignment.
func (r *Reader) NewAssignment(placement *video.Placement, layout *Layout, objectIndex int, priority Priority) *Assignment {
	sequence := priority.Sequence
	sequence.End = min(sequence.End, len(layout.Offsets)-1)
	assignment := &Assignment{
		VideoID: placement.ID, Version: placement.Version, Homes: placement.Homes[:], Extras: r.sampleExtras(layout.getCopyIndex(placement), objectIndex),
		ObjectIndex: objectIndex, Object: layout.Manifest.Objects[objectIndex], Offset: layout.Offsets[objectIndex],
		RangeOffsets: map[int]int64{}, Slack: time.Until(priority.Deadline), Sequence: sequence,
	}
	if sequence.End > 0 {
		assignment.Window = layout.exportWindow(sequence.ReaderID, objectIndex)
	}
	end := max(objectIndex+1, min(sequence.End, objectIndex+selection.MaxWindowBlocks))
	assignment.BlockLengths = make(packedLengths, 0, end-objectIndex)
	for index := objectIndex; index < end; index++ {
		assignment.BlockLengths = append(assignment.BlockLengths, uint32(layout.Offsets[index+1]-layout.Offsets[index]))
	}
	copies := assignment.Extras
	if assignment.Window != nil {
		copies = slices.Concat(copies, assignment.Window.Copies)
	}
	for _, stored := range copies {
		assignment.addRangeOffset(layout, int(stored.Range.First))
		for covered := range stored.Objects.Ranges() {
			assignment.addRangeOffset(layout, int(covered.First))
			assignment.addRangeOffset(layout, covered.End())
		}
	}
	return assignment
}

func (a *Assignment) addRangeOffset(layout *Layout, objectIndex int) {
	if 0 < objectIndex && objectIndex < a.ObjectIndex {
		a.RangeOffsets[objectIndex] = layout.Offsets[objectIndex]
	}
}

// sampleExtras returns the read replicas of an object, and as many other extra copies as one read compares.
func (r *Reader) sampleExtras(index *selection.CopyIndex, objectIndex int) []video.Copy {
	if len(index.Placement.Extras) == 0 {
		return nil
	}
	sample := index.AppendSample(nil, objectIndex, selection.AllFragments, r.newSelector().Random)
	sample = slices.DeleteFunc(sample, func(stored video.Copy) bool { return stored == index.Placement.GetHome(stored) })
	return index.AppendReplicas(sample, objectIndex)
}

// sparseLayouts saves a long ladder's reads 100 kB of garbage each.
var sparseLayouts = sync.Pool{New: func() any { return new(Layout) }}

// newLayout returns a Layout from sparseLayouts. It has no manifest, and its Offsets are valid only where this read uses them.
func (a *Assignment) newLayout() (*Layout, error) {
	end := a.ObjectIndex + len(a.BlockLengths)
	if a.ObjectIndex < 0 || len(a.BlockLengths) == 0 || len(a.Homes) != video.TotalFragments || max(end, a.Sequence.End) > manifest.MaxObjectCount {
		return nil, fmt.Errorf("invalid assignment: object_index=%d block_count=%d home_count=%d sequence_end=%d", a.ObjectIndex, len(a.BlockLengths), len(a.Homes), a.Sequence.End)
	}
	layout := sparseLayouts.Get().(*Layout)
	count := max(end, a.Sequence.End) + 1
	layout.Offsets = slices.Grow(layout.Offsets[:0], count)[:count]
	layout.Offsets[0] = 0
	for index, offset := range a.RangeOffsets {
		if 0 <= index && index < a.ObjectIndex {
			layout.Offsets[index] = offset
		}
	}
	layout.Offsets[a.ObjectIndex] = a.Offset
	for position, length := range a.BlockLengths {
		layout.Offsets[a.ObjectIndex+position+1] = layout.Offsets[a.ObjectIndex+position] + int64(length)
	}
	layout.ImportWindow(a.Sequence.ReaderID, a.Window)
	return layout, nil
}

var errTooFewCopies = errors.New("too few of the assigned copies are on healthy nodes")

// assignedPlacement ends a read that would wait for a newer placement, which only the assigning process can obtain.
type assignedPlacement struct {
	video.Placement
	cancel context.CancelCauseFunc
}

func (p *assignedPlacement) PollPlacement() *video.Placement {
	p.cancel(errTooFewCopies)
	return &p.Placement
}

// ReadAssignment returns the verified object, which the caller must release. It fails as soon as
// the healthy copies do not suffice. receivedAt is the arrival of the assignment.
func (r *Reader) ReadAssignment(ctx context.Context, assignment *Assignment, receivedAt time.Time) (_ *buffer.Buffer, result AssignmentResult, _ error) {
	layout, err := assignment.newLayout()
	if err != nil {
		return nil, result, err
	}
	defer func() {
		*layout = Layout{Offsets: layout.Offsets}
		sparseLayouts.Put(layout)
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	source := &assignedPlacement{cancel: cancel}
	source.ID, source.Version, source.Homes, source.Extras = assignment.VideoID, assignment.Version, [video.TotalFragments]video.Copy(assignment.Homes), assignment.Extras
	priority := Priority{Deadline: receivedAt.Add(assignment.Slack), Source: source, Sequence: assignment.Sequence, Work: &result.Work}
	badCopyCount := r.countBadCopies(&source.Placement)
	object, err := r.startBlockOperation(&source.Placement, layout, assignment.ObjectIndex, priority).readObject(ctx, assignment.Object)
	result.Window = layout.exportWindow(assignment.Sequence.ReaderID, assignment.ObjectIndex)
	result.HasFoundBadCopy = r.countBadCopies(&source.Placement) > badCopyCount
	return object, result, err
}

func (r *Reader) countBadCopies(placement *video.Placement) (count int) {
	now := time.Now()
	for _, copies := range [...][]video.Copy{placement.Homes[:], placement.Extras} {
		for _, stored := range copies {
			if r.badCopies.contains(placement.Version, stored, now) {
				count++
			}
		}
	}
	return count
}
