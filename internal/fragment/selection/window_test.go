package selection

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/policy"
)

func newRun(blockCount int, blockBytes int64) (run Run) {
	for index := range blockCount + 1 {
		run.Offsets = append(run.Offsets, int64(index)*blockBytes)
	}
	return run
}

func TestWindowLengthFollowsItsInputsAtAnyScale(t *testing.T) {
	for _, blockBytes := range []float64{312, 312_500} {
		for name, test := range map[string]struct {
			positioning                     time.Duration
			allowedBlocks, leaveProbability float64
			blockCount, expected            int
			isTentative                     bool
		}{
			"memory":             {14 * time.Millisecond, 10, 0.01, 1000, 10, false},
			"no memory":          {14 * time.Millisecond, 0, 0.01, 1000, 1, false},
			"viewers who leave":  {14 * time.Millisecond, 100, 0.2, 1000, 7, false},
			"transfer time":      {14 * time.Millisecond, 100, 0, 1000, 27, false},
			"no positioning":     {0, 100, 0.01, 1000, 1, false},
			"no short remainder": {14 * time.Millisecond, 10, 0.01, 13, 13, false},
			"tentative":          {14 * time.Millisecond, 100, 0.01, 1000, 3, true},
		} {
			disk := BlockReport{
				Positioning: test.positioning, SecondsPerByte: 0.0016 / blockBytes,
				WindowLimits: WindowLimits{SizeFactor: test.allowedBlocks * math.Sqrt(blockBytes), LeaveProbability: test.leaveProbability},
			}
			run := newRun(test.blockCount, int64(blockBytes))
			run.IsTentative = test.isTentative
			require.Equal(t, test.expected, ComputeWindowLength(disk, run), name)
		}
	}
}

func TestCopyReadsLongerWindowsThanAViewer(t *testing.T) {
	const blockBytes = 312_500
	for name, test := range map[string]struct {
		positioning   time.Duration
		allowedBlocks float64
		expected      int
	}{
		"transfer time": {14 * time.Millisecond, 100, 53},
		"memory":        {14 * time.Millisecond, 10, 40},
		"slow disk":     {32 * time.Millisecond, 100, 63},
	} {
		disk := BlockReport{
			Positioning: test.positioning, SecondsPerByte: 0.0016 / blockBytes,
			WindowLimits: WindowLimits{SizeFactor: test.allowedBlocks * math.Sqrt(blockBytes), LeaveProbability: 0.2},
		}
		run := newRun(1000, blockBytes)
		run.IsCopy, run.Jitter = true, 1
		require.Equal(t, test.expected, ComputeWindowLength(disk, run), name)
	}
}

func TestReportedSelectionPrefersMemoryAndThenShortQueues(t *testing.T) {
	selector := Selector{Policy: policy.Policy{Feedback: true}, Random: rand.New(rand.NewPCG(1, 1))}
	var candidates []Candidate
	for fragment := range uint8(video.TotalFragments) {
		report := BlockReport{Location: OnDisk, Backlog: time.Duration(fragment) * time.Second}
		candidates = append(candidates, Candidate{Copy: video.Copy{Fragment: fragment}, Estimate: Estimate{Rate: 1}, Report: report})
	}
	candidates[0].Report = BlockReport{}
	candidates[11].Report.Location = BeingRead
	candidates = append(candidates, Candidate{Copy: video.Copy{Fragment: 1, ID: 1}, Report: BlockReport{Location: InMemory}})
	var selected []video.Copy
	for _, candidate := range selector.SelectReported(candidates, 4, ReadPriority{}) {
		selected = append(selected, candidate.Copy)
	}
	require.ElementsMatch(t, []video.Copy{{Fragment: 1, ID: 1}, {Fragment: 11}, {Fragment: 2}, {Fragment: 3}}, selected)
}

// Each viewer consumes a block every 4 s, and then starts a window of the allowed length.
func TestBudgetFillsTheMemoryWithoutExceedingIt(t *testing.T) {
	const viewerCount, blockBytes, capacityBytes = 1000, 300, 2_000_000
	budget, random := NewWindowBudget(), rand.New(rand.NewPCG(1, 1))
	heldBlocks := make([]float64, viewerCount)
	for viewer := range heldBlocks {
		heldBlocks[viewer] = 12 * random.Float64()
		budget.AddWindow(blockBytes)
	}
	for second := range 600 {
		usedBytes := 0.0
		for viewer := range heldBlocks {
			if heldBlocks[viewer] -= 0.25; heldBlocks[viewer] <= 0 {
				heldBlocks[viewer] = budget.GetLimits(capacityBytes, blockBytes).SizeFactor / math.Sqrt(blockBytes) * (0.8 + 0.4*random.Float64())
			}
			usedBytes += heldBlocks[viewer] * blockBytes
		}
		if budget.Adjust(int64(usedBytes), capacityBytes); second > 300 {
			require.InDelta(t, 0.9, usedBytes/capacityBytes, 0.1, "second %d", second)
		}
	}
}

func TestLateReportDoesNotShortenTheWindow(t *testing.T) {
	run, selected := Run{Offsets: make([]int64, 1000)}, make([]Candidate, video.DataFragments)
	for index := range run.Offsets {
		run.Offsets[index] = int64(index) * 300_000
	}
	require.Equal(t, 1, PlanWindow(selected, run))
	for index := range selected {
		selected[index].Report = newDiskReport(OnDisk, 0)
		selected[index].Report.SizeFactor = 1e6
	}
	expected := PlanWindow(selected, run)
	require.Greater(t, expected, 10)
	selected[3].Report = BlockReport{}
	require.Equal(t, expected, PlanWindow(selected, run))
}

func TestWindowsYieldMemoryOnlyToACacheWithHits(t *testing.T) {
	const blockBytes = 312_500
	disk := BlockReport{Positioning: 14 * time.Millisecond, SecondsPerByte: 1 / 196e6, WindowLimits: WindowLimits{SizeFactor: 1e9, LeaveProbability: 0.04}}
	computeLength := func(hitRate float64) int {
		yielding := disk
		yielding.YieldToCache(blockBytes, hitRate)
		return ComputeWindowLength(yielding, newRun(1000, blockBytes))
	}
	require.Equal(t, ComputeWindowLength(disk, newRun(1000, blockBytes)), computeLength(0))
	require.IsDecreasing(t, []int{computeLength(0), computeLength(0.003), computeLength(0.01)})
	require.Equal(t, computeLength(0.01), computeLength(100), "a crowd must not displace the windows")
}

func TestReadsThatCanWaitAvoidTheMostUtilizedServers(t *testing.T) {
	selector := Selector{Policy: policy.Policy{Selection: policy.SelectWeighted, Feedback: true}, Random: rand.New(rand.NewPCG(1, 1))}
	candidates := make([]Candidate, video.TotalFragments)
	for index := range candidates {
		candidates[index] = Candidate{Copy: video.Copy{Fragment: uint8(index)}, Estimate: Estimate{Rate: 50, LastingUtilization: 0.8}, Report: newDiskReport(OnDisk, 100*time.Millisecond)}
		if index < video.ParityFragments {
			candidates[index].LastingUtilization, candidates[index].Report = 0.95, newDiskReport(OnDisk, 0)
		}
	}
	for _, selected := range selector.SelectReported(candidates, video.DataFragments, ReadPriority{HasDeadline: true, Slack: 20 * time.Second}) {
		require.Equal(t, 0.8, selected.LastingUtilization)
	}
}
