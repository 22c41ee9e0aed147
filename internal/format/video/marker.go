package video

import (
	"math"
	"strings"

	"github.com/zeebo/xxh3"
)

// NoFragment is the Key.Fragment of a marker on a node that is no home of the version.
const NoFragment = 255

// UncommittedRemovalOrder is the Marker.RemovalOrder of a version that never had a record, such as an aborted upload.
const UncommittedRemovalOrder = math.MaxInt64

// Marker is a storage node's note of a write to one video. It is written after the catalog's
// transaction, and read only to rebuild the catalog. Markers may be repeated, and merged in any order.
type Marker struct {
	Key     CopyKey `cbor:"1,keyasint"`
	VideoID string  `cbor:"2,keyasint"`
	// CommitOrder is 0 unless the version was the current one. With IsDeleted it is the order of the ID's deletion.
	CommitOrder uint64 `cbor:"3,keyasint,omitempty"`
	IsDeleted   bool   `cbor:"4,keyasint,omitempty"`
	// Record is in the catalog's format. Only commits, rollbacks and pulls have one.
	Record []byte `cbor:"5,keyasint,omitempty"`
	// WrittenAt is in Unix seconds. The storage node sets it, and uses it for expiry only.
	WrittenAt     int64          `cbor:"6,keyasint,omitempty"`
	PatternChange *PatternChange `cbor:"7,keyasint,omitempty"`
	// DeletesEarlierVersions means that every version up to CommitOrder is deleted. v0.5.0 could give
	// an upload after the deletion a lower order, so its markers do not prove that.
	DeletesEarlierVersions bool          `cbor:"8,keyasint,omitempty"`
	Notice                 *MarkerNotice `cbor:"9,keyasint,omitempty"`
	// RemovalOrder, with IsDeleted, is at least the version's commit order and the time of its removal. A
	// higher commit order shows that the removal was never acknowledged, and that a rebuild has undone it.
	// Markers of v0.5.0 have none, and are final.
	RemovalOrder uint64  `cbor:"10,keyasint,omitempty"`
	Hiding       *Hiding `cbor:"11,keyasint,omitempty"`
	// NeedsNotices, with IsDeleted, means that a gateway with a purge hook deleted the ID during a rebuild.
	NeedsNotices bool `cbor:"12,keyasint,omitempty"`
	// Incarnation is that of the catalog which the marker describes. The storage node's log has it, unless v0.6.0 wrote that.
	// A listing has it only with a Record, and only if it exceeds the RebuiltIncarnation of the node's roster.
	Incarnation *uint64 `cbor:"13,keyasint,omitempty"`
	// IsDiscarded, which only a listing has, means that a rebuild was completed without the marker. It
	// proves no write, but still locates its copy.
	IsDiscarded bool `cbor:"14,keyasint,omitempty"`
	// TakedownAfter, in the marker of a delete during a rebuild, is the incarnation of the last rebuild that had ended, or 0.
	// Until another one ends there is no upload, so all versions of the ID are deleted, whatever their orders are.
	TakedownAfter *uint64 `cbor:"15,keyasint,omitempty"`
	// Request is that of the write, if it had an idempotency key. A listing has it in a marker without any other content.
	Request *UsedRequest `cbor:"16,keyasint,omitempty"`
	// DenyList is the whole list of VideoID after a change.
	DenyList *DenyList `cbor:"17,keyasint,omitempty"`
	// IsTrash, with IsDeleted and without a version, means that the versions up to CommitOrder are in the trash.
	IsTrash bool `cbor:"18,keyasint,omitempty"`
	// Availability is that of Record, if the write has changed the period of an existing video.
	Availability *Availability `cbor:"19,keyasint,omitempty"`
	// HasReservedIncarnations, with TakedownAfter, means that every later rebuild leaves a higher incarnation in the rosters.
	// After a marker of v0.7.0, a downgrade may have dropped that.
	HasReservedIncarnations bool `cbor:"30,keyasint,omitempty"`
	// IsMove, which only a log has, means that Record repeats the homes after a move. The next such marker of Key supersedes it.
	IsMove bool `cbor:"31,keyasint,omitempty"`
	// ReservingHistory, which only a log has, identifies a catalog that uses Incarnation. Such a marker describes no write.
	ReservingHistory uint64 `cbor:"32,keyasint,omitempty"`
	// TakedownActor, with TakedownAfter and IsTrash, is that of the delete.
	TakedownActor *Actor `cbor:"33,keyasint,omitempty"`
	// RequestedPeriod precedes the commit of an upload with a period. Such a marker describes no write, and only an adoption reads it.
	RequestedPeriod *RequestedPeriod `cbor:"34,keyasint,omitempty"`
}

