package diskqueue

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

var hardDisk = cluster.Injection{Channels: 1, ShiftMS: 7.65, ExpMeanMS: 2.55, BytesPerSecond: 196e6, SeekMS: 5}

type event struct {
	at       time.Time
	callback func()
}

// simulation is a queue with its Clock.
type simulation struct {
	*Queue
	now    time.Time
	events []event
}

func newSimulation(injection cluster.Injection) *simulation {
	s := &simulation{now: time.Unix(1, 0)}
	s.Queue = NewSimulated(s, rand.New(rand.NewPCG(1, 2)))
	s.SetInjection(injection)
	return s
}

func (s *simulation) Now() time.Time { return s.now }

func (s *simulation) AfterFunc(delay time.Duration, callback func()) {
	at := s.now.Add(delay)
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(i int) bool { return s.events[i].at.After(at) }), event{at, callback})
}

func (s *simulation) runFor(seconds int) Statistics {
	for range seconds {
		end := s.now.Add(time.Second)
		for len(s.events) > 0 && !s.events[0].at.After(end) {
			next := s.events[0]
			s.now, s.events = next.at, s.events[1:]
			next.callback()
		}
		s.now = end
		s.Measure()
	}
	return s.GetStatistics()
}

// keepSubmitting keeps depth operations on random files in the queue, and returns their longest latency.
func (s *simulation) keepSubmitting(depth int, class Class, drawOperation func() (byteCount int, slack time.Duration)) (longest *time.Duration) {
	longest = new(time.Duration)
	var submit func()
	submit = func() {
		byteCount, slack := drawOperation()
		submittedAt := s.now
		_ = s.Submit(&Operation{ // A refusal shows in the counts.
			Class: class, File: File{ID: s.random.Uint64()}, Bytes: byteCount, Deadline: s.now.Add(slack),
			Task: callbackTask{complete: func() {
				*longest = max(*longest, s.now.Sub(submittedAt))
				submit()
			}},
		})
	}
	for range depth {
		submit()
	}
	return longest
}

// measureLatencies submits operations at once.
func (s *simulation) measureLatencies(t *testing.T, operations ...*Operation) []time.Duration {
	latencies, startedAt := make([]time.Duration, len(operations)), s.now
	for index, operation := range operations {
		access := operation.Access
		operation.Task = callbackTask{
			execute:  func() { access.Bytes = operation.Bytes; operation.Access = access },
			complete: func() { latencies[index] = s.now.Sub(startedAt).Round(time.Millisecond) },
		}
		require.NoError(t, s.Submit(operation))
	}
	s.runFor(1)
	return latencies
}

func TestPhysicalDisksChargePositioningAndTransfer(t *testing.T) {
	const ms = time.Millisecond
	s := newSimulation(cluster.Injection{Channels: 2, ShiftMS: 10, BytesPerSecond: 1e6})
	first, second := File{ID: 1}, File{ID: math.MaxUint64}
	require.Equal(t, []time.Duration{15 * ms, 45 * ms, 23 * ms, 34 * ms}, s.measureLatencies(t,
		&Operation{File: first, Bytes: 5000, BlockCount: 5},
		&Operation{File: first, Bytes: 20000, Access: Access{IsCached: true}},
		&Operation{File: second, Bytes: 2000, Access: Access{HeaderBytes: 1000}},
		&Operation{File: second, Bytes: 1000, Access: Access{IsWrite: true}},
	))
	statistics := s.GetStatistics()
	require.EqualValues(t, 5, statistics.CountOperations())
	require.EqualValues(t, 28000, statistics.ReadBytes)
	require.True(t, s.AllowsMemory())

	s.SetInjection(cluster.Injection{Channels: 1, ShiftMS: 10})
	require.Equal(t, []time.Duration{50 * ms}, s.measureLatencies(t, &Operation{Bytes: 5000, BlockCount: 5, Access: Access{HeaderBytes: 100}}))
	require.False(t, s.AllowsMemory())
	require.Zero(t, s.GetSequentialBytes(first))
}

