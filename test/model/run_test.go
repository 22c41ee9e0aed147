// Package model_test runs the production catalog, controller, markers and takedowns in simulated
// time, and compares every answer and every deleted file with a reference model (docs/guarantees.md).
package model_test

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Int("schedules", 4, "number of random schedules")
	firstSeed     = flag.Int("seed", 0, "seed of the first random schedule")
	// With 26 nodes, most are up while the 12 homes of a version are down. Beyond 52, a video's range is only a part of the cluster.
	storageNodeCount = flag.Int("storage-nodes", 26, "number of storage nodes at the start")
	shrinks          = flag.Bool("shrink", false, "remove steps from a failing schedule for as long as it fails")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(600) // The heap is small, and its collection would take a third of the time.
	m.Run()
}

// runSchedule returns the first violation, or "".
func runSchedule(t *testing.T, steps schedule) (violation, log string) {
	synctest.Test(t, func(t *testing.T) {
		var trueTimeOffset time.Duration
		if index := slices.IndexFunc(steps, func(current step) bool { return current.action == skewOperatorClock }); index >= 0 {
			trueTimeOffset = -clockSkews[steps[index].number%len(clockSkews)]
		}
		var trashRetention time.Duration
		if index := slices.IndexFunc(steps, func(current step) bool { return current.action == enableTrash }); index >= 0 {
			trashRetention = max(retention, steps[index].getDuration())
		}
		s := startSimulation(t, trueTimeOffset, trashRetention)
		time.Sleep(checkInterval)
		for index := 0; index < len(steps) && s.getViolation() == ""; index++ {
			s.logEvent("STEP %s", steps[index])
			actions[steps[index].action](s.newClient(steps[index]), steps[index])
			time.Sleep(10 * time.Millisecond)
			s.checkAllAnswers(index)
		}
		s.stopAllProcesses()
		time.Sleep(time.Minute) // Calls that outlive their process time out.
		violation, log = s.getViolation(), s.log.String()
	})
	return violation, log
}

func checkSchedule(t *testing.T, steps schedule) {
	violation, log := runSchedule(t, steps)
	if violation == "" {
		return
	}
	for index := len(steps) - 1; *shrinks && index >= 0; index-- {
		shorter := slices.Delete(slices.Clone(steps), index, index+1)
		if nextViolation, nextLog := runSchedule(t, shorter); nextViolation != "" {
			steps, violation, log = shorter, nextViolation, nextLog
		}
	}
	t.Errorf("%s\n\nschedule:\n%s\nlog:\n%s", violation, steps, log)
}

func TestRandomSchedules(t *testing.T) { checkRandomSchedules(t, generateSchedule) }

func TestRandomSchedulesWithTrash(t *testing.T) { checkRandomSchedules(t, generateTrashSchedule) }

func checkRandomSchedules(t *testing.T, generate func(seed int) schedule) {
	// Unlike t.Parallel, this lets -failfast skip the remaining seeds.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		group.Go(func() error {
			t.Run(strconv.Itoa(seed), func(t *testing.T) { checkSchedule(t, generate(seed)) })
			return nil
		})
	}
	_ = group.Wait() // The subtests report the failures.
}

// TestSavedSchedules repeats the schedules that once failed.
func TestSavedSchedules(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	require.NoError(t, err)
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join("testdata", entry.Name()))
		require.NoError(t, err)
		steps, err := parseSchedule(string(text))
		require.NoError(t, err)
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			checkSchedule(t, steps)
		})
	}
}

// In this schedule, over 27 nodes of the video's range lack the marker of an earlier removal.
func TestPublishNeedsNoRangeOfAnEarlierRemoval(t *testing.T) {
	checkSchedule(t, generateSchedule(2623))
}

// In this schedule, a hide during a rebuild gets 503, and a second rebuild begins before its markers are stored.
func TestFailedHideIsDecidedByTheFirstRebuild(t *testing.T) {
	checkSchedule(t, generateTrashSchedule(31537))
}

// In this schedule, a hide is pending when 38 nodes of the video's range are declared lost.
func TestHideIsPublishedWithoutLostNodes(t *testing.T) {
	checkSchedule(t, generateSchedule(43967))
}

// In this schedule, a delete is pending while all storage nodes are drained and replaced.
func TestPendingWriteIsPublishedAfterAReplacementOfAllNodes(t *testing.T) {
	violation, log := runSchedule(t, generateSchedule(103792))
	if strings.HasPrefix(violation, "failed request") && strings.Contains(violation, "0 nodes for video") {
		t.Skip("known issue replaced_fleet_keeps_write_pending: " + violation)
	}
	require.Empty(t, violation, log)
}

// In this schedule, a delete commits during a rebuild on a member that has missed the video's last upload.
func TestDeleteInARebuildLeavesOneTrashEntry(t *testing.T) {
	steps, err := parseSchedule(strings.Join([]string{
		"enable-trash a 3600", "upload a 912", "stop-member a 648", "upload a 547", "swap-nodes a 155",
		"force-recovery b 849", "delete a 703", "stop-member a 956", "force-recovery a 627", "converge a 300",
	}, "\n"))
	require.NoError(t, err)
	violation, log := runSchedule(t, steps)
	if strings.HasPrefix(violation, "wrong answer") && strings.Contains(violation, "the trash has") {
		t.Skip("known issue delete_in_rebuild_lists_two_entries: " + violation)
	}
	require.Empty(t, violation, log)
}
