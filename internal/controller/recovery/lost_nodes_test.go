package recovery

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// recoverWithLostNodes rebuilds an empty catalog after nodes 1 to last are declared lost. They return afterwards.
func (f *fixture) recoverWithLostNodes(last video.NodeID) {
	f.setDownNodes(1, last)
	f.replaceCatalog(nil)
	require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
	require.Nil(f, f.runRebuilder())
	f.setDownNodes(0, 0)
	f.registerNodes()
}

func TestVersionOfReturnedLostNodesStaysRetained(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.recoverWithLostNodes(12)
		later := f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.Nil(f, f.runRebuilder())
		require.Len(f, f.listVersions(), 2)
		for _, lastUnread := range []video.NodeID{4, 0} {
			f.recoverWithoutNodes(1, lastUnread)
			f.requireCurrent(later)
			require.Len(f, f.listVersions(), 2)
		}
		f.deleteVideo("pilot")
		f.recoverWithoutNodes(0, 0)
		require.Empty(f, f.listVersions())
	})
}

func (f *fixture) rebuildRunningCatalog() {
	require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
	require.Nil(f, f.runRebuilder())
}

func TestVersionsOfReturnedLostNodesKeepTheirOrder(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(13, nodeCount)
		first := f.uploadVideo("pilot", 1, 0)
		var expected []video.Version
		for range 5 {
			expected = append(expected, f.uploadVideo("pilot", 1, 0).Version)
		}
		_, _, err := f.catalog.RollBack(f.Context(), first.Reference(), video.Precondition{}, time.Hour)
		require.NoError(f, err)
		f.recoverWithLostNodes(12)
		expected = append(expected, first.Version, f.uploadVideo("pilot", 13, 0).Version)
		f.uploadVideo("pilot", 13, 0)
		for _, rebuildCatalog := range []func(){f.rebuildRunningCatalog, func() { f.recoverWithoutNodes(0, 0) }} {
			rebuildCatalog()
			_, retained, err := f.catalog.ListVersions(f.Context(), "pilot")
			require.NoError(f, err)
			var actual []video.Version
			for _, record := range slices.Backward(retained) {
				actual = append(actual, record.Version)
			}
			require.Equal(f, expected, actual)
		}
	})
}

func TestVersionOfReturnedLostNodesSurvivesABackupFromBeforeTheirLoss(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		f.recoverWithLostNodes(12)
		later := f.uploadVideo("pilot", 13, 0)
		f.rebuildRunningCatalog()
		f.recoverCatalog(backup)
		f.requireCurrent(later)
		require.Len(f, f.listVersions(), 2)
	})
}

func TestHideAppliesToVersionsOfReturnedLostNodes(t *testing.T) {
	hidden := []string{"poster.jpg"}
	for _, isDuringRebuild := range []bool{false, true} {
		t.Run(fmt.Sprint("isDuringRebuild=", isDuringRebuild), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.setPatterns(f.uploadVideo("pilot", 13, 0), "*.jpg")
				f.setDownNodes(13, nodeCount)
				lost := f.uploadVideo("pilot", 1, 0)
				f.setPatterns(lost, "*.jpg")
				f.setDownNodes(1, 12)
				f.replaceCatalog(nil)
				require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
				if isDuringRebuild {
					require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", hidden))
				}
				require.Nil(f, f.runRebuilder())
				if !isDuringRebuild {
					require.NoError(f, f.catalog.HideFiles(f.Context(), "pilot", video.Precondition{}, hidden, func(_ context.Context, versions []catalog.VersionPatterns) error {
						versions[0].Patterns = video.ExcludePatterns(versions[0].Patterns, hidden)
						return nil
					}))
				}
				f.setDownNodes(0, 0)
				f.rebuildRunningCatalog()
				f.requireCurrent(lost)
				require.Equal(f, video.ExcludePatterns([]string{"*.jpg"}, hidden), f.getPatterns(lost))

				f.setPatterns(lost, hidden...)
				later := f.storeFiles(catalogtest.NewRecord("pilot", 1))
				require.NoError(f, f.catalog.BeginUpload(f.Context(), later.Reference(), later.Homes[:]))
				later.CreatedAt = later.CreatedAt.Add(-time.Hour)
				_, err := f.catalog.CommitUploadWithOptions(f.Context(), later, catalog.CommitOptions{PublicPatterns: hidden, RetainReplacedFor: time.Hour})
				require.NoError(f, err)
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, hidden, f.getPatterns(lost))
				require.Equal(f, hidden, f.getPatterns(later))
			})
		})
	}
}

