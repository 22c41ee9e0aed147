package diskqueue

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model/cluster"
)

type callbackTask struct{ execute, complete func() }

func (t callbackTask) Execute() {
	if t.execute != nil {
		t.execute()
	}
}

func (t callbackTask) Complete() {
	if t.complete != nil {
		t.complete()
	}
}

func newInjectedQueue(injection cluster.Injection) *Queue {
	queue := New(1, 8)
	queue.SetInjection(injection)
	return queue
}

// load keeps a number of operations of each class in the queue.
type load struct {
	completed [classCount]atomic.Int64
	stopped   atomic.Bool
}

func startLoad(t *testing.T, queue *Queue, depths [classCount]int, task callbackTask) *load {
	started := &load{}
	for class, depth := range depths {
		for range depth {
			operation := &Operation{Class: Class(class)}
			operation.Task = callbackTask{execute: task.execute, complete: func() {
				started.completed[class].Add(1)
				task.Complete()
				if !started.stopped.Load() {
					_ = queue.Submit(operation) // A refusal shows in the counts.
				}
			}}
			require.NoError(t, queue.Submit(operation))
		}
	}
	t.Cleanup(func() {
		started.stopped.Store(true)
		time.Sleep(time.Hour)
	})
	return started
}

func measureFor(queue *Queue, seconds int) Statistics {
	for range seconds {
		time.Sleep(time.Second)
		queue.Measure()
	}
	return queue.GetStatistics()
}

func TestOrderAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newInjectedQueue(cluster.Injection{Channels: 1, ShiftMS: 10})
		var mutex sync.Mutex
		var order []string
		submit := func(name string, class Class, deadline time.Time) *Operation {
			operation := &Operation{Class: class, Deadline: deadline, Task: callbackTask{execute: func() {
				mutex.Lock()
				defer mutex.Unlock()
				order = append(order, name)
			}}}
			require.NoError(t, queue.Submit(operation))
			return operation
		}
		now := time.Now()
		running := submit("running", Background, time.Time{})
		submit("background", Background, time.Time{})
		submit("upload", Upload, time.Time{})
		submit("late", Foreground, now.Add(9*time.Second))
		cancelled := submit("cancelled", Foreground, now.Add(time.Second))
		submit("early", Foreground, now.Add(2*time.Second))
		submit("fifo 1", Foreground, time.Time{})
		submit("fifo 2", Foreground, time.Time{})
		submit("overdue", Foreground, now.Add(-time.Second))
		require.True(t, queue.Cancel(cancelled))
		require.False(t, queue.Cancel(cancelled))
		require.False(t, queue.Cancel(running))
		time.Sleep(time.Second)
		mutex.Lock()
		defer mutex.Unlock()
		require.Equal(t, []string{"running", "overdue", "fifo 1", "fifo 2", "early", "late", "upload", "background"}, order)
	})
}

func TestQueueIsBoundedForEachClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newInjectedQueue(cluster.Injection{Channels: 1, ShiftMS: 1})
		for range MaxWaiting + 1 {
			require.NoError(t, queue.Submit(&Operation{Class: Background, Task: callbackTask{}}))
		}
		require.ErrorIs(t, queue.Submit(&Operation{Class: Background, Task: callbackTask{}}), ErrBusy)
		require.NoError(t, queue.Submit(&Operation{Class: Foreground, Task: callbackTask{}}))
		time.Sleep(time.Minute)
	})
}

func TestClassShares(t *testing.T) {
	for name, test := range map[string]struct {
		channels int
		depths   [classCount]int
		expected [classCount]float64
	}{
		"saturated":              {1, [classCount]int{8, 0, 8, 8}, [classCount]float64{0.87, 0, 0.10, 0.03}},
		"saturated, 4":           {4, [classCount]int{16, 0, 16, 16}, [classCount]float64{0.87, 0, 0.10, 0.03}},
		"expedited copies":       {1, [classCount]int{8, 100, 8, 8}, [classCount]float64{0.47, 0.40, 0.10, 0.03}},
		"copies on an idle disk": {1, [classCount]int{0, 8, 8, 8}, [classCount]float64{0, 0.5, 0.25, 0.25}},
		"downloads":              {1, [classCount]int{8, 0, 0, 8, 100}, [classCount]float64{0.95, 0, 0, 0.03, 0.02}},
		"no foreground":          {1, [classCount]int{0, 0, 8, 8}, [classCount]float64{0, 0, 0.75, 0.25}},
		"only background":        {1, [classCount]int{0, 0, 0, 8}, [classCount]float64{0, 0, 0, 1}},
		"reserved channel":       {4, [classCount]int{0, 0, 8, 0}, [classCount]float64{0, 0, 0.75, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				load := startLoad(t, newInjectedQueue(cluster.Injection{Channels: test.channels, ShiftMS: 10}), test.depths, callbackTask{})
				time.Sleep(20 * time.Second)
				for class, expected := range test.expected {
					require.InDelta(t, expected, float64(load.completed[class].Load())/float64(2000*test.channels), 0.005, Class(class).String())
				}
			})
		})
	}
}

func TestLateWakeupsDoNotReduceTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newInjectedQueue(cluster.Injection{Channels: 2, ShiftMS: 1})
		var count atomic.Int64
		load := startLoad(t, queue, [classCount]int{64}, callbackTask{complete: func() {
			if count.Add(1)%10 == 0 {
				time.Sleep(4 * time.Millisecond)
			}
		}})
		statistics := measureFor(queue, 10)
		require.InEpsilon(t, 20_000, load.completed[Foreground].Load(), 0.002)
		require.InEpsilon(t, 2000, statistics.Model.Positioning.Rate(), 0.01)
		require.InEpsilon(t, 2000, statistics.ForegroundRate, 0.02)
		require.InDelta(t, 1, statistics.Utilization, 0.02)
	})
}

