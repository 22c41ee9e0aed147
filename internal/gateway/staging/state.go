package staging

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// The types of this file are stored formats. Their values are immutable, apart from the collections of a state.

// Object is an object, a part, or a multipart upload.
type Object struct {
	Key        string    `cbor:"1,keyasint"`
	Size       int64     `cbor:"2,keyasint,omitempty"`
	ETag       string    `cbor:"3,keyasint,omitempty"`
	ModifiedAt time.Time `cbor:"4,keyasint"`
	// Headers has the user's metadata and the representation headers, by lower-case name.
	Headers map[string]string `cbor:"5,keyasint,omitempty"`
	// UploadID is set for a multipart upload, its parts and its result.
	UploadID   string `cbor:"6,keyasint,omitempty"`
	PartNumber int    `cbor:"7,keyasint,omitempty"`

	Extents []extent `cbor:"8,keyasint,omitempty"`
	// Position is that of the pack that staged the object or its deletion.
	Position  position `cbor:"9,keyasint,omitempty"`
	IsDeleted bool     `cbor:"10,keyasint,omitempty"`
	// VideoOrder and VideoVersion of a deletion are those of its view, so that an undelete or a rollback can undo it. VideoOrder is 0 only from v0.8.0.
	VideoOrder   uint64        `cbor:"11,keyasint,omitempty"`
	VideoVersion video.Version `cbor:"12,keyasint,omitzero"`
	// ArrivedAt is the time of the request, for an object from ffmpeg and for a lost write.
	ArrivedAt position `cbor:"13,keyasint,omitempty"`
	// OverwrittenAt is the ArrivedAt of the last uncommitted object with other content that ffmpeg's writes of the key have replaced.
	OverwrittenAt position `cbor:"14,keyasint,omitempty"`
	// RollbackOrder of a deletion is that of its view. A later rollback undoes it, also one to the same version.
	RollbackOrder uint64 `cbor:"15,keyasint,omitempty"`
	// ConnectedAt is the start of the connection on which ffmpeg has sent a staged object.
	ConnectedAt position `cbor:"16,keyasint,omitempty"`
	IsPipelined bool     `cbor:"17,keyasint,omitempty"`
	// LaterETag is that of the write after ConnectedAt that a pipelined connection has overwritten.
	LaterETag string `cbor:"18,keyasint,omitempty"`
}

// extent is a range of the source of a pack, or of the video.
type extent struct {
	_              struct{} `cbor:",toarray"`
	Version        video.Version
	IsOfVideo      bool
	Offset, Length int64
}

// position is the creation time of a pack. The catalog makes it increase with each version of an ID, also after a delete.
type position int64

// snapshot is the objects of one version of the video. It is logged before that version is committed, and kept while it is stored.
type snapshot struct {
	Version video.Version
	// Position is that of the last pack that the snapshot includes.
	Position position
	// Objects are sorted by key.
	Objects []*Object
	// EntryKeys are the objects whose deletion takes the video down.
	EntryKeys  []string
	PreparedAt time.Time
	// IsReleased means that the commit has ended. It has succeeded if the version is stored.
	IsReleased bool
	// IsReplayed means that a salvage has logged the snapshot of a lost commit.
	IsReplayed bool `cbor:",omitempty"`
	// Entry is the api.CommitRequest.Entry that later commits keep.
	Entry string `cbor:",omitempty"`
	// OrderLimit is the video.Precondition.IfOrderBelow of the commit.
	OrderLimit uint64 `cbor:",omitempty"`
	// ArchivePack, unless zero, has the last checkpoint with Objects. They are nil until a reader loads them.
	ArchivePack video.Version `cbor:",omitzero"`
}

// isUnresolved reports whether the commit of the snapshot may be in progress, or may lack its release.
func (s *snapshot) isUnresolved(now time.Time) bool {
	return !s.IsReleased && now.Sub(s.PreparedAt) < maxCommitDelay
}

func (s *snapshot) isArchived() bool { return s.ArchivePack != video.Version{} }

// isEntry reports whether the deletion of key takes the video down. v0.8.0 omitted a media playlist beside an MPD from EntryKeys.
func (s *snapshot) isEntry(key string) bool {
	mayLackPlaylist := s.OrderLimit == 0 && len(s.EntryKeys) == 1 && hasExtension(s.EntryKeys[0], ".mpd")
	return slices.Contains(s.EntryKeys, key) || mayLackPlaylist && hasExtension(key, ".m3u8") && s.findObject(key) != nil
}

// findObject returns nil for an absent key.
func (s *snapshot) findObject(key string) *Object {
	if index, found := slices.BinarySearchFunc(s.Objects, key, func(object *Object, key string) int { return strings.Compare(object.Key, key) }); found {
		return s.Objects[index]
	}
	return nil
}

