package video

import (
	"slices"
	"time"
)

// ObjectRange is the object indexes [First, First+Count). The zero value covers every object.
type ObjectRange struct {
	First, Count uint32
}

// IsWhole reports whether the range covers every object.
func (r ObjectRange) IsWhole() bool { return r.Count == 0 }

// End returns the index after the last object of a range that is not whole.
func (r ObjectRange) End() int { return int(r.First) + int(r.Count) }

// Contains reports whether the range covers objectIndex.
func (r ObjectRange) Contains(objectIndex int) bool {
	return r.IsWhole() || (objectIndex >= int(r.First) && objectIndex < r.End())
}

// Copy is one durable file: of one fragment, or a read replica. Only whole copies contain the manifest.
type Copy struct {
	Node     NodeID
	Fragment uint8
	ID       CopyID
	Range    ObjectRange
	// Objects is set only for a read replica, whose Range is the bounds of this set.
	Objects ObjectSet `cbor:",omitempty"`
}

// Key returns the name of the copy's file on its node.
func (c Copy) Key(version Version) CopyKey {
	return CopyKey{Version: version, Fragment: c.Fragment, ID: c.ID}
}

// Record is the catalog entry of one version of a video.
type Record struct {
	ID           string
	Version      Version
	CreatedAt    time.Time
	Size         int64 // bytes of the uploaded source
	SHA256       [32]byte
	Duration     time.Duration
	SegmentCount int
	ObjectCount  int
	// FragmentBytes is the size of the blocks and the manifest in one whole copy.
	FragmentBytes    int64
	ManifestChecksum uint64
	// Generation increases with every change of Homes or of the extra copies, and with
	// each commit and rollback; see GetCommitOrder.
	Generation uint64
	// Homes[i] is the whole copy of fragment i that counts toward durability.
	Homes [TotalFragments]Copy
	// Origin is the version that this one was converted from, or zero. Version always identifies the files.
	Origin Version
	// FirstCreatedAt is the CreatedAt of the first version since the ID was last deleted. It is zero if
	// that version was committed while a node ran v0.5.0 or earlier.
	FirstCreatedAt time.Time
	// SourceName is the name whose hash ends the ID, or empty; see SelectSourceName. Later versions inherit it.
	SourceName string `cbor:",omitempty"`
	// ExpiresAt is zero for the current version. A replaced or deleted version is retained until then.
	ExpiresAt time.Time
	Lifecycle `cbor:"Lifecycle,omitzero"`
	// ReplicaSection is the catalog's encoding of a Placement's runs and read replicas. It is here so
	// that every transaction that rewrites the record retains them.
	ReplicaSection string `cbor:"-"`
}

// Placement is a record with its extra copies. It is immutable once shared.
type Placement struct {
	Record
	// Extras are further copies of fragments, and read replicas.
	Extras []Copy
	// Runs is nil until the controller has read them from the manifest, and empty if nothing can have a replica.
	Runs []Run `cbor:"-"`
	// IsUndecodable marks the entry of a listing that has only its ID, because the catalog's keys are malformed.
	IsUndecodable bool `cbor:"-"`
	// Only the catalog's lookup of a retained version sets these. VideoOrder is the commit order of the current version, or of the delete.
	IsTrashed  bool   `cbor:"-"`
	VideoOrder uint64 `cbor:"-"`
}

// GetVideoOrder returns an order up to which the placement reflects all changes of its video's availability and all deletes.
func (p *Placement) GetVideoOrder() uint64 { return max(p.VideoOrder, p.GetCommitOrder()) }

// ListCopies returns the home copies in fragment order, followed by the extra copies.
func (p *Placement) ListCopies() []Copy { return slices.Concat(p.Homes[:], p.Extras) }

// GetHome returns the home of the copy's fragment, or the zero Copy for a read replica.
func (r *Record) GetHome(stored Copy) Copy {
	if stored.IsReplica() {
		return Copy{}
	}
	return r.Homes[stored.Fragment]
}

// Reference identifies one version of one video; ID selects the catalog shard.
type Reference struct {
	ID      string
	Version Version
}

// Reference returns the record's identity.
func (r *Record) Reference() Reference { return Reference{ID: r.ID, Version: r.Version} }

// Premiere is an announced peak of demand for one video.
type Premiere struct {
	VideoID         string
	StartsAt        time.Time
	Ramp            time.Duration
	ExpectedViewers int
	// VideoCreatedAt is the CreatedAt of the version for which it was announced, or zero if v0.6.0 stored it.
	VideoCreatedAt time.Time
}

// IsSameFile compares two copies of one version without their ranges, which inventories lack.
func (c Copy) IsSameFile(other Copy) bool {
	return c.Node == other.Node && c.Fragment == other.Fragment && c.ID == other.ID
}
