package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// newSmoothRecorder returns a 40 s run of 1,000 viewers, who all start in 1 s and get 10 segments.
func newSmoothRecorder(t testing.TB, shardIndex, shardCount int) *Recorder {
	s, err := scenario.Parse([]byte(`version: 1
load: 0.5
duration: 40s
fleet: [{servers: 40, fastest: 10ms}]
catalog: {groups: [{videos: 10, length: 1m}]}
premieres: [{name: premiere, ramp: 10s, share: 0.1, length: 1m}]
faults: [{name: fault, at: 30s, duration: 5s, action: kill, target: storage}]
`))
	require.NoError(t, err)
	recorder := NewRecorder(s, shardIndex, shardCount)
	for index := range 1000 {
		viewer := recorder.NewViewer(-min(index%10, 1)) // Every tenth viewer is in premiere 0.
		viewer.RecordStartup(time.Duration(index)*40*time.Millisecond, time.Second)
		viewer.RecordViewing(-time.Second, time.Minute)
		for segment := range time.Duration(10) {
			viewer.RecordSegment(segment*video.SegmentDuration+time.Second, time.Millisecond, 0)
		}
	}
	return recorder
}

func TestLimits(t *testing.T) {
	setUtilization := func(v *Viewer, utilization float64) {
		v.recorder.report.Cluster = &Cluster{Samples: []Sample{{Seconds: 35, Utilization: utilization}}}
	}
	setStallRatio := func(v *Viewer, limit float64) { v.recorder.report.Windows[0].Limits.StallRatio = limit }
	for _, test := range []struct {
		name        string
		viewerCount int
		premiere    int
		record      func(*Viewer)
		expected    []string
	}{
		{"1% late starts", 10, -1, func(v *Viewer) { v.RecordStartup(0, Never) }, nil},
		{"over 1% late starts", 11, -1, func(v *Viewer) { v.RecordStartup(0, 2100*time.Millisecond) }, []string{"run: p99 startup"}},
		{"late in a fault window", 2, -1, func(v *Viewer) { v.RecordStartup(31*time.Second, Never) }, []string{"fault: p99 startup never"}},
		{"late in a premiere", 2, 0, func(v *Viewer) { v.RecordStartup(0, Never) }, []string{"premiere: p99 startup never"}},
		{"late in the warm-up", 100, -1, func(v *Viewer) { v.RecordStartup(-1, 9*time.Second) }, nil},
		{"5% refused in the warm-up", 50, -1, func(v *Viewer) { v.RecordStartup(-1, Never) }, nil},
		{"10% refused in the warm-up", 100, -1, func(v *Viewer) { v.RecordStartup(-1, Never) }, []string{"100 starts failed in the warm-up"}},
		{"refusals beside busy disks", 3, -1, func(v *Viewer) { v.RecordRefusal(39 * time.Second); setUtilization(v, 0.6) }, nil},
		{"refusals beside idle disks", 3, -1, func(v *Viewer) { v.RecordRefusal(39 * time.Second); setUtilization(v, 0.3) }, []string{"while the disks were 30% busy"}},
		{"stalls within stall_ratio", 100, -1, func(v *Viewer) { v.RecordStall(0, 3*time.Second, 0); setStallRatio(v, 0.01) }, nil},
		{"stalls over stall_ratio", 100, -1, func(v *Viewer) { v.RecordStall(0, 5*time.Second, 0); setStallRatio(v, 0.01) }, []string{"run: stall ratio 1.250% >= 1%"}},
		{"late seek", 1, -1, func(v *Viewer) { v.RecordSeek(0, 3*time.Second) }, []string{"run: p99 seek"}},
		{"repeated stalls of 1%", 10, -1, func(v *Viewer) { v.RecordStall(0, 1e6, 0); v.RecordStall(1e9, 2e9, 0) }, nil},
		{"stalls of over 1%", 11, -1, func(v *Viewer) { v.RecordStall(0, 1e6, 0) }, []string{"run: 11 stalled"}},
		{"long stalls", 2, -1, func(v *Viewer) { v.RecordStall(0, 25*time.Second, 0) }, []string{"run: stall ratio 0.125%"}},
		{"drained buffers", 11, -1, func(v *Viewer) { v.RecordViewing(0, 1); v.RecordDrained() }, []string{"run: 0 stalled and 11 drained"}},
		{"shrinking buffers", 2000, -1, func(v *Viewer) { v.RecordSegment(39*time.Second, 0, 2*time.Second) }, []string{"run: buffers shrink"}},
		{"incorrect bytes", 1, -1, func(v *Viewer) { v.recorder.RecordWrongSegment() }, []string{"1 segments had incorrect bytes"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			recorder := newSmoothRecorder(t, 0, 1)
			for range test.viewerCount {
				test.record(recorder.NewViewer(test.premiere))
			}
			result := recorder.Report()
			result.Evaluate()
			require.Equal(t, test.expected == nil, result.Passed)
			require.Len(t, result.Failures, len(test.expected), "%v", result.Failures)
			for index, expected := range test.expected {
				require.Contains(t, result.Failures[index], expected)
			}
		})
	}
}

