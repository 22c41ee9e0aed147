package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestTakedownsMatchNoFileAgainstManyExclusions(t *testing.T) {
	stored := []string{"poster.jpg", "secret.jpg", "still-*"}
	for index := range video.MaxWildcardPatternCount + 1 {
		stored = video.ExcludePatterns(stored, []string{fmt.Sprintf("still-%d.*", index)})
	}
	for operation, patterns := range map[string][]string{"hide": {"secret.jpg"}, "replace": {"poster.jpg", "still-*"}} {
		t.Run(operation, func(t *testing.T) {
			files := &packageFiles{unreferenced: []api.UnreferencedFile{{Path: "poster.jpg"}, {Path: "secret.jpg"}, {Path: "still-7.jpg"}}}
			lister := &fileLister{canExclude: true, filesByVersion: map[video.Version]*packageFiles{{}: files}}
			versions := []catalog.VersionPatterns{{Record: &video.Record{}, Patterns: stored}, {Record: &video.Record{}, Patterns: stored}}
			selected, err := video.ParsePublicFiles(patterns)
			require.NoError(t, err)
			if operation == "hide" {
				_, err = hideInVersions(t.Context(), lister, versions, patterns, selected)
			} else {
				err = withdrawFromRetained(t.Context(), lister, versions, selected)
			}
			require.NoError(t, err)
			require.Empty(t, files.listPublic(), "the stored patterns were applied to the files")
			require.NoError(t, files.applyPatterns(versions[1].Patterns))
			require.Equal(t, []api.UnreferencedFile{{Path: "poster.jpg", Public: true}}, files.listPublic())
		})
	}
}
