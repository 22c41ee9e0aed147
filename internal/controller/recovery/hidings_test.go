package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// A node that was down when the hiding was applied keeps its pending marker, and may outlast all other witnesses.
func TestAppliedHidingIsRepublishedAfterEveryRebuild(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}))
		require.Nil(f, f.runRebuilder())
		f.editDenyList(func(list *video.DenyList) error {
			_, err := list.Publish([]string{"poster.jpg"}, nil, true)
			return err
		})
		for range 2 {
			var states []bool
			err := f.catalog.ScanWitnessMarkers(f.Context(), f.catalog.GetShardIndex("pilot"), func(string) bool { return true }, func(_ string, markers []video.Marker) {
				for _, marker := range markers {
					if marker.Hiding != nil {
						states = append(states, marker.Hiding.IsApplied)
					}
				}
			})
			require.NoError(f, err)
			require.Equal(f, []bool{true}, states)
			f.recoverCatalog(nil)
			require.Equal(f, []string{"poster.jpg"}, f.listServedPaths(record, "poster.jpg"))
		}
	})
}

func (f *fixture) editDenyList(edit func(*video.DenyList) error) {
	require.NoError(f, f.catalog.EditFiles(f.Context(), "pilot", video.Precondition{}, func(_ context.Context, files *catalog.FileEdit) error { return edit(&files.DenyList) }))
}

func (f *fixture) listServedPaths(record *video.Record, paths ...string) []string {
	files, err := f.catalog.GetServedFiles(f.Context(), record.Reference())
	require.NoError(f, err)
	return slices.DeleteFunc(paths, func(filePath string) bool { return !files.Contains(filePath) })
}

func TestDenyListSurvivesRebuilds(t *testing.T) {
	t.Parallel()
	for _, usesBackup := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			f.publishMarkers()
			f.uploadVideo("pilot", 1, 0)
			f.editDenyList(func(list *video.DenyList) error { return list.Hide([]string{"early.jpg", "published.jpg"}, false) })
			var backup []byte
			if usesBackup {
				backup = f.writeBackup()
			}
			f.editDenyList(func(list *video.DenyList) error {
				_, err := list.Publish([]string{"published.jpg"}, nil, true)
				return errors.Join(err, list.Hide([]string{"late.jpg"}, false))
			})
			f.deleteVideo("pilot")
			f.replaceCatalog(backup)
			for index := range 120 {
				require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{fmt.Sprintf("caf\u00e9-%d.*", index)}))
			}
			f.recoverCatalog(backup) // The catalog is lost again before the first rebuild has ended.
			record := f.uploadVideo("pilot", 1, 0)
			f.setPatterns(record, "*")
			for range 2 {
				require.Equal(f, []string{"published.jpg", "other.jpg"}, f.listServedPaths(record, "early.jpg", "published.jpg", "late.jpg", "cafe\u0301-119.jpg", "other.jpg"))
				f.recoverCatalog(backup)
			}
		})
	}
}

func TestDenyListIsRepublished(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.editDenyList(func(list *video.DenyList) error { return list.Hide([]string{"poster.jpg"}, false) })
		hasList := func(marker video.Marker) bool { return marker.DenyList != nil }
		moved, err := f.catalog.ListPatternMarkers(f.Context(), record.Reference())
		require.NoError(f, err)
		require.True(f, slices.ContainsFunc(moved, hasList), "the markers of a move")
		f.deleteVideo("pilot")
		var renewed []video.Marker
		require.NoError(f, f.catalog.ScanWitnessMarkers(f.Context(), f.catalog.GetShardIndex("pilot"), func(string) bool { return true }, func(_ string, markers []video.Marker) {
			renewed = append(renewed, markers...)
		}))
		require.True(f, slices.ContainsFunc(renewed, hasList), "the markers of the witnesses")
	})
}

func TestManyWildcardHidesDuringARebuildKeepOtherFilesPublic(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "*.jpg")
		f.replaceCatalog(nil)
		for requestIndex := range 3 {
			var patterns []string
			for index := range video.MaxWildcardPatternCount {
				patterns = append(patterns, fmt.Sprintf("still-%d-%d.*", requestIndex, index))
			}
			require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", patterns))
		}
		require.Nil(f, f.runRebuilder())
		for range 2 {
			require.Equal(f, []string{"poster.jpg"}, f.listServedPaths(record, "poster.jpg", "still-0-0.jpg", "still-1-50.jpg", "still-2-99.jpg"))
			f.recoverWithoutNodes(1, 4)
		}
	})
}

// The second incarnation drops the key of the hiding, and the pass finds no marker of it. With a node
// down, the rebuild waits after its surveys, whose snapshots lack the marker that is published meanwhile.
func TestPendingHideIsDecidedByTheFirstCompletedRebuild(t *testing.T) {
	t.Parallel()
	for _, isPublishedLate := range []bool{false, true} {
		checkPendingHide(t, isPublishedLate)
	}
}

func checkPendingHide(t *testing.T, isPublishedLate bool) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		f.refuseMarkers()
		require.ErrorIs(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}), catalog.ErrTooFewMarkers)
		if isPublishedLate {
			f.setDownNodes(nodeCount, nodeCount)
			time.AfterFunc(lateNodeDelay/2, func() { assert.NoError(f, f.catalog.PublishPendingWrites(f.Context(), "pilot")) })
		}
		f.rebuildRunningCatalog()
		require.False(f, f.isServed(record, "poster.jpg"))
		f.editDenyList(func(list *video.DenyList) error {
			_, err := list.Publish([]string{"poster.jpg"}, nil, true)
			return err
		})
		f.recoverCatalog(nil)
		require.True(f, f.isServed(record, "poster.jpg"))
	})
}
