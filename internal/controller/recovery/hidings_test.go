package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// A node that was down when the hiding was applied keeps its pending marker, and may outlast all other witnesses.
func TestAppliedHidingIsRepublishedAfterEveryRebuild(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}))
		require.Nil(f, f.runRebuilder())
		f.setPatterns(record, "poster.jpg")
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
			require.Equal(f, []string{"poster.jpg"}, f.getPatterns(record))
		}
	})
}
