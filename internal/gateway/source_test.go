package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestDeleteEndsOnlyLongDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		time.Sleep(7 * time.Second)
		require.NoError(t, deferRevocation(startedAt, catalog.ErrNotFound))
		time.Sleep(time.Second)
		require.ErrorIs(t, deferRevocation(startedAt, catalog.ErrNotFound), catalog.ErrNotFound)
	})
}
