package video

import "time"

// Lifecycle is the part of a record that changes after its upload. Each change raises the commit order.
type Lifecycle struct {
	// Availability of the current version governs all versions of the video. Later versions inherit it.
	Availability Availability `cbor:"1,keyasint,omitzero"`
	// LinksUntil is the last CreatedAt whose playback paths an undelete has restored, as an order. Later versions inherit it.
	LinksUntil uint64 `cbor:"2,keyasint,omitzero"`
	// Deletion is set while the record is in the trash as the version that was current.
	Deletion Deletion `cbor:"3,keyasint,omitzero"`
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
