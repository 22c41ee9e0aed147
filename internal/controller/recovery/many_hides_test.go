package recovery

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func listWildcardPatterns(requestIndex int) (patterns []string) {
	for index := range video.MaxWildcardPatternCount {
		patterns = append(patterns, fmt.Sprintf("still-%d-%d.*", requestIndex, index))
	}
	return patterns
}

func (f *fixture) requireOnlyStillsHidden(record *video.Record) {
	public, err := video.ParseStoredPublicFiles(f.getPatterns(record))
	require.NoError(f, err)
	for filePath, expected := range map[string]bool{"poster.jpg": true, "still-0-0.jpg": false, "still-1-50.jpg": false, "still-2-99.jpg": false} {
		require.Equal(f, expected, public.Contains(filePath), filePath)
	}
}

func TestManyWildcardHidesDuringARebuildKeepOtherFilesPublic(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "*.jpg")
		f.replaceCatalog(nil)
		for requestIndex := range 3 {
			require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", listWildcardPatterns(requestIndex)))
		}
		require.Nil(f, f.runRebuilder())
		f.requireOnlyStillsHidden(record)
		f.recoverWithoutNodes(1, 4)
		f.requireOnlyStillsHidden(record)
	})
}

func TestManyWildcardHidesKeepOtherFilesOfLostNodesPublic(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		_, lost := f.loseCurrentVersion("*.jpg")
		for requestIndex := range 3 {
			keepPatterns := func(context.Context, []catalog.VersionPatterns) error { return nil }
			require.NoError(f, f.catalog.HideFiles(f.Context(), "pilot", video.Precondition{}, listWildcardPatterns(requestIndex), keepPatterns))
		}
		f.rebuildRunningCatalog()
		f.requireOnlyStillsHidden(lost)
		f.recoverWithoutNodes(0, 0)
		f.requireOnlyStillsHidden(lost)
	})
}
