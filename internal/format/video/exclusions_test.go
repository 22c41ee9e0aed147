package video

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyWildcardHidesKeepOtherFilesPublic(t *testing.T) {
	patterns := []string{"poster.jpg"}
	for index := range MaxWildcardPatternCount + 1 {
		patterns = ExcludePatterns(patterns, []string{fmt.Sprintf("still-%d.*", index)})
	}
	public, err := ParseStoredPublicFiles(patterns)
	require.NoError(t, err)
	require.True(t, public.Contains("poster.jpg"))
}
