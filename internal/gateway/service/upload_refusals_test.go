package service

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

func TestRefusalLastsUntilASuccessOfItsSizeOrItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusals uploadRefusals
		record := func(sourceBytes int64, err error) control.UploadRefusal {
			refusals.recordResult(t.Context(), sourceBytes, err)
			return refusals.getRecentReason()
		}
		require.Empty(t, record(100, media.ErrInvalid))
		require.Equal(t, control.RefusalSpace, record(100, errors.Join(ingest.ErrUnavailable, fmt.Errorf("storage-1: %s", fragmentstore.ErrNoSpace.Error()))))
		require.Equal(t, control.RefusalSpace, record(99, nil))
		require.Empty(t, record(100, nil))
		require.Equal(t, control.RefusalNodes, record(100, ingest.ErrUnavailable))
		time.Sleep(uploadRefusalLifetime + time.Second)
		require.Empty(t, refusals.getRecentReason())
	})
}
