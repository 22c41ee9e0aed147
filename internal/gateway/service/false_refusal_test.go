package service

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
			server := New(Config{Catalog: store.Connect()})
			if isEmptied {
				require.NoError(t, server.Catalog.BeginIncarnation(ctx))
			}
			_, err := server.RunOnce(catalog.WithAttempt(ctx, catalog.NewAttempt("key", time.Time{})), "pilot", func() error {
				otherContext := catalog.WithAttempt(ctx, catalog.NewAttempt("key", time.Time{}))
				require.NoError(t, server.Catalog.RecordResponse(otherContext, "pilot"))
				if isEmptied {
					store.Reset(make(memoryetcd.History, 1))
				} else {
					require.NoError(t, server.Catalog.BeginIncarnation(ctx))
				}
				return refusal
			})
			require.Equal(t, http.StatusServiceUnavailable, ToProblem(err).Status, "isEmptied=%t: %v", isEmptied, err)
		}
	}
}
