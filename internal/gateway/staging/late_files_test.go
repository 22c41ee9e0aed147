package staging

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestLateWriteOutlastsAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		outage           error
		duration         time.Duration
		isSuperseded     bool
		expectedDuration time.Duration
	}{
		"one hour":    {kv.ErrUnavailable, time.Hour, false, time.Hour},
		"one day":     {kv.ErrUnavailable, 24 * time.Hour, false, lateFileTimeout},
		"later write": {kv.ErrUnavailable, time.Hour, true, 0},
		"unconfirmed": {errors.Join(kv.ErrUnavailable, ingest.ErrUnconfirmed), time.Hour, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := repeatLateWrite(t.Context(), test.outage, func() bool { return test.isSuperseded }, func() error {
				if time.Since(startedAt) < test.duration {
					return test.outage
				}
				return nil
			})
			require.Equal(t, test.expectedDuration, time.Since(startedAt), name)
			require.Equal(t, test.expectedDuration == test.duration, err == nil, name)
		})
	}
}

func TestLateFileUndoesNoLaterDelete(t *testing.T) {
	object := &Object{Key: "film.mp4", ArrivedAt: 2}
	require.NoError(t, newView(newState(0), catalog.VideoLookup{DeletionOrder: 1}).planFileCommit(directory{}, object, true).refusal)
	require.Error(t, newView(newState(0), catalog.VideoLookup{DeletionOrder: 3}).planFileCommit(directory{}, object, true).refusal)
}
