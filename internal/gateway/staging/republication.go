package staging

import (
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// maxRenameDuration bounds the time from the write of an entry's new name to the commit.
const maxRenameDuration = 10 * time.Minute

// trashedVideo is a video that was deleted through a key, and whose other objects remain.
type trashedVideo struct {
	// trashed is the snapshot of the deleted version.
	trashed *snapshot
	// position is that of the last pack before the delete.
	position position
	// isNewName has the changed keys that may be the new name of an entry. Any other copy of one may be a backup.
	isNewName map[string]bool
}

// newTrashedVideo takes the key of the entry that the commit names, or the directory's root.
func (v *view) newTrashedVideo(requestedKey string, now time.Time) *trashedVideo {
	t := &trashedVideo{v.committed, position(v.Trashed.Deletion.Actor.ObjectDelete.LogPosition), map[string]bool{}}
	changes := v.listChanges()
	hasLaterWrite := slices.ContainsFunc(changes, func(change *Object) bool { return change.Position > t.position })
	for _, change := range changes {
		isRecent := !hasLaterWrite && now.Sub(change.ModifiedAt) < maxRenameDuration
		t.isNewName[change.Key] = t.trashed.findObject(change.Key) == nil && (isRecent || change.Key == requestedKey)
	}
	return t
}

// listServedObjects returns the objects that the entries of stored reference, or the parts of a title.
func (s *snapshot) listServedObjects(root string, stored *manifest.Manifest) (served []*Object) {
	addObject := func(path string) {
		if object := s.findObject(root + path); object != nil {
			served = append(served, object)
		}
	}
	for _, part := range stored.Package.Parts {
		addObject(part.Path)
	}
	for file := range stored.Package.Files.All() {
		if stored.Format == manifest.FormatPackage && file.Kind != manifest.KindOther {
			addObject(file.Path)
		}
	}
	return served
}

// checkRepublication refuses a commit that would serve an object of the deleted video, unless it restores that video deliberately.
func (p *commitPlan) checkRepublication(d directory, stored *manifest.Manifest, entryKeys []string) error {
	if p.trashedVideo == nil {
		return nil
	}
	revived := p.trashedVideo.findRevivedObject(p.next.listServedObjects(d.root, stored), entryKeys)
	if revived == nil {
		return nil
	}
	return api.NewProblem(http.StatusConflict, "video %q is in the trash, and the commit would serve %q, one of its remaining objects: undelete the video, or write that key again, or delete it", d.videoID, revived.Key)
}

// findRevivedObject returns nil if served has new media and no remaining object, or no new media and a deliberate entry.
// The entries of a title, which has no entryKeys, are its video and audio files.
func (t *trashedVideo) findRevivedObject(served []*Object, entryKeys []string) *Object {
	isTrashedContent, isTrashedEntryContent := map[string]bool{}, map[string]bool{}
	for _, object := range t.trashed.Objects {
		if isTrashedContent[object.ETag] = true; slices.Contains(t.trashed.EntryKeys, object.Key) {
			isTrashedEntryContent[object.ETag] = true
		}
	}
	isEntry := func(object *Object) bool {
		return slices.Contains(entryKeys, object.Key) || len(entryKeys) == 0 && object.isMediaOrPlaylist()
	}
	// A rename writes the new key before it deletes the old one.
	isDeliberate := func(object *Object) bool {
		return object.Position > t.position || isTrashedEntryContent[object.ETag] && t.isNewName[object.Key]
	}
	var remainingObjects, earlierEntries []*Object
	var hasNewMedia, restoresEntry bool
	for _, object := range served {
		hasNewMedia = hasNewMedia || !object.isPlaylist() && !isTrashedContent[object.ETag]
		if object == t.trashed.findObject(object.Key) {
			remainingObjects = append(remainingObjects, object)
		}
		if isEntry(object) && isDeliberate(object) {
			restoresEntry = restoresEntry || isTrashedEntryContent[object.ETag]
		} else if isEntry(object) {
			earlierEntries = append(earlierEntries, object)
		}
	}
	switch {
	case hasNewMedia && len(remainingObjects) > 0:
		return remainingObjects[max(0, slices.IndexFunc(remainingObjects, isEntry))]
	case !hasNewMedia && !restoresEntry && len(earlierEntries) > 0:
		return earlierEntries[0]
	}
	return nil
}
