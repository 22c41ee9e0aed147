package videostate

import (
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// Operation names a kind of write in the change log. The values are a stored format, and part of the API.
type Operation string

// The operations.
const (
	OperationUpload       Operation = "upload"
	OperationRollback     Operation = "rollback"
	OperationAdopt        Operation = "adopt"
	OperationAvailability Operation = "availability"
	OperationPublicFiles  Operation = "public_files"
	OperationDelete       Operation = "delete"
	OperationUndelete     Operation = "undelete"
	// OperationPurge removes a replaced version, OperationErase a deleted one, and OperationExpire either at the end of its retention.
	OperationPurge  Operation = "purge"
	OperationErase  Operation = "erase"
	OperationExpire Operation = "expire"
	// OperationConflict marks a video that two sites may have written around a promotion.
	OperationConflict Operation = "conflict"
	// OperationUnknown replaces an entry that cannot be decoded.
	OperationUnknown Operation = "unknown"
)

// AllOperations lists the values of Operation.
var AllOperations = []Operation{
	OperationUpload, OperationRollback, OperationAdopt, OperationAvailability, OperationPublicFiles,
	OperationDelete, OperationUndelete, OperationPurge, OperationErase, OperationExpire, OperationConflict, OperationUnknown,
}

var (
	// ErrNotFound means that the state lacks the video or the version of a command.
	ErrNotFound = errors.New("not found")
	// ErrIDInUse refuses an undelete.
	ErrIDInUse = errors.New("the ID is in use")
)

// Command is one write, with all that it needs from its environment.
type Command struct {
	Action       Action
	Precondition video.Precondition
	Actor        video.Actor
	// Now is the cluster's time. It orders nothing.
	Now time.Time
	// NeedsNotices means that there is a purge hook.
	NeedsNotices bool
}

// Action is one of the following types.
type Action interface{ apply(*transition) error }

// Upload makes a new record the current one.
type Upload struct {
	Record video.Record
	// Period, unless nil, has the bounds that are not inherited.
	Period            *video.Period
	RetainReplacedFor time.Duration
}

// Rollback makes a replaced version the current one. It changes nothing if the version is current.
type Rollback struct {
	Version           video.Version
	RetainReplacedFor time.Duration
	// RecordsOrder sets video.Lifecycle.RollbackOrder.
	RecordsOrder bool
}

// Adopt records a version whose files have no record. It is retained unless MayBeCurrent and its order is the highest.
type Adopt struct {
	Record       video.Record
	MayBeCurrent bool
	RetainFor    time.Duration
}

// SetAvailability changes the period of all versions.
type SetAvailability struct {
	Availability video.Availability
	// IsForced commits it even if it is unchanged.
	IsForced bool
}

// Delete takes all versions down. Those that it does not move to the trash remain for a Remove, except the current one.
type Delete struct {
	// TrashRetention is 0 for a delete that erases, which includes the ID's trash.
	TrashRetention time.Duration
	// DeletedAt, unless zero, replaces Now as the time that the trash shows.
	DeletedAt time.Time
	// Order, unless 0, replaces Now as the lowest order of the deletion.
	Order uint64
	// MayLackVersions means that storage nodes may have versions which the state lacks, so the delete of an absent video is recorded.
	MayLackVersions bool
	// IsStateOutdated means that a rebuild may find later records, which the delete must not supersede.
	IsStateOutdated bool
}

// Undelete restores a deleted video with its replaced versions.
type Undelete struct {
	// Version is the one that was current.
	Version video.Version
}

// Remove destroys those of Records that are still retained with the same ExpiresAt.
type Remove struct {
	// Operation is OperationPurge, OperationErase or OperationExpire.
	Operation Operation
	Records   []*video.Record
	// RecordsExpiry stores that the versions have expired, so that another site does not take that for a purge.
	RecordsExpiry bool
}

// Result is the answer of a command.
type Result struct {
	// Replaced is the version that was current before an Upload, a Rollback or a Delete, or nil.
	Replaced *video.Record
}

// Events is what must be stored in one transaction with the new state. It has no Changes if that equals the old one.
type Events struct {
	Changes []Change
	// Markers are for the ID's witnesses and for Homes. A purge event is the Notice of one.
	Markers []video.Marker
	Homes   []video.Copy
	// Removals are the versions whose files are now garbage.
	Removals []Removal
	// RestrictionOrder, unless 0, makes gateways repeat the lookups whose video.Placement.GetVideoOrder is lower.
	RestrictionOrder uint64
	// ExtensionOrder, unless 0, is that of a change of the availability that forbids no further time.
	ExtensionOrder uint64
}

// Removal has the video.Marker.RemovalOrder of a version.
type Removal struct {
	Version  video.Version
	Order    uint64
	IsExpiry bool
}

// Change is an entry of the change log. It is a stored format.
type Change struct {
	ID        string    `cbor:"1,keyasint"`
	Operation Operation `cbor:"2,keyasint"`
	// UnixMicro is the cluster's time.
	UnixMicro int64 `cbor:"3,keyasint"`
	// Version is the public one that the write has made current, changed or removed, or zero.
	Version video.Version `cbor:"4,keyasint,omitzero"`
	Actor   video.Actor   `cbor:"5,keyasint,omitzero"`
	// Notices are the purge events of the write.
	Notices []video.MarkerNotice `cbor:"6,keyasint,omitempty"`
	// IsUnspread means that a marker of the video had not reached its range when the entry was appended.
	IsUnspread bool `cbor:"7,keyasint,omitempty"`
	// IsAfterExpiry marks the purge of a Version that an earlier entry has removed.
	IsAfterExpiry bool `cbor:"8,keyasint,omitempty"`
}

// NewChange returns the entry of a write of id. record may be nil.
func NewChange(id string, operation Operation, record *video.Record, actor video.Actor, now time.Time) Change {
	change := Change{ID: id, Operation: operation, UnixMicro: now.UnixMicro(), Actor: actor}
	if record != nil {
		change.Version = record.GetPublicVersion()
	}
	return change
}

// AddNotices takes them from the markers of the write, in which equal ones are adjacent.
func (c *Change) AddNotices(markers []video.Marker) {
	for index := range markers {
		if notice := markers[index].Notice; notice != nil {
			c.Notices = append(c.Notices, *notice)
		}
	}
	c.Notices = slices.Compact(c.Notices)
}
