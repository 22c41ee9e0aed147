package ingest

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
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
