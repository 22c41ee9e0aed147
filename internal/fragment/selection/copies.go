package selection

import (
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/format/video"
)

// SampleSize is the number of copies of one fragment that a read compares.
const SampleSize = 4

// WholeCopy is the object index that only whole copies contain. It stands for the manifest.
const WholeCopy = -1

// FragmentSet is a set of fragment indexes.
type FragmentSet uint16

// AllFragments contains every fragment index.
const AllFragments FragmentSet = 1<<video.TotalFragments - 1

// GetFragments returns the fragments for which one block of a copy stands: its own, or all for a read replica.
func GetFragments(stored video.Copy) FragmentSet {
	if stored.IsReplica() {
		return AllFragments
	}
	return 1 << stored.Fragment
}

// Add inserts fragment.
func (s *FragmentSet) Add(fragment uint8) { *s |= 1 << fragment }

// Contains reports whether fragment is in the set.
func (s FragmentSet) Contains(fragment uint8) bool { return s&(1<<fragment) != 0 }

// Count returns the size of the set.
func (s FragmentSet) Count() int { return bits.OnesCount16(uint16(s)) }

// CopyIndex finds the copies that contain an object. It caches the result for recently read
// objects, so the cost of a selection does not depend on the number of extra copies. It is safe
// for concurrent use.
type CopyIndex struct {
	Placement *video.Placement
	replicas  []video.Copy
	cache     []atomic.Pointer[objectCopies] // direct-mapped by object index
}

// objectCopies is the copies of each fragment of one object, the home copy first.
type objectCopies struct {
	objectIndex int
	byFragment  [video.TotalFragments][]video.Copy
}

// NewCopyIndex returns an index of placement.
func NewCopyIndex(placement *video.Placement) *CopyIndex {
	index := &CopyIndex{Placement: placement}
	for _, extra := range placement.Extras {
		if extra.IsReplica() {
			index.replicas = append(index.replicas, extra)
		}
	}
	index.cache = make([]atomic.Pointer[objectCopies], min(len(placement.Extras)-len(index.replicas), 256))
	return index
}

// AppendReplicas appends the read replicas that contain objectIndex. The other methods omit them.
func (x *CopyIndex) AppendReplicas(output []video.Copy, objectIndex int) []video.Copy {
	for _, replica := range x.replicas {
		if replica.Range.Contains(objectIndex) && replica.Contains(objectIndex) {
			output = append(output, replica)
		}
	}
	return output
}

func (x *CopyIndex) listCopies(objectIndex int, fragment uint8) []video.Copy {
	if len(x.cache) == 0 {
		return x.Placement.Homes[fragment : fragment+1]
	}
	slot := &x.cache[(objectIndex-WholeCopy)%len(x.cache)]
	entry := slot.Load()
	if entry == nil || entry.objectIndex != objectIndex {
		entry = &objectCopies{objectIndex: objectIndex}
		for _, copies := range [...][]video.Copy{x.Placement.Homes[:], x.Placement.Extras} {
			for _, stored := range copies {
				if stored.Range.Contains(objectIndex) && stored.Fragment < video.TotalFragments {
					entry.byFragment[stored.Fragment] = append(entry.byFragment[stored.Fragment], stored)
				}
			}
		}
		slot.Store(entry)
	}
	return entry.byFragment[fragment]
}

// AppendAll appends every copy of fragments that contains objectIndex: first one copy of each
// fragment, its home, then a second copy of each, and so on.
func (x *CopyIndex) AppendAll(output []video.Copy, objectIndex int, fragments FragmentSet) []video.Copy {
	for position, found := 0, true; found; position++ {
		found = false
		for fragment := range uint8(video.TotalFragments) {
			if copies := x.listCopies(objectIndex, fragment); fragments.Contains(fragment) && position < len(copies) {
				output, found = append(output, copies[position]), true
			}
		}
	}
	return output
}

// AppendSample appends, for each of fragments, up to SampleSize distinct copies that contain
// objectIndex. Every copy of a fragment is equally likely to be among them.
func (x *CopyIndex) AppendSample(output []video.Copy, objectIndex int, fragments FragmentSet, random *rand.Rand) []video.Copy {
	for fragment := range uint8(video.TotalFragments) {
		if !fragments.Contains(fragment) {
			continue
		}
		copies := x.listCopies(objectIndex, fragment)
		if len(copies) <= SampleSize {
			output = append(output, copies...)
			continue
		}
		// One draw from each of SampleSize strata, at a random rotation, has no repetition.
		rotation := random.IntN(len(copies))
		for stratum := range SampleSize {
			start, end := stratum*len(copies)/SampleSize, (stratum+1)*len(copies)/SampleSize
			output = append(output, copies[(rotation+start+random.IntN(end-start))%len(copies)])
		}
	}
	return output
}
