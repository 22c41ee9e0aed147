package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestWholeListOfPublicFilesStoresARestriction(t *testing.T) {
	g, ctx := &gateway{catalog: memoryetcd.Start(t, 1).Connect()}, t.Context()
	g.registry.Store(&registry{})
	_, _, err := g.catalog.RegisterNode(ctx, cluster.Node{Name: "gateway", Role: cluster.RoleGateway})
	require.NoError(t, err)
	g.catalog.NewNodeWatcher(func([]cluster.Node) {}).Refresh(ctx)
	require.NoError(t, g.catalog.BeginIncarnation(ctx))
	catalogtest.CompleteRebuild(t, g.catalog)
	require.NoError(t, catalogtest.Commit(ctx, g.catalog, catalogtest.NewRecord("pilot", 1)))
	var remaining []string
	g.catalog.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		if hiding := batch.Markers[0].Hiding; hiding != nil {
			remaining = hiding.HideInPatterns([]string{"poster.jpg", "stills"})
		}
		return nil
	})
	request := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(`{"patterns": ["stills"]}`))
	require.NoError(t, g.putPublicFiles(httptest.NewRecorder(), request, "pilot", video.Precondition{}))
	require.Equal(t, []string{"stills"}, remaining)
}