// RequestedPeriod has the bounds that an upload names.
type RequestedPeriod struct {
	_       struct{} `cbor:",toarray"`
	Version Version
	Period  Period
}

// UsedRequest identifies a request whose further attempts must have no effect.
type UsedRequest struct {
	_  struct{} `cbor:",toarray"`
	ID Version
	// UsedAt is the cluster's time in Unix seconds.
	UsedAt int64
}

// HasOnlyRequest reports whether the marker has a Request, and describes no write.
func (m *Marker) HasOnlyRequest() bool {
	return m.Request != nil && m.Key.Version == (Version{}) && !m.IsDeleted && m.Hiding == nil && m.Notice == nil && m.DenyList == nil
}

// EstimateEncodedBytes returns about the marker's size in a message.
func (m *Marker) EstimateEncodedBytes() int {
	const fixedBytes, bytesPerHash = 150, 9
	byteCount := fixedBytes + len(m.VideoID) + len(m.Record)
	var patterns []string
	if m.PatternChange != nil {
		patterns = m.PatternChange.Patterns
	} else if m.Hiding != nil {
		patterns, byteCount = m.Hiding.Patterns, byteCount+bytesPerHash*len(m.Hiding.UnaffectedHashes)
	}
	for _, pattern := range patterns {
		byteCount += len(pattern) + 1
	}
	if m.DenyList != nil {
		byteCount += m.DenyList.CountBytes() + 4*len(m.DenyList.Entries)
	}
	return byteCount
}

// PatternChange records the patterns of a version's PublicFiles.
type PatternChange struct {
	_ struct{} `cbor:",toarray"`
	// Order increases with each change of one version, like a commit order.
	Order    int64
	Checksum uint64
	Patterns []string // may be omitted if they exceed 4 KiB
}

// MarkerNotice records that an event for the purge hook was created or delivered.
type MarkerNotice struct {
	ID            uint64  `cbor:"1,keyasint"`
	Event         string  `cbor:"2,keyasint,omitempty"`
	PublicVersion Version `cbor:"3,keyasint"`
	IsDelivered   bool    `cbor:"4,keyasint,omitempty"`
}

// Hiding is a client's request, while the catalog may lack versions, to hide files in all versions of a video.
type Hiding struct {
	ID       uint64   `cbor:"1,keyasint"`
	Patterns []string `cbor:"2,keyasint,omitempty"`
	// NeedsNotices means that the gateway has a purge hook.
	NeedsNotices bool `cbor:"3,keyasint,omitempty"`
	// IsApplied means that each version has the marker of its changed patterns.
	IsApplied bool `cbor:"4,keyasint,omitempty"`
	// Order is set, and Patterns are kept, if it was applied after a rebuild. A later one applies it to the earlier versions that it finds.
	Order int64 `cbor:"5,keyasint,omitempty"`
	// IsRestriction, which requires an Order, means that it hides all files except those of Patterns.
	IsRestriction bool `cbor:"6,keyasint,omitempty"`
	// UnaffectedHashes has HashVersionPatterns of versions in which it selected no public file. It needs no exclusion in those patterns.
	UnaffectedHashes []uint64 `cbor:"7,keyasint,omitempty"`
}

// HashVersionPatterns identifies the public files of a version, also after its conversion.
func HashVersionPatterns(record *Record, patterns []string) uint64 {
	return xxh3.HashString(record.GetPublicVersion().String() + strings.Join(patterns, "\x00"))
}

// HideInPatterns returns the stored patterns of a version without the hidden files.
func (h *Hiding) HideInPatterns(stored []string) []string {
	if !h.IsRestriction {
		return ExcludePatterns(stored, h.Patterns)
	}
	allowed, err := parsePatterns(h.Patterns)
	if err != nil {
		return []string{}
	}
	return RestrictPatterns(stored, allowed)
}
