package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestQueueFreesBytesOnlyWhenTheyAreNeeded(t *testing.T) {
	queue := newTaskQueue()
	var tasks []task
	for id, priority := range map[string]float64{"unwatched": -1, "cooling": -0.1, "warm": 5, "hot": 50} {
		tasks = append(tasks, task{video.Reference{ID: id}, priority})
	}
	queue.replacePassTasks(tasks)
	queue.pushUrgent(video.Reference{ID: "hot"})
	var started []string
	for _, isSpent := range []bool{false, true, false, false, false} {
		reference, _ := queue.startTask(10, isSpent)
		started = append(started, reference.ID)
	}
	require.Equal(t, []string{"hot", "unwatched", "warm", "cooling", ""}, started)
}
