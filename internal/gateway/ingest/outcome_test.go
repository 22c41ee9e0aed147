package ingest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestCommitThatTimesOutReportsItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := resolveOutcome(t.Context(), 15*time.Second, func(ctx context.Context) error {
			select {
			case <-time.After(4 * time.Second):
				return catalog.ErrTooFewMarkers
			case <-ctx.Done():
				return fmt.Errorf("%w: %w", kv.ErrUnavailable, ctx.Err())
			}
		})
		require.ErrorIs(t, err, catalog.ErrTooFewMarkers)
	})
}

func TestOnlyACommitThatWasSentIsUnconfirmed(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		store := catalogtest.Start(t, 1)
		pending := &upload{Uploader: &Uploader{Catalog: store}, record: *catalogtest.NewRecord("film", 1)}
		require.NoError(t, store.BeginUpload(t.Context(), pending.record.Reference(), pending.record.Homes[:]))
		store.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
		store.SetVersionCheck(func(context.Context, catalog.MarkerBatch) error {
			if !isSent {
				return catalog.ErrTooFewMarkers
			}
			return nil
		})
		_, err := pending.commit(t.Context(), Request{ResolveTimeout: time.Second})
		require.ErrorIs(t, err, ErrUnavailable)
		require.Equal(t, isSent, errors.Is(err, ErrUnconfirmed), err)
	}
}
