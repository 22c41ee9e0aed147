package service

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// An S3 commit copies the stored patterns to a version with other files.
func TestStoredPatternsSelectNoUnnamedFileOfALaterVersion(t *testing.T) {
	var longList []string
	for index := range 6000 {
		longList = append(longList, fmt.Sprint("images/", strings.Repeat("x", 100), index))
	}
	for name, test := range map[string]struct{ public, hidden, candidates, expectedLater []string }{
		"only file":       {public: []string{"poster.jpg"}, candidates: []string{"poster.jpg"}},
		"whole directory": {public: []string{"images/poster.jpg"}, hidden: []string{"notes.txt"}, candidates: []string{"images/poster.jpg"}},
		"named wildcard":  {public: []string{"images/a.jpg", "poster.jpg"}, candidates: []string{"images/*.jpg", "poster.jpg"}, expectedLater: []string{"images/later.jpg"}},
		"hidden file":     {public: []string{"images/a.jpg"}, hidden: []string{"notes.txt"}, candidates: []string{"*"}},
		"long list":       {public: longList, candidates: longList},
	} {
		files := &packageFiles{}
		for index, filePath := range append(test.public, test.hidden...) {
			files.unreferenced = append(files.unreferenced, api.UnreferencedFile{Path: filePath, Public: index < len(test.public)})
		}
		patterns, isExact := files.encodePatterns(test.candidates)
		require.True(t, isExact, name)
		stored, err := video.ParseStoredPublicFiles(patterns)
		require.NoError(t, err, name)
		for _, file := range files.unreferenced {
			require.Equal(t, file.Public, stored.Contains(file.Path), "%s: %s", name, file.Path)
		}
		var later []string
		for _, filePath := range []string{"images/later.jpg", "private/source.mp4"} {
			if stored.Contains(filePath) {
				later = append(later, filePath)
			}
		}
		require.Equal(t, test.expectedLater, later, name)
	}
}
