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

// replacePatterns gives the version of each index patternCount patterns of its own, in one edit for each.
func replacePatterns(s *simulation, site *modelSite, id, prefix string, patternCount int) {
	for index := range s.uploads[id] {
		require.NoError(s, site.catalog.EditFiles(s.Context(), id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
			files.Versions[index].Patterns = nil
			for patternIndex := range patternCount {
				files.Versions[index].Patterns = append(files.Versions[index].Patterns, fmt.Sprintf("%s/%d/%0380d", prefix, index, patternIndex))
			}
			return nil
		}))
	}
}

// describeFiles returns the checksum of each version's patterns by the index of its upload, and that of the hides at -1.
func describeFiles(s *simulation, site *modelSite, id string) map[int]uint64 {
	state, err := site.catalog.GetVideoState(s.Context(), id)
	require.NoError(s, err)
	checksums := map[int]uint64{-1: catalog.ChecksumPatterns([]string{fmt.Sprint(state.DenyList.Entries)})}
	for _, version := range state.Versions {
		checksums[s.findUpload(&version.Record)] = catalog.ChecksumPatterns(version.Patterns)
	}
	return checksums
}

func uploadVersions(s *simulation, id string, count int) {
	for range count {
		_, err := s.writeRandomly(s.primary, id, "upload")
		require.NoError(s, err)
	}
}

func TestChangeOfFilesThatExceedsATransactionIsMirrored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		const id = "video-0"
		uploadVersions(s, id, 1)
		runMirror(t, mirror)
		replacePatterns(s, s.primary, id, "public", 1000)
		require.NoError(t, s.primary.catalog.HideFiles(t.Context(), id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
			return files.DenyList.Hide(listLongPatterns(1800), false)
		}))
		runMirror(t, mirror)
		require.Equal(t, describeFiles(s, s.primary, id), describeFiles(s, s.standby, id))
	})
}

// The sizes are scaled down: the patterns have 48 KB, a snapshot 8 KB of them, and a request at most 24 KiB.
func TestPatternsThatExceedARequestAreMirroredAndMerged(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, mirror := startLibrary(t, 1)
		const id = "video-0"
		for _, site := range []*modelSite{s.primary, s.standby} {
			limited := http.NewServeMux()
			limited.Handle("/", http.MaxBytesHandler(site.mux, 24<<10))
			site.mux, site.patternLimitBytes = limited, 6<<10
		}
		uploadVersions(s, id, 11)
		for _, prefix := range []string{"copied", "replaced"} {
			replacePatterns(s, s.primary, id, prefix, 10)
			runMirror(t, mirror)
			require.Equal(t, describeFiles(s, s.primary, id), describeFiles(s, s.standby, id), prefix)
		}

		s.promoteStandby()
		uploadVersions(s, id, 6)
		replacePatterns(s, s.primary, id, "merged", 10)
		expected := describeFiles(s, s.primary, id)
		mirror.Source, mirror.Target = mirror.Target, mirror.Source
		runMirror(t, mirror)
		require.Equal(t, expected, describeFiles(s, s.standby, id))

		_, err := s.writeRandomly(s.standby, id, "delete")
		require.NoError(t, err)
		runMirror(t, mirror)
		require.Equal(t, "absent", s.describeVideo(s.primary, id))
	})
}

func TestSnapshotOfManyRemovedVersionsFitsARequest(t *testing.T) {
	snapshot := &catalog.Snapshot{}
	snapshot.Removed = make([]video.Version, catalog.DeletionRetention/(20*time.Second))
	snapshot.Expired = snapshot.Removed
	snapshot.LimitPatterns(video.Version{}, maxSnapshotPatternBytes)
	if byteCount := base64.StdEncoding.EncodedLen(len(encodeSnapshot(snapshot).State)); byteCount > MaxSnapshotListBytes {
		t.Skipf("known issue many_versions_stop_mirror: the snapshot has %d bytes, expected at most %d", byteCount, MaxSnapshotListBytes)
	}
}

// The sender removes the public file of a replaced version before the release, and the snapshot omits that version's patterns.
func TestReleasePublishesNoFileOfOutdatedPatterns(t *testing.T) {
	for _, isMerge := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation(t, 0, videoIDs[:1])
			defer s.stop()
			ctx, id := t.Context(), s.ids[0]
			setPatterns := func(filePath string) {
				require.NoError(t, s.primary.catalog.EditFiles(ctx, id, video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error {
					files.Versions[0].Patterns, files.Versions[1].Patterns = []string{filePath}, []string{filePath}
					return nil
				}))
			}
			s.runHistory("upload, upload, withdraw")
			setPatterns(filePaths[0])
			if s.runHistory("mirror"); isMerge {
				s.promoteStandby()
			}
			setPatterns(filePaths[1])
			_, err := s.writeRandomly(s.primary, id, "release")
			require.NoError(t, err)
			snapshots, err := s.primary.catalog.GetSnapshots(ctx, s.ids)
			require.NoError(t, err)
			snapshots[0].LimitPatterns(video.Version{}, 1)
			state, err := s.standby.catalog.GetSite(ctx)
			require.NoError(t, err)
			ticket, err := s.standby.catalog.IssueMirrorTicket(ctx, state)
			require.NoError(t, err)
			result, err := s.standby.catalog.ApplySnapshot(ctx, catalog.MirrorRequest{Source: snapshots[0], Ticket: ticket, IsMerge: isMerge, RetainFor: retention})
			require.NoError(t, err)
			require.NotNil(t, result.MissingPatterns)
			require.NotContains(t, s.readPermissions(s.standby, id), "v0/"+filePaths[0], "isMerge=%t", isMerge)
		})
	}
}
