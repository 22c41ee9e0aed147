package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestOldCopyOfAnEntryIsNoRename(t *testing.T) {
	entry, segment := &Object{Key: "a/index.m3u8", ETag: "entry"}, &Object{Key: "a/0.ts", ETag: "segment"}
	copied := &Object{Key: "a/backup.m3u8", ETag: entry.ETag, ModifiedAt: time.Unix(1e9, 0), Position: 1}
	v := &view{state: newState(0), committed: &snapshot{Objects: []*Object{segment, entry}, EntryKeys: []string{entry.Key}}, deletedKey: entry.Key}
	v.Staged[copied.Key], v.Trashed = copied, &video.Record{}
	v.Trashed.Deletion.Actor.ObjectDelete.LogPosition = 1
	findRevived := func(requestedKey string, age time.Duration) *Object {
		return v.newTrashedVideo(requestedKey, copied.ModifiedAt.Add(age)).findRevivedObject([]*Object{segment, copied}, []string{copied.Key})
	}
	require.Nil(t, findRevived("a", time.Minute))
	require.Same(t, copied, findRevived("a", time.Hour))
	require.Nil(t, findRevived(copied.Key, time.Hour))
}