// hideAfterRemovalOfLostNodes returns the patterns of a version whose nodes were lost, were removed before
// rebuildCatalog, and have returned after a hide of poster.jpg.
func (f *fixture) hideAfterRemovalOfLostNodes(rebuildCatalog func()) []string {
	hidden := []string{"poster.jpg"}
	f.publishMarkers()
	f.setPatterns(f.uploadVideo("pilot", 13, 0), "*.jpg")
	f.setDownNodes(13, nodeCount)
	lost := f.uploadVideo("pilot", 1, 0)
	f.setPatterns(lost, "*.jpg")
	f.setDownNodes(1, 12)
	f.replaceCatalog(nil)
	lostNames := f.runRebuilder().AwaitedNodes
	require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), lostNames))
	require.Nil(f, f.runRebuilder())
	for _, name := range lostNames {
		require.NoError(f, f.catalog.RemoveUnreadNode(f.Context(), name, func() error { return nil }))
	}
	f.publishMarkers()
	rebuildCatalog()
	require.NoError(f, f.catalog.HideFiles(f.Context(), "pilot", video.Precondition{}, hidden, func(_ context.Context, versions []catalog.VersionPatterns) error {
		versions[0].Patterns = video.ExcludePatterns(versions[0].Patterns, hidden)
		return nil
	}))
	f.setDownNodes(0, 0)
	f.rebuildRunningCatalog()
	f.requireCurrent(lost)
	return f.getPatterns(lost)
}

func TestHideAppliesToVersionsOfLostNodesThatWereRemoved(t *testing.T) {
	expected := video.ExcludePatterns([]string{"*.jpg"}, []string{"poster.jpg"})
	runWithFixture(t, func(f *fixture) { require.Equal(f, expected, f.hideAfterRemovalOfLostNodes(f.rebuildRunningCatalog)) })
	runWithFixture(t, func(f *fixture) {
		require.Equal(f, expected, f.hideAfterRemovalOfLostNodes(func() { f.recoverCatalog(f.writeBackup()) }))
	})
}

func TestHideAppliesToLostNodesWhoseRemovalWasLostToo(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.Equal(f, video.ExcludePatterns([]string{"*.jpg"}, []string{"poster.jpg"}), f.hideAfterRemovalOfLostNodes(func() { f.recoverCatalog(nil) }))
	})
}

func (f *fixture) hideFiles(hidden ...string) {
	require.NoError(f, f.catalog.HideFiles(f.Context(), "pilot", video.Precondition{}, hidden, func(_ context.Context, versions []catalog.VersionPatterns) error {
		versions[0].Patterns = video.ExcludePatterns(versions[0].Patterns, hidden)
		return nil
	}))
}

// loseCurrentVersion returns two versions with patterns. The catalog lacks the later one, and its nodes 1 to 12 are up again.
func (f *fixture) loseCurrentVersion(patterns ...string) (known, lost *video.Record) {
	f.publishMarkers()
	known = f.uploadVideo("pilot", 13, 0)
	f.setPatterns(known, patterns...)
	f.setDownNodes(13, nodeCount)
	lost = f.uploadVideo("pilot", 1, 0)
	f.setPatterns(lost, patterns...)
	f.recoverWithLostNodes(12)
	return known, lost
}