func TestShardsMergeThroughFiles(t *testing.T) {
	var paths []string
	for index := range 2 {
		encoded, err := json.Marshal(newSmoothRecorder(t, index, 2).Report())
		require.NoError(t, err)
		paths = append(paths, filepath.Join(t.TempDir(), "shard.json"))
		require.NoError(t, os.WriteFile(paths[index], encoded, 0o600))
	}
	merged, err := ReadFiles(paths)
	require.NoError(t, err)
	require.Len(t, merged, 1)
	require.True(t, merged[0].Passed)
	require.InDelta(t, 1, merged[0].Efficiency, 1e-9) // 20,000 segments in 40 s, of 500 a second
	summary := merged[0].Windows[0].Summary
	require.Equal(t, []float64{2000, 2000}, []float64{float64(summary.Starts), summary.MeanViewers})
	require.InDelta(t, 1.005, summary.StartupP99Seconds, 0.005)
	var text strings.Builder
	merged[0].WriteText(&text, 5)
	require.Contains(t, text.String(), "20000 verified")

	partial, err := ReadFiles(paths[:1])
	require.NoError(t, err)
	require.Equal(t, []string{"only 1 of 2 shards were merged"}, partial[0].Failures)
	_, err = ReadFiles([]string{paths[0], paths[0]})
	require.ErrorContains(t, err, "shard 0 appears twice")
}

func TestCapacityIsTheWorstSeedBelowItsFirstFailure(t *testing.T) {
	newTrial := func(seed uint64, load float64, passed bool) *Report {
		return &Report{Trial: Trial{Scenario: "a<b", Policy: "full", Seed: seed, Load: load}, Passed: passed, Efficiency: load}
	}
	capacities := FindCapacities([]*Report{newTrial(1, 0.9, true), newTrial(1, 0.7, true), newTrial(1, 0.8, false), newTrial(2, 0.9, true)})
	require.Len(t, capacities, 1)
	require.Equal(t, 0.7, capacities[0].Efficiency)
	var plot struct {
		Dots []struct{} `xml:"circle"`
	}
	require.NoError(t, xml.Unmarshal(PlotCapacities(capacities), &plot))
	require.Len(t, plot.Dots, 2)
}

func FuzzDecodeReports(f *testing.F) {
	f.Add(`{"format_version":1,"shard_count":1,"shards":[0],"timeline":[{}],"windows":[{"end_seconds":1}],"cluster":{"servers":[{}]}}`)
	f.Fuzz(func(t *testing.T, text string) {
		reports, _ := decodeReports(strings.NewReader(text))
		for _, decoded := range reports {
			decoded.Evaluate()
			var output strings.Builder
			decoded.WriteText(&output, 5)
			require.Contains(t, output.String(), formatOutcome(decoded.Passed))
		}
	})
}
