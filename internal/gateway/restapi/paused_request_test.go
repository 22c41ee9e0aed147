package restapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRequestThatIsReadAfterAPauseAcrossARecoveryHasNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{Catalog: memoryetcd.Start(t, 1).Connect(), Pauses: &pause.Clock{MaxTickGap: MinRequestPause}}
		deleteVideo := func(age string) error {
			header := http.Header{}
			header.Set(api.IdempotencyKeyHeader, "key")
			header.Set(api.IdempotencyAgeHeader, age)
			attempt, err := server.parseAttempt(httptest.NewRecorder(), header)
			require.NoError(t, err)
			return server.Catalog.DeleteVideo(catalog.WithAttempt(t.Context(), attempt), "pilot")
		}
		server.Pauses.Tick()
		time.Sleep(time.Minute)
		require.NoError(t, server.Catalog.BeginIncarnation(t.Context()))
		catalogtest.CompleteRebuild(t, server.Catalog)
		require.NoError(t, catalogtest.Commit(t.Context(), server.Catalog, catalogtest.NewRecord("pilot", 1)))
		time.Sleep(time.Minute)

		for range 2 { // before and after the tick that ends the pause
			for _, age := range []string{"", "1"} {
				err := deleteVideo(age)
				require.ErrorIs(t, err, kv.ErrUnavailable)
				require.Equal(t, http.StatusServiceUnavailable, service.ToProblem(err).Status, "the request may be new")
			}
			_, err := server.Catalog.GetVideo(t.Context(), "pilot")
			require.NoError(t, err)
			server.Pauses.Tick()
			time.Sleep(MinRequestPause / 2)
		}
		require.ErrorIs(t, deleteVideo("120"), catalog.ErrOutcomeUnknown)
		require.NoError(t, deleteVideo(""))
	})
}
