package staging

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// recordLostWrite keeps the loss of each key that has arrived last.
func (s *state) recordLostWrite(lost *Object) {
	if s.LostWrites == nil {
		s.LostWrites = map[string]*Object{}
	}
	if previous := s.LostWrites[lost.Key]; previous == nil || previous.ArrivedAt < lost.ArrivedAt {
		s.LostWrites[lost.Key] = lost
	}
}

// supersedes reports whether o, an object or a deletion, was written after lost. A retry may be logged before the loss, and an
// earlier playlist of ffmpeg after it.
func (o *Object) supersedes(lost *Object) bool {
	if o.ArrivedAt > 0 {
		return o.ArrivedAt > lost.ArrivedAt
	}
	return cmp.Or(o.Position, position(o.ModifiedAt.UnixNano())) > min(lost.ArrivedAt, lost.Position)
}

// findLostWrite returns nil unless the last write of key is lost.
func (v *view) findLostWrite(key string) *Object {
	lost := v.LostWrites[key]
	if lost == nil || lost.ArrivedAt < v.DiscardedAt || lost.IsDeleted && v.findObject(key) == nil {
		return nil
	} else if last := cmp.Or(v.Staged[key], v.committed.findObject(key)); last != nil && last.supersedes(lost) {
		return nil
	}
	return lost
}

// listLostWrites sorts by key.
func (v *view) listLostWrites() (losses []*Object) {
	for key := range v.LostWrites {
		if lost := v.findLostWrite(key); lost != nil {
			losses = append(losses, lost)
		}
	}
	slices.SortFunc(losses, func(x, y *Object) int { return strings.Compare(x.Key, y.Key) })
	return losses
}

func newLostWriteProblem(d directory, losses []*Object) error {
	return api.NewProblem(http.StatusConflict, "the write of %q failed after its client had left (failed writes under %q: %d): repeat each of them, or discard the prefix",
		losses[0].Key, d.root, len(losses))
}

// checkRenditions refuses a rendition or a ladder of which ffmpeg has replaced only some files. It writes all, so the others have reached no gateway that still runs.
func (p *commitPlan) checkRenditions(d directory, stored *manifest.Manifest, entryKeys []string) error {
	if stored.Format != manifest.FormatPackage {
		return nil
	}
	// The entry of several playlists is the multivariant one, which belongs to no rendition.
	hasMultivariant := len(stored.ListPackagedPlaylists()) > len(entryKeys)
	encodedKeys, isCommitted := map[int]string{}, map[string]bool{}
	var encodedMultivariantKey string
	for file := range stored.Package.Files.All() {
		switch object := p.next.findObject(d.root + file.Path); {
		case object == nil || file.Kind == manifest.KindOther || file.Path == stored.Package.MPDPath:
		case hasMultivariant && slices.Contains(entryKeys, object.Key):
			if object.Position > 0 && object.ArrivedAt > 0 {
				encodedMultivariantKey = object.Key
			}
		case object.Position == 0:
			isCommitted[object.Key] = true
		case object.ArrivedAt > 0:
			encodedKeys[file.Rendition] = object.Key
		}
	}
	for file := range stored.Package.Files.All() {
		encodedKey, key := encodedKeys[file.Rendition], d.root+file.Path
		if file.Kind == manifest.KindPlaylist { // ffmpeg lists only its own media playlists.
			encodedKey = cmp.Or(encodedKey, encodedMultivariantKey)
		}
		if encodedKey != "" && isCommitted[key] {
			return api.NewProblem(http.StatusConflict, "ffmpeg has replaced %q, but %q, which belongs to it, is still that of the last commit: encode again, write that key again, or discard the prefix", encodedKey, key)
		}
	}
	return nil
}

// recordOverwrite takes the staged object that o replaces, or nil. Equal content may be a retry of ffmpeg.
func (o *Object) recordOverwrite(previous *Object) {
	if previous == nil || o.ArrivedAt == 0 {
		return
	} else if o.OverwrittenAt = previous.OverwrittenAt; o.ETag != previous.ETag {
		o.OverwrittenAt = previous.ArrivedAt
	}
}

// logSkippedWrite tells checkStagedEncodings of a segment that was overwritten before it could be stored.
func (s *Store) logSkippedWrite(ctx context.Context, d directory, skipped *Object) error {
	if skipped.ArrivedAt == 0 || skipped.isPlaylist() {
		return nil
	}
	return s.appendToLog(ctx, d, nil, operation{Kind: recordSkippedWrite, Object: &Object{Key: skipped.Key, ETag: skipped.ETag, ArrivedAt: skipped.ArrivedAt}})
}

// recordSkippedWrite has the effect that skipped would have had on its successor.
func (s *state) recordSkippedWrite(skipped *Object) {
	if staged := s.Staged[skipped.Key]; staged != nil && staged.ArrivedAt > skipped.ArrivedAt && staged.ETag != skipped.ETag {
		edited := *staged // Clones of the state share it.
		edited.OverwrittenAt = max(staged.OverwrittenAt, skipped.ArrivedAt)
		s.Staged[skipped.Key] = &edited
	}
}

// reencoding describes the uncommitted segments of one rendition that ffmpeg has overwritten.
type reencoding struct {
	// first is the earliest of their arrivals, and firstMillis their earliest playback position.
	first             *Object
	firstMillis       uint32
	lastOverwrittenAt position
}

// checkStagedEncodings refuses a rendition with uncommitted files of two encodings. ffmpeg writes each segment once and in
// order, and a playlist after its segments. So a file is of an earlier encoding if it has arrived before an overwritten
// segment, or before all the replacements although it follows one.
func (p *commitPlan) checkStagedEncodings(d directory, stored *manifest.Manifest, entryKeys []string) error {
	if stored.Format != manifest.FormatPackage {
		return nil
	}
	reencodings := map[int]reencoding{}
	for file := range stored.Package.Files.All() {
		object := p.next.findObject(d.root + file.Path)
		if object == nil || object.OverwrittenAt == 0 || file.Kind != manifest.KindSegment || len(file.Parts) != 1 {
			continue
		}
		known, found := reencodings[file.Rendition]
		if !found || object.ArrivedAt < known.first.ArrivedAt {
			known.first = object
		}
		if !found || file.Parts[0].StartMillis < known.firstMillis {
			known.firstMillis = file.Parts[0].StartMillis
		}
		known.lastOverwrittenAt = max(known.lastOverwrittenAt, object.OverwrittenAt)
		reencodings[file.Rendition] = known
	}
	hasMultivariant := len(stored.ListPackagedPlaylists()) > len(entryKeys)
	for file := range stored.Package.Files.All() {
		object, known := p.next.findObject(d.root+file.Path), reencodings[file.Rendition]
		if known.first == nil || object == nil || object.ArrivedAt == 0 || file.Kind == manifest.KindOther || file.Path == stored.Package.MPDPath ||
			hasMultivariant && slices.Contains(entryKeys, object.Key) {
			continue
		}
		followsReplacement := file.Kind == manifest.KindPlaylist || len(file.Parts) > 0 && file.Parts[0].StartMillis > known.firstMillis
		if object.ArrivedAt < known.lastOverwrittenAt || followsReplacement && object.ArrivedAt < known.first.ArrivedAt {
			return api.NewProblem(http.StatusConflict, "ffmpeg has replaced %q, but %q, which belongs to it, is still that of an earlier encoding: encode again, write that key again, or discard the prefix", known.first.Key, object.Key)
		}
	}
	return nil
}
