package staging

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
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

// newAbortRecord returns the operation that records the abort of uploadID as the deletion of a key which is not valid UTF-8.
func newAbortRecord(uploadID string) operation {
	return operation{Kind: recordDeletion, Object: &Object{Key: "\xff" + uploadID}}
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

// ListDeletedEntries implements control.ListDeletedEntries.
func (s *Store) ListDeletedEntries(ctx context.Context, request *control.LostPacks) (*control.DeletedEntries, error) {
	directories, err := s.listRequestedDirectories(ctx, request.ID)
	if err != nil {
		return nil, err
	}
	result := &control.DeletedEntries{}
	for _, d := range directories {
		current, err := readView(ctx, s, d, (*view).clone)
		if err != nil {
			return nil, err
		} else if len(current.DeletedKeys) == 0 || d.isSingleFile() { // The catalog has the delete of a single file.
			continue
		}
		lost, err := s.readLostLog(ctx, d, request)
		if err != nil {
			return nil, err
		}
		for _, candidate := range slices.Concat(current.Snapshots, lost.computeState(current).Snapshots) {
			for _, key := range candidate.EntryKeys {
				if current.isDeletedAfter(key, candidate.Position) {
					result.Entries = append(result.Entries, control.DeletedEntry{Version: candidate.Version, Key: key, Position: int64(current.DeletedKeys[hashKey(key)])})
				}
			}
		}
	}
	return result, nil
}

// listRequestedDirectories takes the ID of a video or of a log. It omits a log whose bucket is lost too, because no client has reached it.
func (s *Store) listRequestedDirectories(ctx context.Context, id string) ([]directory, error) {
	if !video.IsStagingID(id) {
		return s.listVideoDirectories(ctx, id)
	}
	buckets, err := s.ListBuckets(ctx)
	name, root := parseLogID(id)
	for _, bucket := range buckets {
		if d := findDirectory(&bucket, root); bucket.Name == name && d.root == root && d.videoID != "" {
			return []directory{d}, err
		}
	}
	return nil, err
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
