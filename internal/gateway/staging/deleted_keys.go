package staging

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// The deletion of an absent key changes nothing, and a commit or an erasure of the log drops any other. While a salvage
// may replay lost packs, the log therefore also keeps the position of each key's last deletion.

// maxDeletedKeyCount bounds the size of a checkpoint.
const maxDeletedKeyCount = 100_000

func hashKey(key string) uint64 {
	sum := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *state) recordDeletion(deletion *Object) {
	if s.DeletedKeys == nil {
		s.DeletedKeys = map[uint64]position{}
	}
	if len(s.DeletedKeys) < maxDeletedKeyCount {
		s.DeletedKeys[hashKey(deletion.Key)] = deletion.Position
	}
}

func (s *state) isDeletedAfter(key string, written position) bool {
	return s.DeletedKeys[hashKey(key)] > written
}

// mayReplayPacks reports whether a rebuilt catalog has recently lost nodes. It remembers the deletes of videos as long.
func (s *Store) mayReplayPacks() bool {
	for _, node := range s.Videos.Catalog.GetKnownRetiredNodes() {
		if node.IsLost && node.Incarnation > 0 && s.getTime().Sub(time.Unix(node.RetiredAt, 0)) < catalog.DeletionRetention {
			return true
		}
	}
	return false
}

// listDeletedKeys returns the objects of a lost commit whose keys have been deleted since.
func (l *lostLog) listDeletedKeys(v *view) (keys []string) {
	for _, object := range v.committed.Objects {
		if v.committed.IsReplayed && v.findObject(object.Key) == object && v.isDeletedAfter(object.Key, l.first) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// findRewrittenEntry returns the delete of a lost commit whose entry has been deleted and then staged again, or nil.
func (l *lostLog) findRewrittenEntry(v *view) *deletion {
	for _, key := range v.committed.EntryKeys {
		if v.isCurrent && v.committed.IsReplayed && v.findChange(key) != nil && v.isDeletedAfter(key, l.first) {
			planned := &deletion{}
			planned.addVideoDelete(v, key, nil)
			planned.objectDelete.LogPosition = int64(v.DeletedKeys[hashKey(key)])
			return planned
		}
	}
	return nil
}

// mayLackSingleFile reports whether the deletion of d's key could refer to a version that only a salvage will find.
// It is false without a trash, where the delete could erase another directory's video, and if it would end the remaining keys of one.
func (s *Store) mayLackSingleFile(d directory, v *view) bool {
	isForeign := v.Trashed != nil && v.findSnapshot(v.Trashed.Version) < 0 && v.Trashed.Deletion.Actor.ObjectDelete.Key != ""
	return d.isSingleFile() && v.Current == nil && !isForeign && s.Videos.Catalog.GetTrashRetention() > 0
}

// repeatDeletions applies findRewrittenEntry, and deletes the result of listDeletedKeys, and so the video if one is its entry.
func (s *Store) repeatDeletions(ctx context.Context, d directory, lost *lostLog) error {
	if planned, err := readView(ctx, s, d, lost.findRewrittenEntry); err != nil {
		return err
	} else if err := s.completeDeletion(ctx, d, planned); err != nil {
		return err
	}
	keys, err := readView(ctx, s, d, lost.listDeletedKeys)
	if err != nil || len(keys) == 0 {
		return err
	}
	return errors.Join(slices.Collect(maps.Values(s.deleteDirectoryKeys(ctx, d, keys, true)))...)
}
