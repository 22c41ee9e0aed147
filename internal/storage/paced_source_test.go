package storage

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

func TestPacedSourceReadsNoFasterThanItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, readTimes := time.Now(), []time.Duration{}
		source := &pullSource{offsets: []int64{500, 600, 900, 1000}, readBlock: func(context.Context, int, fetch.Priority) (*buffer.Buffer, error) {
			readTimes = append(readTimes, time.Since(startedAt))
			return nil, nil
		}}
		source.limitRate(100)
		for blockIndex := range 3 {
			_, err := source.readBlock(t.Context(), blockIndex, fetch.Priority{})
			require.NoError(t, err)
		}
		require.Equal(t, []time.Duration{0, time.Second, 4 * time.Second}, readTimes)
	})
}
