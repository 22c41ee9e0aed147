package controller

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/video"
)

// Random operations are compared with a map from version to priority.
func TestQueueIsBoundedAndReturnsTheMostUrgentUnclaimedTask(t *testing.T) {
	const capacity = 8
	random := rand.New(rand.NewPCG(1, 2))
	queue, queued, claimed := newTaskQueue(capacity), map[video.Version]priority{}, map[video.Version]bool{}
	for range 20_000 {
		version, level := video.Version{byte(random.IntN(20))}, priority(random.IntN(int(priorityCount)))
		switch random.IntN(4) {
		case 0:
			expected := priority(-1)
			for candidate, candidateLevel := range queued {
				if !claimed[candidate] {
					expected = max(expected, candidateLevel)
				}
			}
			next := queue.pop(func(priority) bool { return true })
			require.Equal(t, expected >= 0, next != nil)
			if next != nil {
				require.Equal(t, expected, next.priority)
				require.False(t, claimed[next.reference.Version])
				claimed[next.reference.Version] = true
				delete(queued, next.reference.Version)
			}
		case 1:
			queue.release(version)
			delete(claimed, version)
		default:
			if queue.push(&task{reference: video.Reference{Version: version}, priority: level, copyCount: 1}) {
				queued[version] = max(queued[version], level)
			} else {
				require.Len(t, queued, capacity)
			}
			for candidate, candidateLevel := range queued {
				if queue.tasks[candidate] == nil {
					require.Less(t, candidateLevel, level, "only a less urgent task is dropped")
					delete(queued, candidate)
				}
			}
		}
		repairCount, moveCount := queue.countCopies()
		require.Len(t, queued, repairCount+moveCount)
		require.LessOrEqual(t, len(queued), capacity)
	}
}

func TestProgressEstimatesTheRemainingTime(t *testing.T) {
	var meter progressMeter
	for range 21 {
		meter.start()
	}
	now := meter.busySince.Add(10 * time.Second)
	for range 20 {
		meter.finish(now, 1000, nil)
	}
	progress := meter.summarize(now, 99)
	require.InDelta(t, 2000, progress.BytesPerSecond, 1e-6)
	require.InDelta(t, 50, progress.RemainingSeconds, 1e-6)
	require.Zero(t, meter.summarize(now.Add(time.Minute), 99).RemainingSeconds)
}