// state is the result of a log's operations.
type state struct {
	// Start identifies the log, whose ID is used again after it has been erased.
	Start, Position position
	Staged          map[string]*Object
	Uploads         map[string]*Object
	// Parts holds those of each upload by number.
	Parts       map[string]map[int]*Object
	Snapshots   []*snapshot
	DiscardedAt position `cbor:",omitempty"`
	// OrderLimit is the highest of the successful commits.
	OrderLimit uint64 `cbor:",omitempty"`
	// CompletedUploads has the times of those within completionRetention of the last, whose objects may have been overwritten.
	CompletedUploads map[string]time.Time `cbor:",omitempty"`
	// LostWrites has, by key, the writes that have failed without a client that saw it. Later writes may have superseded them.
	LostWrites map[string]*Object `cbor:",omitempty"`
	// DeletedKeys has the position of the last recordDeletion of each key, by hashKey.
	DeletedKeys map[uint64]position `cbor:",omitempty"`
}

// completionRetention exceeds the time in which a completion checks its result.
const completionRetention = 5 * time.Minute

func newState(start position) *state {
	return &state{Start: start, Staged: map[string]*Object{}, Uploads: map[string]*Object{}, Parts: map[string]map[int]*Object{}}
}

func (s *state) clone() *state {
	cloned := &state{s.Start, s.Position, maps.Clone(s.Staged), maps.Clone(s.Uploads), maps.Clone(s.Parts), slices.Clone(s.Snapshots), s.DiscardedAt, s.OrderLimit, maps.Clone(s.CompletedUploads), maps.Clone(s.LostWrites), maps.Clone(s.DeletedKeys)}
	for id, parts := range s.Parts {
		cloned.Parts[id] = maps.Clone(parts)
	}
	return cloned
}

type operationKind uint8

const (
	putObject operationKind = iota + 1
	putObjectIfAbsent
	// stageDeletion hides the key in every snapshot up to the next commit. forgetObject is for a directory without commits.
	stageDeletion
	forgetObject
	beginUpload
	putPart
	completeUpload
	abortUpload
	prepareCommit
	// releaseSnapshot drops what a committed snapshot has made obsolete.
	releaseSnapshot
	// discardStaged with an Object replaces each staged object by that deletion, so that no key of a video in the trash returns.
	discardStaged
	// storeCheckpoint changes nothing. It lets a reader skip the packs up to the position of its state.
	storeCheckpoint
	// dropSnapshot is for a version that is not stored, and never will be.
	dropSnapshot
	// archiveSnapshot leaves the objects of a snapshot in the checkpoint of its pack, so that later ones can omit them.
	archiveSnapshot
	recordLostWrite
	recordDeletion
	// recordSkippedWrite is for a write of ffmpeg that a later one of its key has overtaken.
	recordSkippedWrite
)

type operation struct {
	Kind operationKind `cbor:"1,keyasint"`
	// Object has no extents. The bytes of objects and parts follow the pack's index, in the order of their operations.
	Object   *Object       `cbor:"2,keyasint,omitempty"`
	Parts    []Part        `cbor:"3,keyasint,omitempty"`
	Snapshot *snapshot     `cbor:"4,keyasint,omitempty"`
	Version  video.Version `cbor:"5,keyasint,omitzero"`
	State    *state        `cbor:"6,keyasint,omitempty"`
}

// Part selects a part for the completion of its upload.
type Part struct {
	Number int
	ETag   string
}

// pack is one version of a log's ID: a batch of operations, followed by their bytes.
type pack struct {
	version    video.Version
	position   position
	indexBytes int64
	operations []operation
}

func (p *pack) listCheckpoints() (checkpoints []*state) {
	for _, operation := range p.operations {
		if operation.State != nil {
			checkpoints = append(checkpoints, operation.State)
		}
	}
	return checkpoints
}

func (s *state) applyPack(next *pack) {
	s.Position = next.position
	offset := next.indexBytes
	for _, operation := range next.operations {
		var object Object
		if operation.Object != nil {
			object = *operation.Object
			if object.Position = next.position; object.Size > 0 && operation.Kind != completeUpload {
				object.Extents = []extent{{Version: next.version, Offset: offset, Length: object.Size}}
				offset += object.Size
			}
		}
		s.applyOperation(&operation, &object, next.version)
	}
}

