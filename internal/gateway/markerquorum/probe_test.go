package markerquorum

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestProbeDoesNotWaitForASilentZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		control.WriteMarkers.Handle(mux, func(ctx context.Context, _ *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
			if control.GetExpectedNodeID(ctx)%3 == 0 {
				<-ctx.Done()
				return nil, errUnreachable
			}
			return &control.WriteMarkersResult{}, nil
		})
		writer, startedAt := markers.NewWriter(&http.Client{Transport: handlerTransport{mux}}, createNodes(48)), time.Now()
		for index := range 20 {
			require.NoError(t, writer.CheckNewVersion(t.Context(), catalog.MarkerBatch{VideoID: fmt.Sprint("film-", index), AddsVersion: true}))
		}
		require.Zero(t, time.Since(startedAt))
		time.Sleep(time.Minute) // The calls of the silent nodes end.
	})
}
