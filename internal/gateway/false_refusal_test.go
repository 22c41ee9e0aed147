package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRefusalIsNotRecordedAfterALossOfReceipts(t *testing.T) {
	for _, refusal := range []error{catalog.ErrRepeated, kv.ErrNotFound, video.ErrPreconditionFailed} {
		for _, isEmptied := range []bool{true, false} {
			store, ctx := memoryetcd.Start(t, 1), t.Context()
			g := &gateway{catalog: store.Connect()}
			if isEmptied {
				require.NoError(t, g.catalog.BeginIncarnation(ctx))
			}
			_, err := g.runOnce(catalog.WithAttempt(ctx, catalog.NewAttempt("key", time.Time{})), "pilot", func() error {
				otherContext := catalog.WithAttempt(ctx, catalog.NewAttempt("key", time.Time{}))
				require.NoError(t, g.catalog.RecordResponse(otherContext, "pilot"))
				if isEmptied {
					store.Reset(make(memoryetcd.History, 1))
				} else {
					require.NoError(t, g.catalog.BeginIncarnation(ctx))
				}
				return refusal
			})
			require.Equal(t, http.StatusServiceUnavailable, toProblem(err).Status, "isEmptied=%t: %v", isEmptied, err)
		}
	}
}
