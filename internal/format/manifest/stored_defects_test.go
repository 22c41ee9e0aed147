package manifest

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// v0.6.0 stored these manifests, although it cannot read them.
func TestDefectiveManifestsAreReadAndNotWritten(t *testing.T) {
	for name, addDefect := range map[string]func(*Package){
		"repeated path": func(p *Package) {
			files := slices.Collect(p.Files.All())
			repeated := files[1]
			repeated.Rendition++
			p.Files = NewFileList(slices.Insert(files, 1, repeated)...)
		},
		"duration from NaN": func(p *Package) { p.DurationMillis = math.MinInt64 },
	} {
		t.Run(name, func(t *testing.T) {
			expected, defective := listExamples()[2], listExamples()[2]
			expected.Package.DurationMillis, defective.Package.DurationMillis = 0, 0
			addDefect(defective.Package)
			actual, err := Decode(Encode(defective))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.Error(t, Validate(Encode(defective)))
			require.NoError(t, Validate(Encode(expected)))
		})
	}
}
