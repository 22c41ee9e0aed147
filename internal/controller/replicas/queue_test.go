package replicas

import (
	"testing"
	"time"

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
	queue.pushUrgent("hot")
	var started []string
	for _, isSpent := range []bool{false, true, false, false, false} {
		reference, _ := queue.startTask(10, isSpent)
		started = append(started, reference.ID)
	}
	require.Equal(t, []string{"hot", "unwatched", "warm", "cooling", ""}, started)
}

func TestReplacedVersionFreesItsBytesWhileItsSuccessorNeedsThem(t *testing.T) {
	queue := newTaskQueue()
	replaced := &video.Record{ID: "pilot", Version: video.NewVersion(), ExpiresAt: time.Unix(1, 0)}
	queue.replacePassTasks([]task{newTask(replaced, -1), newTask(&video.Record{ID: "pilot", Version: video.NewVersion()}, 9)})
	queue.pushUrgent("pilot")
	for _, expected := range []video.Reference{{ID: "pilot"}, replaced.Reference(), {}} {
		started, _ := queue.startTask(10, false)
		require.Equal(t, expected, started)
	}
}