func (s *state) applyOperation(operation *operation, object *Object, packVersion video.Version) {
	switch operation.Kind {
	case putObject, putObjectIfAbsent, stageDeletion:
		if object.IsDeleted = operation.Kind == stageDeletion; operation.Kind != putObjectIfAbsent || s.Staged[object.Key] == nil {
			object.recordOverwrite(s.Staged[object.Key])
			object.recordLaterWrite(s.Staged[object.Key])
			s.Staged[object.Key] = object
		}
	case forgetObject:
		delete(s.Staged, object.Key)
	case beginUpload:
		if s.Uploads[object.UploadID] == nil {
			s.Uploads[object.UploadID], s.Parts[object.UploadID] = object, map[int]*Object{}
		}
	case putPart:
		if parts := s.Parts[object.UploadID]; parts != nil {
			parts[object.PartNumber] = object
		}
	case completeUpload:
		if extents, isComplete := s.joinParts(object.UploadID, operation.Parts); isComplete {
			object.Extents, s.Staged[object.Key] = extents, object
			s.removeUpload(object.UploadID)
			s.recordCompletion(object)
		}
	case abortUpload:
		s.removeUpload(object.UploadID)
	case prepareCommit:
		if s.findSnapshot(operation.Snapshot.Version) < 0 {
			s.Snapshots = append(s.Snapshots, operation.Snapshot)
		}
	case releaseSnapshot:
		s.release(operation.Version)
	case discardStaged:
		s.DiscardedAt = s.Position
		clear(s.Uploads)
		clear(s.Parts)
		clear(s.LostWrites)
		for key, staged := range s.Staged {
			if operation.Object == nil {
				delete(s.Staged, key)
			} else if !staged.IsDeleted {
				deletion := *object
				deletion.Key, deletion.IsDeleted = key, true
				s.Staged[key] = &deletion
			}
		}
	case dropSnapshot:
		s.Snapshots = slices.DeleteFunc(s.Snapshots, func(candidate *snapshot) bool { return candidate.Version == operation.Version })
	case archiveSnapshot:
		if index := s.findSnapshot(operation.Version); index >= 0 && !s.Snapshots[index].isArchived() {
			s.editSnapshot(index, func(edited *snapshot) { edited.ArchivePack, edited.Objects = packVersion, nil })
		}
	case recordLostWrite:
		s.recordLostWrite(object)
	case recordDeletion:
		s.recordDeletion(object)
	case recordSkippedWrite:
		s.recordSkippedWrite(object)
	case storeCheckpoint:
	}
}

// editSnapshot replaces a snapshot by an edited copy, because clones of the state share it.
func (s *state) editSnapshot(index int, edit func(*snapshot)) {
	edited := *s.Snapshots[index]
	edit(&edited)
	s.Snapshots[index] = &edited
}

// unloadArchives removes the objects that a reader has loaded from archive packs.
func (s *state) unloadArchives() {
	for index, candidate := range s.Snapshots {
		if candidate.isArchived() && candidate.Objects != nil {
			s.editSnapshot(index, func(edited *snapshot) { edited.Objects = nil })
		}
	}
}

func (s *state) recordCompletion(completed *Object) {
	if s.CompletedUploads == nil {
		s.CompletedUploads = map[string]time.Time{}
	}
	maps.DeleteFunc(s.CompletedUploads, func(_ string, completedAt time.Time) bool {
		return completed.ModifiedAt.Sub(completedAt) > completionRetention
	})
	s.CompletedUploads[completed.UploadID] = completed.ModifiedAt
}

func (s *state) removeUpload(id string) {
	delete(s.Uploads, id)
	delete(s.Parts, id)
}

// joinParts reports false if one of parts is absent or has been replaced.
func (s *state) joinParts(uploadID string, parts []Part) (extents []extent, isComplete bool) {
	for _, listed := range parts {
		part := s.Parts[uploadID][listed.Number]
		if part == nil || part.ETag != listed.ETag {
			return nil, false
		}
		extents = append(extents, part.Extents...)
	}
	return extents, true
}

func (s *state) findSnapshot(version video.Version) (index int) {
	return slices.IndexFunc(s.Snapshots, func(candidate *snapshot) bool { return candidate.Version == version })
}

// release takes a version that has been current. No earlier snapshot can be committed after that, because each
// commit is conditional on the video's last write before its snapshot was logged.
func (s *state) release(version video.Version) {
	index := s.findSnapshot(version)
	if index < 0 {
		return
	}
	for earlier := range index + 1 {
		if !s.Snapshots[earlier].IsReleased {
			s.editSnapshot(earlier, func(edited *snapshot) { edited.IsReleased = true })
		}
	}
	released := s.Snapshots[index]
	s.OrderLimit = max(s.OrderLimit, released.OrderLimit)
	isIncluded := func(_ string, object *Object) bool { return object.Position <= released.Position }
	maps.DeleteFunc(s.Staged, isIncluded)
	maps.DeleteFunc(s.LostWrites, isIncluded)
	for _, object := range released.Objects {
		s.removeUpload(object.UploadID)
	}
}

// listStoredObjects returns the staged objects and the parts.
func (s *state) listStoredObjects() []*Object {
	objects := slices.Collect(maps.Values(s.Staged))
	for _, parts := range s.Parts {
		objects = slices.AppendSeq(objects, maps.Values(parts))
	}
	return objects
}

// applyPacks takes the stored packs after s.Position in order. Those before a checkpoint may be missing.
func (s *state) applyPacks(packs []*pack) {
	for _, next := range packs {
		for _, checkpoint := range next.listCheckpoints() {
			if checkpoint.Start == s.Start && checkpoint.Position > s.Position {
				*s = *checkpoint.clone()
			}
		}
	}
	for _, next := range packs {
		if next.position > s.Position {
			s.applyPack(next)
		}
	}
}
