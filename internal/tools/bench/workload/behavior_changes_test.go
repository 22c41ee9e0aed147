package workload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countEvents returns the seeks and the pauses of all sessions in each minute of the measurement.
func countEvents(sessions []*Session) (seekCounts, pauseCounts map[time.Duration]float64) {
	seekCounts, pauseCounts = map[time.Duration]float64{}, map[time.Duration]float64{}
	for _, session := range sessions {
		at := session.Arrival - session.Elapsed
		for index, span := range session.Spans {
			if index > 0 {
				seekCounts[at/time.Minute]++
			}
			for _, pause := range span.Pauses {
				pauseCounts[(at+pause.After)/time.Minute]++
				at += pause.Duration
			}
			at += span.Watch
		}
	}
	return seekCounts, pauseCounts
}

func TestBehaviorChangesApplyAtTheirTimes(t *testing.T) {
	s := parseScenario(t, `catalog: {groups: [{videos: 50, length: 2h}]}
behavior_changes:
  - {at: 2m, seek_share: 0.5, spread: 10s}
  - {at: 4m, pause_share: 0.3, pause: 90s}
  - {at: 7m, seek_interval: 30s}
  - {at: 9m30s, leave_share: 0.8}`)
	generated := New(s)
	sessions := generated.ListSessions(Shard{Count: 1}, s.Duration)
	countViewers := func(at time.Duration) (viewerCount float64) {
		for _, session := range sessions {
			if _, _, isPresent := session.locateTime(at); isPresent {
				viewerCount++
			}
		}
		return viewerCount
	}
	seekCounts, pauseCounts := countEvents(sessions)
	for minute, expectedSeeks := range map[time.Duration]float64{1: 1.0 / 3, 2: 1.0/3 + 0.5, 6: 1.0 / 3, 8: 2} {
		require.InEpsilon(t, expectedSeeks, seekCounts[minute]/countViewers(minute*time.Minute), 0.05, "minute %d", minute)
	}
	require.InEpsilon(t, 0.2, countViewers(571*time.Second)/countViewers(569*time.Second), 0.05)
	require.Len(t, pauseCounts, 1)
	require.InEpsilon(t, 0.3, pauseCounts[4]/countViewers(4*time.Minute), 0.05)
}

func TestPlayersClimbAndThenSwitchAtTheCurrentInterval(t *testing.T) {
	s := parseScenario(t, `catalog: {bitrates: [{mbps: 1}, {mbps: 2}, {mbps: 3}], ladder: {audio_mbps: 0.1}, groups: [{videos: 1, length: 1m}]}
behavior_changes: [{at: 6s, switch_interval: 4s}]`)
	for climbs, expected := range map[bool][]int{false: {1, 1, 2, 2, 2, 2, 1, 2}, true: {0, 0, 1, 1, 2, 2, 1, 2}} {
		s.Catalog.Ladder.Climb = climbs
		session, random, rungs := Session{Rung: 2}, rand.New(rand.NewPCG(1, 1)), []int{2}
		for index := range expected {
			rungs = append(rungs, session.SelectRung(s, random, rungs[index], index, time.Duration(index)*time.Second))
		}
		require.Equal(t, expected, rungs[1:])
	}
}
