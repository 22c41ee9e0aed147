package fragmentstore

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	scrubCursorFileName      = "scrub.json"
	scrubCursorFormatVersion = 1
)

type scrubCursor struct {
	FormatVersion int    `json:"format_version"`
	NextVersion   []byte `json:"next_version"`
}

// OrderForScrub returns a disk's keys in the cyclic order of their versions, from the saved cursor on. Without a
// readable cursor it begins anywhere, so that frequent restarts leave no copy unchecked on a read-only disk either.
func (s *Store) OrderForScrub(diskIndex int, keys []video.CopyKey) []video.CopyKey {
	var cursor scrubCursor
	content, err := readSmallFile(s.config.FileSystem, filepath.Join(s.disks[diskIndex].root, scrubCursorFileName))
	if err != nil || json.Unmarshal(content, &cursor) != nil || cursor.FormatVersion != scrubCursorFormatVersion {
		cursor.NextVersion = new(video.NewVersion())[:]
	}
	slices.SortFunc(keys, func(a, b video.CopyKey) int { return bytes.Compare(a.Version[:], b.Version[:]) })
	first, _ := slices.BinarySearchFunc(keys, cursor.NextVersion, func(key video.CopyKey, next []byte) int { return bytes.Compare(key.Version[:], next) })
	return slices.Concat(keys[first:], keys[:first])
}

// SaveScrubCursor makes a disk's next pass begin with next, also after a restart.
func (s *Store) SaveScrubCursor(diskIndex int, next video.CopyKey) error {
	content, _ := json.Marshal(scrubCursor{scrubCursorFormatVersion, next.Version[:]}) // Bytes and integers cannot fail.
	return writeSyncedFile(s.config.FileSystem, filepath.Join(s.disks[diskIndex].root, scrubCursorFileName), content)
}
