package video

import "math/rand/v2"

const (
	// MaxRunCount limits the runs in one record.
	MaxRunCount = 48
	// ReplicaHeaderBytes approximates the header of a replica's file.
	ReplicaHeaderBytes = 128
)

// NewReplicaID returns a random nonzero CopyID of 32 bits, which keeps records small. It has to be
// unique only among one version's replicas on one node, and a collision would lose only a replica.
func NewReplicaID() CopyID { return CopyID(rand.Uint32() | 1) }

// NewAlternateID is NewReplicaID for an alternate replica.
func NewAlternateID() CopyID { return max(NewReplicaID()-1, 2) }

// IsAlternate reports whether the copy is a read replica that duplicates a primary one on another node, so that reads
// can take the shorter queue. Its ID is even. Only the controller tells them apart: it assigns none to a cache.
func (c Copy) IsAlternate() bool { return c.IsReplica() && c.ID%2 == 0 && c.ID != 0 }

// Run is the consecutive objects that hold the segments of one rendition, or of a whole single file.
type Run struct {
	Segments ObjectRange
	// SegmentBytes is the mean size of one of them in a read replica.
	SegmentBytes uint32
	// IsAuxiliary marks audio and subtitles, which a player requests beside one of the other runs.
	IsAuxiliary bool
}

// GetBytes returns the size of the run in a read replica.
func (r Run) GetBytes() int64 { return int64(r.Segments.Count) * int64(r.SegmentBytes) }

// CountShared returns the number of objects in both ranges, neither of which may be whole.
func (r ObjectRange) CountShared(other ObjectRange) int {
	return max(0, min(r.End(), other.End())-int(max(r.First, other.First)))
}

// EstimateCopyBytes returns the approximate size of a copy of the version.
func (p *Placement) EstimateCopyBytes(stored Copy) int64 {
	switch {
	case stored.Range.IsWhole():
		return p.FragmentBytes
	case !stored.IsReplica():
		return p.FragmentBytes * int64(stored.Range.Count) / int64(max(1, p.ObjectCount))
	}
	byteCount := int64(ReplicaHeaderBytes)
	for covered := range stored.Objects.Ranges() {
		for _, run := range p.Runs {
			byteCount += int64(covered.CountShared(run.Segments)) * int64(run.SegmentBytes)
		}
	}
	return byteCount
}

// ByteRange is the logical offsets from Start up to End of one copy.
type ByteRange struct {
	_          struct{} `cbor:",toarray"`
	Key        CopyKey
	Start, End int64
}

// GetLength returns the number of bytes.
func (r ByteRange) GetLength() int64 { return r.End - r.Start }
