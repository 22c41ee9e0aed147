package repair

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/rpc/control"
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
		expectedCount := 0
		for candidate := range queued {
			if !claimed[candidate] {
				expectedCount++
			}
		}
		require.Equal(t, expectedCount, repairCount+moveCount)
		require.LessOrEqual(t, len(queued), capacity)
	}
}

func TestFinishedWorkThatWasQueuedAgainIsNotPending(t *testing.T) {
	queue := newTaskQueue(1)
	queue.push(&task{priority: priorityRepair, copyCount: 3})
	queue.limitCopyCount(video.Version{}, 1)
	repairCount, _ := queue.countCopies()
	require.Equal(t, 1, repairCount)
}

func TestTaskLimitFollowsTheUseOfSpareCapacity(t *testing.T) {
	view := &health.View{UpCount: 48}
	for range view.UpCount {
		view.Registered = append(view.Registered, &health.Server{Liveness: health.Liveness{Level: health.Up}})
	}
	var limiter taskLimiter
	// runSeconds simulates servers of 100 operations a second that have 30 to spare.
	runSeconds := func(count int, operationsPerTask float64) (limit int) {
		for range count {
			limit = int(limiter.limit)
			for _, server := range view.Registered {
				server.Status = control.StorageStatus{
					Service: model.Service{Channels: 1, ExpMean: 0.01}, Utilization: 0.7, BackgroundUtilization: min(30, operationsPerTask*float64(limit)) / 100,
				}
			}
			view.CreatedAt = view.CreatedAt.Add(time.Second)
			limit = limiter.update(view, limit)
		}
		return limit
	}
	require.InDelta(t, 38, runSeconds(60, 0.5), 2, "18 operations a second need 36 tasks")
	require.Equal(t, 12, runSeconds(60, 5), "it falls to its lower bound")
	require.Equal(t, 57, runSeconds(60, 0), "14.4 spare channels bound it when something else is the bottleneck")
}

func TestSuspectDoesNotMakeARepairOfAQueuedRebalancing(t *testing.T) {
	for _, suspectIndex := range []int{0, 1} {
		queue := newTaskQueue(1)
		for index := range 2 {
			if index == suspectIndex {
				queue.push(&task{priority: priorityRepair, suspects: []video.Copy{{Node: 1}}})
			} else {
				queue.push(&task{priority: priorityRebalance, copyCount: 1, rebalancing: homeMove{location: location{node: 2}}})
			}
		}
		repairCount, _ := queue.countCopies()
		require.Zero(t, repairCount)
		require.Equal(t, &task{priority: priorityRepair, suspects: []video.Copy{{Node: 1}}}, queue.pop(func(priority) bool { return true }))
	}
}