func TestHideAppliesToLostNodesThatRanOnEmptyDisks(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		_, lost := f.loseCurrentVersion("*.jpg")
		restoreDisks := f.replaceDisks(1, 12)
		f.publishMarkers()
		f.rebuildRunningCatalog()
		f.hideFiles("poster.jpg")
		restoreDisks()
		f.rebuildRunningCatalog()
		f.requireCurrent(lost)
		require.Equal(f, video.ExcludePatterns([]string{"*.jpg"}, []string{"poster.jpg"}), f.getPatterns(lost))
	})
}

func TestHideWithAWrongClockAffectsNoLaterUploadWithoutLostNodes(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.rebuildRunningCatalog()
		f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
		f.hideFiles("poster.jpg")
		f.catalog.SetClock(time.Now)
		later := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(later, "poster.jpg")
		f.rebuildRunningCatalog()
		require.Equal(f, []string{"poster.jpg"}, f.getPatterns(later))
	})
}

func TestWholeListOfPublicFilesRestrictsVersionsOfLostNodes(t *testing.T) {
	for _, allowed := range [][]string{{}, {"poster.jpg"}} {
		runWithFixture(t, func(f *fixture) {
			known, lost := f.loseCurrentVersion("poster.jpg", "stills")
			f.uploadVideo("pilot", 13, 0)
			require.NoError(f, f.catalog.RestrictFiles(f.Context(), "pilot", video.Precondition{}, allowed, func(_ context.Context, versions []catalog.VersionPatterns) error {
				versions[0].Patterns = allowed
				return nil
			}))
			for _, rebuildCatalog := range []func(){f.rebuildRunningCatalog, func() { f.recoverWithoutNodes(0, 0) }} {
				rebuildCatalog()
				require.ElementsMatch(f, allowed, f.getPatterns(lost))
				require.Equal(f, []string{"poster.jpg", "stills"}, f.getPatterns(known), "the edit has decided about this version")
			}
		})
	}
}

// replaceDisks gives the nodes first to last empty directories, until the returned function is called.
func (f *fixture) replaceDisks(first, last video.NodeID) (restoreDisks func()) {
	synctest.Wait()
	for id := first; id <= last; id++ {
		directory := f.nodes[id].directory
		require.NoError(f, os.Rename(directory, directory+".unmounted"))
		require.NoError(f, os.Mkdir(directory, 0o700))
	}
	return func() {
		synctest.Wait()
		for id := first; id <= last; id++ {
			directory := f.nodes[id].directory
			require.NoError(f, os.RemoveAll(directory))
			require.NoError(f, os.Rename(directory+".unmounted", directory))
		}
	}
}

func TestRebuildKeepsPatternsThatHidesDidNotChange(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		known, lost := f.loseCurrentVersion("poster.jpg")
		for request := range 2 {
			var hidden []string
			for index := range video.MaxWildcardPatternCount {
				hidden = append(hidden, fmt.Sprintf("*.%d-%d", request, index))
			}
			require.NoError(f, f.catalog.HideFiles(f.Context(), "pilot", video.Precondition{}, hidden, func(context.Context, []catalog.VersionPatterns) error { return nil }))
		}
		for _, rebuildCatalog := range []func(){f.rebuildRunningCatalog, func() { f.recoverWithoutNodes(0, 0) }} {
			rebuildCatalog()
			require.Equal(f, []string{"poster.jpg"}, f.getPatterns(known))
			require.NotEqual(f, []string{"poster.jpg"}, f.getPatterns(lost), "the hides did not know the files of this version")
		}
	})
}

func TestHidingWithoutOrderReplacesNoOrderedOne(t *testing.T) {
	ordered := &video.Hiding{ID: 1, Patterns: []string{"poster.jpg"}, IsApplied: true, Order: 2, IsRestriction: true}
	truncated := &video.Hiding{ID: 1, Patterns: ordered.Patterns, IsApplied: true} // as v0.6.0 stores it
	for _, hidings := range [][]*video.Hiding{{ordered, truncated}, {truncated, ordered}} {
		evidence := evidenceSet{}
		for _, hiding := range hidings {
			evidence.addMarker(1, &video.Marker{VideoID: "pilot", Hiding: hiding}, false)
		}
		require.Equal(t, ordered, evidence["pilot"].hidings[1])
	}
}
