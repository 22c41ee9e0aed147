package video

import (
	"slices"
	"time"
)

// Lifecycle is the part of a record that changes after its upload. Each change raises the commit order.
type Lifecycle struct {
	// Availability of the current version governs all versions of the video. Later versions inherit it.
	Availability Availability `cbor:"1,keyasint,omitzero"`
	// LinkGaps has the times in which other videos may have had the ID before an undelete. Later versions inherit it.
	LinkGaps LinkGaps `cbor:"4,keyasint,omitzero"`
	// Deletion is set while the record is in the trash as the version that was current.
	Deletion Deletion `cbor:"3,keyasint,omitzero"`
}

// OrderRange is the commit orders above After, up to Last.
type OrderRange struct {
	_           struct{} `cbor:",toarray"`
	After, Last uint64
}

// LinkGaps is in descending order. Its unused elements are zero.
type LinkGaps [4]OrderRange

// Add takes the latest range. If there is no room, it joins the two oldest, and so includes the orders between them.
func (g *LinkGaps) Add(gap OrderRange) {
	oldest := g[len(g)-1]
	copy(g[1:], g[:])
	if g[0] = gap; oldest.Last > 0 {
		g[len(g)-1].After = oldest.After
	}
}

// Contains reports whether any range has order.
func (g *LinkGaps) Contains(order uint64) bool {
	return slices.ContainsFunc(g[:], func(gap OrderRange) bool { return gap.After < order && order <= gap.Last })
}

// Deletion describes the delete that has moved a video to the trash.
type Deletion struct {
	DeletedAt time.Time `cbor:"1,keyasint"`
	Actor     Actor     `cbor:"2,keyasint,omitzero"`
}

// IsZero reports whether there is no such delete.
func (d Deletion) IsZero() bool { return d.DeletedAt.IsZero() }

// Actor is the origin of a write. It is zero for the controller and for commands that use the catalog directly.
type Actor struct {
	TokenName string `cbor:"1,keyasint,omitempty"`
	Address   string `cbor:"2,keyasint,omitempty"`
}
