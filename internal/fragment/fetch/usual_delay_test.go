package fetch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

func TestGrowingQueueIsNotTakenForAHungDisk(t *testing.T) {
	const serviceTime = 100 * time.Millisecond
	var busy selection.Server
	for delay := serviceTime; delay < 15*time.Second; delay += serviceTime {
		if busy.RecordResponse(delay); delay >= stuckTimeout {
			require.True(t, isUsualDelay(busy, delay), delay)
		}
	}
	require.False(t, isUsualDelay(selection.Server{ResponseTime: serviceTime}, stuckTimeout))
}