// lockedSource is a seeded rand.Source that is safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}

func TestServiceModelIsMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		injection := cluster.Injection{Channels: 4, ShiftMS: 4, ExpMeanMS: 6, HiccupProbability: 0.01, HiccupMS: 400}
		queue := newInjectedQueue(injection)
		queue.random = rand.New(&lockedSource{source: rand.NewPCG(1, 1)})
		for range injection.Channels { // Channels that start together would draw their times in any order.
			require.NoError(t, queue.Submit(&Operation{Task: callbackTask{}}))
			synctest.Wait()
		}
		startLoad(t, queue, [classCount]int{16}, callbackTask{})
		time.Sleep(2 * time.Minute)
		service := measureFor(queue, 1).Model.Positioning
		require.InEpsilon(t, 0.004, service.Shift, 0.15)
		require.InEpsilon(t, 0.006, service.ExpMean, 0.15)
		require.InEpsilon(t, 0.014, service.Mean(), 0.15)

		injection.Channels = 2
		queue.SetInjection(injection)
		service.Channels = 2
		require.Equal(t, service, queue.GetStatistics().Model.Positioning)

		queue.SetInjection(cluster.Injection{Channels: 2, ShiftMS: 20})
		require.Equal(t, service, queue.GetStatistics().Model.Positioning, "the estimator must find the change in its samples")
		require.InEpsilon(t, 0.020, measureFor(queue, 3).Model.Positioning.Mean(), 0.01)
	})
}

func TestServiceModelFollowsARealSlowdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(1, 2)
		var slowdown, count atomic.Int64
		slowdown.Store(1)
		startLoad(t, queue, [classCount]int{8}, callbackTask{execute: func() {
			time.Sleep(time.Duration(slowdown.Load()*(3000+count.Add(1)%41*100)) * time.Microsecond)
		}})
		require.InEpsilon(t, 0.005, measureFor(queue, 30).Model.Positioning.Mean(), 0.05)
		slowdown.Store(10)
		require.InEpsilon(t, 0.050, measureFor(queue, 3).Model.Positioning.Mean(), 0.15)
	})
}

func TestFeedbackCountsForegroundWorkAndStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(1, 1)
		submit := func(class Class, duration time.Duration) {
			require.NoError(t, queue.Submit(&Operation{Class: class, Task: callbackTask{execute: func() { time.Sleep(duration) }}}))
		}
		submit(Foreground, 10*time.Millisecond)
		time.Sleep(time.Second)
		require.Equal(t, selection.Feedback{Channels: 1, ServiceTime: 10 * time.Millisecond}, queue.GetFeedback())
		submit(Background, 400*time.Millisecond)
		for range 5 {
			submit(Foreground, 10*time.Millisecond)
			submit(Background, 10*time.Millisecond)
		}
		require.Equal(t, 6, queue.GetFeedback().QueueLength)
		time.Sleep(300 * time.Millisecond)
		require.Equal(t, 36, queue.GetFeedback().QueueLength)
		time.Sleep(time.Second)
		require.Zero(t, queue.GetFeedback().QueueLength)
	})
}

func TestHungDiskDoesNotBlockTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, resume := New(2, 1), make(chan struct{})
		attempt := func() bool { return true }
		require.True(t, queue.TryBypass(Foreground, attempt))
		require.NoError(t, queue.Submit(&Operation{File: File{Directory: 1}, Task: callbackTask{execute: func() { <-resume }}}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, queue.Run(ctx, Operation{File: File{Directory: 1}}, func(*Access) { t.Error("cancelled operation ran") }), context.DeadlineExceeded)
		feedback := queue.GetFeedback()
		require.GreaterOrEqual(t, time.Duration(feedback.QueueLength)*feedback.ServiceTime, time.Second)

		measureFor(queue, 10)
		require.True(t, queue.IsHung(1))
		require.False(t, queue.TryBypass(Foreground, attempt))
		require.ErrorIs(t, queue.Run(t.Context(), Operation{File: File{Directory: 1}}, func(*Access) {}), ErrBusy)
		require.NoError(t, queue.Run(t.Context(), Operation{File: File{Directory: 0}}, func(*Access) {}))
		require.Zero(t, queue.GetFeedback().QueueLength)

		close(resume)
		measureFor(queue, 1)
		require.NoError(t, queue.Run(t.Context(), Operation{File: File{Directory: 1}}, func(*Access) {}))
		require.True(t, queue.TryBypass(Foreground, attempt))
		queue.SetInjection(cluster.Injection{Channels: 1})
		require.False(t, queue.TryBypass(Foreground, attempt))
	})
}

func TestUploadWaitFollowsTheShareThatUploadsGet(t *testing.T) {
	for name, test := range map[string]struct {
		foregroundDepth              int
		expectedSeconds, realSeconds float64
	}{"idle disk": {0, 1.33, 1}, "saturated disk": {8, 10, 10}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue := newInjectedQueue(cluster.Injection{Channels: 1, ShiftMS: 10})
				require.Zero(t, queue.EstimateUploadWait(time.Now()))
				startLoad(t, queue, [classCount]int{Foreground: test.foregroundDepth, Upload: 100}, callbackTask{})
				measureFor(queue, 15)
				require.InEpsilon(t, test.expectedSeconds, queue.EstimateUploadWait(time.Now()).Seconds(), 0.05)
				halfway := time.Now().Add(-time.Duration(test.realSeconds / 2 * float64(time.Second)))
				require.InEpsilon(t, test.expectedSeconds/2, queue.EstimateUploadWait(halfway).Seconds(), 0.05, "later writes do not count")
			})
		})
	}
}
