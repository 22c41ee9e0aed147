package video

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// maxLinkExceptionCount bounds the size of a record. Beyond it, the oldest links end.
const maxLinkExceptionCount, orderRangeBytes = 256, 16

// Lifecycle is the part of a record that changes after its upload. Each change raises the commit order.
type Lifecycle struct {
	// Availability of the current version governs all versions of the video. Later versions inherit it.
	Availability Availability `cbor:"1,keyasint,omitzero"`
	// LinkGaps has the times in which other videos may have had the ID before an undelete. Later versions inherit it.
	LinkGaps LinkGaps `cbor:"4,keyasint,omitzero"`
	// LinkExceptions has the times of this video that lie within the joined gap, as pairs of little-endian orders.
	LinkExceptions cbor.ByteString `cbor:"9,keyasint,omitempty"`
	// RollbackOrder is the commit order of the video's last rollback since format level 6, or 0. Later versions inherit it.
	RollbackOrder uint64 `cbor:"12,keyasint,omitempty"`
	// UndeletedAt is the time of a client's last undelete of the video in Unix nanoseconds, or 0. Later versions inherit it.
	UndeletedAt uint64 `cbor:"13,keyasint,omitempty"`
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

// AddLinkGap is LinkGaps.Add without the loss of the orders between two joined gaps.
func (l *Lifecycle) AddLinkGap(gap OrderRange) {
	if oldest, next := l.LinkGaps[len(l.LinkGaps)-1], l.LinkGaps[len(l.LinkGaps)-2]; oldest.Last > 0 && oldest.Last < next.After {
		exceptions := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte(l.LinkExceptions), oldest.Last), next.After)
		l.LinkExceptions = cbor.ByteString(exceptions[max(0, len(exceptions)-maxLinkExceptionCount*orderRangeBytes):])
	}
	l.LinkGaps.Add(gap)
}

// IsInLinkGap reports whether order may be the creation of another video with the ID.
func (l *Lifecycle) IsInLinkGap(order uint64) bool {
	for pair := range slices.Chunk([]byte(l.LinkExceptions), orderRangeBytes) {
		if len(pair) == orderRangeBytes && binary.LittleEndian.Uint64(pair) < order && order <= binary.LittleEndian.Uint64(pair[8:]) {
			return false
		}
	}
	return l.LinkGaps.Contains(order)
}

// Deletion describes the delete that has moved a video to the trash.
type Deletion struct {
	DeletedAt time.Time `cbor:"1,keyasint"`
	Actor     Actor     `cbor:"2,keyasint,omitzero"`
	// RepeatedAt is the time of the last delete that has found the video in the trash.
	RepeatedAt time.Time `cbor:"3,keyasint,omitzero"`
	// OtherActor is that of the first such delete with another token than Actor's.
	OtherActor Actor `cbor:"4,keyasint,omitzero"`
	// ChangeOrder is that of the last such delete or restriction of the availability, or 0.
	ChangeOrder uint64 `cbor:"5,keyasint,omitempty"`
	// IsWithdrawalLocal means that no client has withdrawn the video, but another site has removed this version of it.
	IsWithdrawalLocal bool `cbor:"6,keyasint,omitempty"`
}

// GetVideoAvailability returns Availability without a withdrawal that applies to this version alone.
func (l *Lifecycle) GetVideoAvailability() Availability {
	return Availability{Period: l.Availability.Period, IsWithdrawn: l.Availability.IsWithdrawn && !l.Deletion.IsWithdrawalLocal}
}

// AddDeletes returns d with the deletes of other as repetitions, unless they are earlier and have the same token.
func (d Deletion) AddDeletes(other Deletion) Deletion {
	for _, actor := range []Actor{other.Actor, other.OtherActor} {
		if d.OtherActor == (Actor{}) && actor.TokenName != d.Actor.TokenName {
			d.OtherActor = actor
		}
	}
	if other.GetLastTime().After(d.GetLastTime()) {
		d.RepeatedAt = other.GetLastTime()
	}
	return d
}

// Merge returns the earlier of two deletions, either of which may be zero, with the deletes of the other.
func (d Deletion) Merge(other Deletion) Deletion {
	if d.IsZero() || !other.IsZero() && other.DeletedAt.Before(d.DeletedAt) {
		d, other = other, d
	}
	d.ChangeOrder = max(d.ChangeOrder, other.ChangeOrder)
	return d.AddDeletes(other)
}

// GetLastTime returns that of the last delete.
func (d Deletion) GetLastTime() time.Time { return cmp.Or(d.RepeatedAt, d.DeletedAt) }

// IsZero reports whether there is no such delete.
func (d Deletion) IsZero() bool { return d.DeletedAt.IsZero() }

// HeldAvailability is the availability of a video that is in the trash of another cluster only. An upload inherits it until ExpiresAt.
type HeldAvailability struct {
	Availability Availability `cbor:"1,keyasint"`
	ExpiresAt    time.Time    `cbor:"2,keyasint"`
}

// Actor is the origin of a write. It is zero for the controller and for commands that use the catalog directly.
type Actor struct {
	TokenName string `cbor:"1,keyasint,omitempty"`
	Address   string `cbor:"2,keyasint,omitempty"`
	// ObjectDelete is set for the delete of a video through one of its S3 keys.
	ObjectDelete ObjectDelete `cbor:"3,keyasint,omitzero"`
}

// ObjectDelete keeps the other S3 keys of a version readable while it is in the trash.
type ObjectDelete struct {
	Key string `cbor:"1,keyasint"`
	// PreviousOrder is that of the ID's previous delete, or 0.
	PreviousOrder uint64 `cbor:"2,keyasint,omitempty"`
	// LogPosition is that of the last write of the key's directory before the delete.
	LogPosition int64 `cbor:"3,keyasint,omitempty"`
	// AwaitsErasure means that the gateway has no trash, so the version is stored only for its other keys.
	AwaitsErasure bool `cbor:"4,keyasint,omitempty"`
}