func TestPageCacheHitsAndWritesAreNotFitted(t *testing.T) {
	s := newSimulation(cluster.Injection{})
	require.True(t, s.TryBypass(Foreground, func() bool { return true }))
	s.measureLatencies(t, &Operation{Bytes: 100, Access: Access{IsCached: true}}, &Operation{Bytes: 100, Access: Access{IsWrite: true}})
	statistics := s.GetStatistics()
	require.False(t, statistics.Disks[0].Model.Positioning.IsMeasured())
	require.EqualValues(t, 1, statistics.CountOperations())
	require.Positive(t, statistics.MemoryReadRate)
}

func TestSharesAndSizesAreInDiskTimeAtAnyScale(t *testing.T) {
	for _, scale := range []float64{1, 1e-3} {
		injection := hardDisk
		injection.BytesPerSecond *= scale
		s := newSimulation(injection)
		s.keepSubmitting(8, Foreground, func() (int, time.Duration) { return int(scale * 1e6 * s.random.Float64()), 0 })
		for _, class := range []Class{Upload, Background} {
			s.keepSubmitting(2, class, func() (int, time.Duration) { return s.GetSequentialBytes(File{}), 0 })
		}
		statistics := s.runFor(200)
		require.InDelta(t, 0.10, statistics.BusyTime[Upload].Seconds()/200, 0.005)
		require.InDelta(t, 0.03, statistics.BusyTime[Background].Seconds()/200, 0.003)
		require.InEpsilon(t, 1/injection.BytesPerSecond, statistics.Model.SecondsPerByte, 0.02)
		require.InEpsilon(t, 0.0102, statistics.Model.Positioning.Mean(), 0.02, "seeks between random files keep the mean")
		require.InEpsilon(t, transferFactor*0.0102*injection.BytesPerSecond, s.GetSequentialBytes(File{}), 0.05)
	}
}

func TestDiskFeedbackCountsOnlyEarlierDeadlines(t *testing.T) {
	s := newSimulation(cluster.Injection{Channels: 1, ShiftMS: 10, BytesPerSecond: 1e6})
	for size := range 10 {
		s.measureLatencies(t, &Operation{Bytes: 1000 * size})
	}
	var last *Operation
	for index := range 11 {
		last = &Operation{Task: callbackTask{}, Bytes: 20000, Deadline: s.now.Add(time.Duration(index) * time.Second)}
		require.NoError(t, s.Submit(last))
	}
	deadline := s.now.Add(3 * time.Second)
	feedback := s.GetDiskFeedback(File{}, deadline)
	require.InEpsilon(t, 4*30*time.Millisecond, feedback.Wait, 0.01)
	require.InEpsilon(t, 11*30*time.Millisecond, feedback.Backlog, 0.01)
	require.True(t, s.Advance(last, s.now))
	require.InEpsilon(t, 5*30*time.Millisecond, s.GetDiskFeedback(File{}, deadline).Wait, 0.01)
	s.runFor(1)
	require.False(t, s.Advance(last, s.now))
}

func TestSeekOrderSavesSeeksAndDelaysNoUrgentRead(t *testing.T) {
	for _, depth := range []int{4, 16, 64, 200} {
		s := newSimulation(hardDisk)
		longest := s.keepSubmitting(depth, Foreground, func() (int, time.Duration) {
			return s.random.IntN(4e6), time.Duration(10+s.random.IntN(80)) * time.Second
		})
		positioning := s.runFor(100).Model.Positioning.Mean()
		require.Less(t, positioning, map[bool]float64{true: 0.0102, false: 0.0102 - 0.002}[depth < 16])
		for range 100 {
			urgent := &Operation{File: File{ID: s.random.Uint64()}, Deadline: s.now.Add(time.Second)}
			require.Less(t, s.measureLatencies(t, urgent)[0], 80*time.Millisecond)
		}
		t.Logf("depth %d: positioning %.1f ms, longest latency %v", depth, 1000*positioning, *longest)
		require.Less(t, *longest, 8*time.Second)
	}
}
