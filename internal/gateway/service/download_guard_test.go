package service

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestDeleteEndsOnlyLongDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		time.Sleep(7 * time.Second)
		require.NoError(t, deferRevocation(startedAt, kv.ErrNotFound))
		time.Sleep(time.Second)
		require.ErrorIs(t, deferRevocation(startedAt, kv.ErrNotFound), kv.ErrNotFound)
	})
}
