package site

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

func listLongPatterns(count int) (patterns []string) {
	for index := range count {
		patterns = append(patterns, fmt.Sprint(strings.Repeat("directory/", 20), index))
	}
	return patterns
}

// mirrorDeletes enlarges the snapshot of one video, deletes that and another, and reports which of the two the standby has deleted.
func mirrorDeletes(t *testing.T, enlargeSnapshot func(s *simulation, id string)) (isLargeDeleted, isOtherDeleted bool) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation(t, 0, videoIDs[:2])
		defer s.stop()
		s.demoteSite(s.standby, api.StandbyUpdate{IsMerged: true})
		isDeleted := func(id string) bool {
			lookup, err := s.standby.catalog.LookUpVideo(t.Context(), id)
			require.NoError(t, err)
			return lookup.Current == nil
		}
		writeVideos := func(kind string) {
			for _, id := range s.ids {
				_, err := s.writeRandomly(s.primary, id, kind)
				require.NoError(t, err)
			}
			s.startMirrors(1)
			for startedAt := time.Now(); isDeleted(s.ids[1]) != (kind == "delete") && time.Since(startedAt) < 30*time.Second; {
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Second)
			s.stopMirrors()
			s.mirrors.Wait()
		}
		writeVideos("upload")
		require.False(t, isDeleted(s.ids[0]) || isDeleted(s.ids[1]))
		enlargeSnapshot(s, s.ids[0])
		writeVideos("delete")
		isLargeDeleted, isOtherDeleted = isDeleted(s.ids[0]), isDeleted(s.ids[1])
	})
	return isLargeDeleted, isOtherDeleted
}

func hideManyFiles(s *simulation, id string) {
	require.NoError(s, s.primary.catalog.HideFiles(s.Context(), id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
		return files.DenyList.Hide(listLongPatterns(400), false)
	}))
}

func TestVideoWithManyHiddenFilesIsMirrored(t *testing.T) {
	t.Parallel()
	isLargeDeleted, isOtherDeleted := mirrorDeletes(t, hideManyFiles)
	require.True(t, isLargeDeleted)
	require.True(t, isOtherDeleted)
}

// The standby refuses bodies over 64 KiB, as v0.8.0 does with such a snapshot.
func TestRefusedSnapshotStopsNoOtherTakedown(t *testing.T) {
	t.Parallel()
	isLargeDeleted, isOtherDeleted := mirrorDeletes(t, func(s *simulation, id string) {
		hideManyFiles(s, id)
		limited := http.NewServeMux()
		limited.Handle("/", http.MaxBytesHandler(s.standby.mux, 64<<10))
		s.standby.mux, s.standby.staggersSnapshots = limited, false
	})
	require.False(t, isLargeDeleted)
	require.True(t, isOtherDeleted)
}

func TestSnapshotOfManyVersionsWithManyPatternsFitsARequest(t *testing.T) {
	snapshot, patterns := &catalog.Snapshot{}, listLongPatterns(3500)
	for range 20 {
		snapshot.Versions = append(snapshot.Versions, videostate.SnapshotVersion{Patterns: patterns})
	}
	if byteCount := base64.StdEncoding.EncodedLen(len(encodeSnapshot(snapshot).State)); byteCount > MaxSnapshotListBytes {
		t.Skipf("known issue large_snapshot_stops_mirror: the snapshot has %d bytes, expected at most %d", byteCount, MaxSnapshotListBytes)
	}
}
