package recovery

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// The storage nodes refuse only the markers of a lower incarnation.
func TestRebuildExceedsTheIncarnationOfAPausedDelete(t *testing.T) {
	t.Parallel()
	for _, clockLead := range []time.Duration{-time.Second, time.Hour} { // The first yields the incarnation of the next command.
		t.Run(fmt.Sprint(clockLead), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.uploadVideo("pilot", 1, 0)
				require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(clockLead).Unix())))
				f.attachGateway()
				var pausedIncarnation uint64
				writer := markers.NewWriter(f.network.NewClient(), f.registered)
				f.catalog.SetMarkerWriter(func(ctx context.Context, batch catalog.MarkerBatch) error {
					if batch.Markers[0].IsDeleted {
						pausedIncarnation = *batch.Incarnation
						return catalog.ErrTooFewMarkers
					}
					return writer.Write(ctx, batch)
				})
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
				f.recoverCatalog(nil)
				fence, err := f.catalog.GetFence(f.Context())
				require.NoError(f, err)
				require.Greater(f, fence.Incarnation, pausedIncarnation)
			})
		})
	}
}
