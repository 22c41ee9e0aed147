package selection

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func newDiskReport(location BlockLocation, wait time.Duration) BlockReport {
	return BlockReport{
		Location: location, Wait: wait, Backlog: wait, Positioning: 14 * time.Millisecond, SecondsPerByte: 5e-9,
		WindowLimits: WindowLimits{LeaveProbability: 0.05},
	}
}

func TestChoiceBetweenReplicaAndFragments(t *testing.T) {
	const videoBytes, audioBytes = 2.5e6, 64e3
	relaxed, urgent := ReadPriority{HasDeadline: true, Slack: 26 * time.Second}, ReadPriority{HasDeadline: true}
	for name, test := range map[string]struct {
		replicaWait    time.Duration
		fragments      BlockReport
		objectBytes    float64
		priority       ReadPriority
		expectsReplica bool
	}{
		"idle disks":              {0, newDiskReport(OnDisk, 0), videoBytes, relaxed, true},
		"short queue":             {time.Second, newDiskReport(OnDisk, 0), videoBytes, relaxed, true},
		"long queue":              {4 * time.Second, newDiskReport(OnDisk, 0), videoBytes, relaxed, false},
		"long queue, audio":       {4 * time.Second, newDiskReport(OnDisk, 0), audioBytes, relaxed, true},
		"long queues everywhere":  {4 * time.Second, newDiskReport(OnDisk, 3*time.Second), videoBytes, relaxed, true},
		"cached fragments":        {0, newDiskReport(OnFlash, 0), videoBytes, relaxed, false},
		"urgent, stalled disk":    {time.Second, newDiskReport(OnDisk, 0), audioBytes, urgent, false},
		"urgent, late everywhere": {time.Second, newDiskReport(OnDisk, time.Second), videoBytes, urgent, true},
	} {
		replica, fragments := newDiskReport(OnDisk, test.replicaWait), slices.Repeat([]Candidate{{Report: test.fragments}}, video.DataFragments)
		require.Equal(t, test.expectsReplica, replica.BeatsFragments(fragments, test.objectBytes, test.priority), name)
		require.True(t, replica.BeatsFragments(fragments[1:], test.objectBytes, test.priority), name)
		if replica.BeatsIdleDisks(test.objectBytes, test.priority) {
			require.True(t, test.expectsReplica || test.fragments.IsResident(), name)
		}
	}
}

func TestSelectReplicaPrefersCachesThenShortQueues(t *testing.T) {
	replicas := []Candidate{{}, {Report: newDiskReport(OnDisk, time.Second)}, {Report: newDiskReport(OnDisk, 0)}, {Report: newDiskReport(OnFlash, time.Minute)}}
	for count := 1; count <= len(replicas); count++ {
		selected, found := SelectReplica(replicas[:count], video.ObjectRange{}, 1e6, ReadPriority{})
		require.Equal(t, replicas[count-1], selected)
		require.Equal(t, count > 1, found)
	}
}

func TestSlowerReplicaGetsTheSmallObjects(t *testing.T) {
	replicas := []Candidate{{Report: newDiskReport(OnDisk, time.Second)}, {Report: newDiskReport(OnDisk, 500*time.Millisecond)}}
	replicas[1].Report.SecondsPerByte *= 2.2
	for expectedIndex, objectBytes := range []float64{5e6, 64e3} {
		selected, _ := SelectReplica(replicas, video.ObjectRange{}, objectBytes, ReadPriority{})
		require.Equal(t, replicas[expectedIndex], selected)
	}
}

func TestSlowerReplicaGetsReadsWhileItsServerIsLessUtilized(t *testing.T) {
	for slowUtilization, expectedIndex := range map[float64]int{0.96: 0, 0.91: 1} {
		replicas := slices.Repeat([]Candidate{{Report: newDiskReport(OnDisk, 300*time.Millisecond)}}, 2)
		replicas[1].Report.SecondsPerByte *= 2.2
		replicas[0].LastingUtilization, replicas[1].LastingUtilization = 0.96, slowUtilization
		selected, _ := SelectReplica(replicas, video.ObjectRange{}, 2.5e6, ReadPriority{})
		require.Equal(t, replicas[expectedIndex], selected)
	}
}

func TestReplicaThatEndsWithinTheWindowIsAvoided(t *testing.T) {
	replicas := []Candidate{
		{Copy: video.NewReplica(1, 0, video.ObjectRange{First: 10, Count: 4}), Report: newDiskReport(OnDisk, 0)},
		{Copy: video.NewReplica(2, 0, video.ObjectRange{First: 10, Count: 15}), Report: newDiskReport(OnDisk, 200*time.Millisecond)},
	}
	for expectedIndex, windowLength := range []uint32{4, 15} {
		selected, _ := SelectReplica(replicas, video.ObjectRange{First: 10, Count: windowLength}, 64e3, ReadPriority{})
		require.Equal(t, replicas[expectedIndex], selected)
	}
}

func TestLastingUtilizationIgnoresABurst(t *testing.T) {
	var server Server
	now := time.Unix(1e9, 0)
	recordFrames := func(utilization float64, duration time.Duration) float64 {
		for range duration / (100 * time.Millisecond) {
			now = now.Add(100 * time.Millisecond)
			server.RecordFrame(Feedback{Utilization: utilization}, now)
		}
		return server.Estimate(now).LastingUtilization
	}
	require.InDelta(t, 0.7, recordFrames(0.7, time.Second), 1e-9)
	require.Less(t, recordFrames(1, time.Second), 0.75)
	require.Greater(t, recordFrames(1, time.Minute), 0.99)
}

func TestSaturatedDisksDelayUrgentHedges(t *testing.T) {
	selected, urgent := []Candidate{{Report: newDiskReport(OnDisk, 0)}}, ReadPriority{HasDeadline: true}
	require.Less(t, GetWindowHedgeDelay(selected, 1e6, urgent), 100*time.Millisecond)
	selected[0].Utilization = 0.95
	require.Equal(t, saturatedHedgeDelay, GetWindowHedgeDelay(selected, 1e6, urgent))
}
