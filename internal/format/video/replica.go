package video

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
)

const (
	// ReplicaFragment is the Fragment of a read replica: an extra copy that holds whole, uncoded
	// objects. It is no index of Record.Homes.
	ReplicaFragment = TotalFragments
	// MaxReplicaObjectBytes limits each object of a read replica.
	MaxReplicaObjectBytes = 32 << 20
)

// NewReplica returns a read replica of ranges, which must contain at least one object.
func NewReplica(node NodeID, id CopyID, ranges ...ObjectRange) Copy {
	objects := NewObjectSet(ranges...)
	return Copy{Node: node, Fragment: ReplicaFragment, ID: id, Range: objects.GetBounds(), Objects: objects}
}

// IsReplica reports whether the copy is a read replica.
func (c Copy) IsReplica() bool { return c.Fragment == ReplicaFragment }

// IsReplica reports whether the file is a read replica.
func (k CopyKey) IsReplica() bool { return k.Fragment == ReplicaFragment }

// Contains reports whether the copy has a block for objectIndex.
func (c Copy) Contains(objectIndex int) bool { return c.GetRangeEnd(objectIndex) > objectIndex }

// GetRangeEnd returns the first index from objectIndex on for which the copy has no block.
func (c Copy) GetRangeEnd(objectIndex int) int {
	switch {
	case c.IsReplica():
		for covered := range c.Objects.Ranges() {
			if covered.Contains(objectIndex) {
				return covered.End()
			}
		}
	case c.Range.IsWhole():
		return math.MaxInt
	case c.Range.Contains(objectIndex):
		return c.Range.End()
	}
	return objectIndex
}

// ObjectSet is a set of object indexes. It is comparable, and its zero value is empty.
type ObjectSet struct {
	// encoded has two varints for each range, in ascending order: its distance from the end of the
	// previous range, which is positive after the first, and its positive count.
	encoded string
}

// NewObjectSet returns the union of ranges. A range with Count 0 adds nothing.
func NewObjectSet(ranges ...ObjectRange) ObjectSet {
	var merged []ObjectRange
	for _, added := range slices.SortedFunc(slices.Values(ranges), func(a, b ObjectRange) int { return cmp.Compare(a.First, b.First) }) {
		if last := len(merged) - 1; last >= 0 && int(added.First) <= merged[last].End() {
			merged[last].Count = max(merged[last].Count, uint32(added.End())-merged[last].First)
		} else if added.Count > 0 {
			merged = append(merged, added)
		}
	}
	var encoded []byte
	end := 0
	for _, covered := range merged {
		encoded, end = appendRange(encoded, end, covered), covered.End()
	}
	return ObjectSet{string(encoded)}
}

func appendRange(encoded []byte, previousEnd int, added ObjectRange) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(int(added.First)-previousEnd)), uint64(added.Count))
}

// Ranges yields the maximal ranges of the set in ascending order.
func (s ObjectSet) Ranges() iter.Seq[ObjectRange] {
	return func(yield func(ObjectRange) bool) {
		for rest, end := []byte(s.encoded), uint64(0); ; {
			distance, distanceLength := binary.Uvarint(rest)
			count, countLength := binary.Uvarint(rest[max(distanceLength, 0):])
			if distanceLength <= 0 || count == 0 || max(distance, count, end+distance+count) > math.MaxInt32 ||
				!yield(ObjectRange{First: uint32(end + distance), Count: uint32(count)}) {
				return
			}
			rest, end = rest[distanceLength+countLength:], end+distance+count
		}
	}
}

// GetBounds returns the smallest range that contains the set.
func (s ObjectSet) GetBounds() (bounds ObjectRange) {
	for covered := range s.Ranges() {
		if bounds.Count == 0 {
			bounds.First = covered.First
		}
		bounds.Count = uint32(covered.End()) - bounds.First
	}
	return bounds
}

// ListIndexes returns the object indexes in ascending order.
func (s ObjectSet) ListIndexes() (indexes []int) {
	for covered := range s.Ranges() {
		for index := int(covered.First); index < covered.End(); index++ {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// MarshalBinary returns the stored form, about 3 bytes for each range. It never fails.
func (s ObjectSet) MarshalBinary() ([]byte, error) { return []byte(s.encoded), nil }

// UnmarshalBinary accepts only what MarshalBinary returns.
func (s *ObjectSet) UnmarshalBinary(data []byte) error {
	parsed, canonical, end := ObjectSet{string(data)}, make([]byte, 0, 64), 0
	for covered := range parsed.Ranges() {
		if end > 0 && int(covered.First) == end {
			break
		}
		canonical, end = appendRange(canonical, end, covered), covered.End()
	}
	if string(canonical) != parsed.encoded {
		return fmt.Errorf("invalid object set %.40x: expected ascending, separate ranges", data)
	}
	*s = parsed
	return nil
}
