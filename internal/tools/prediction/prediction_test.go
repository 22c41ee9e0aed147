package prediction

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

func predict(t *testing.T, policy, extraKeys string) Prediction {
	t.Helper()
	s, err := scenario.Parse([]byte(`
version: 1
load: 0.7
cluster: {policy: "` + policy + `", admission_reserve: 0}
fleet: [{servers: 36, fastest: 5ms, slowest: 20ms, shift_fraction: 0.4, hiccup_probability: 0.01, hiccup: 400ms}]
catalog: {groups: [{videos: 200, length: 10m, zipf: 0.8}]}
` + extraKeys))
	require.NoError(t, err)
	result, err := Predict(s, s.GetPlannerConfig())
	require.NoError(t, err)
	_, err = json.Marshal(result)
	require.NoError(t, err)
	return result
}

func TestPredictionRanksPolicies(t *testing.T) {
	uniform, optimized, full := predict(t, "uniform", ""), predict(t, "model", ""), predict(t, "full", "")
	assert.IsIncreasing(t, []float64{0.3, uniform.Efficiency, 0.6, optimized.Efficiency, 0.88, full.Efficiency, 0.96})
	assert.IsIncreasing(t, []float64{0.2, uniform.LowEfficiency, uniform.Efficiency, uniform.HighEfficiency, 0.6})
	assert.True(t, uniform.Bounds.Overloaded)
	assert.Positive(t, full.Bounds.P99StartupSeconds)
	var text strings.Builder
	require.NoError(t, full.WriteText(&text))
	assert.Contains(t, text.String(), "limited by admission")
}

func TestPredictionAccountsForExtraCopies(t *testing.T) {
	const premiere = "premieres: [{name: premiere, ramp: 40s, share: 0.8, length: 10m, announced: true}]"
	with, without := predict(t, "full", premiere), predict(t, "full,no-extra-copies", premiere)
	assert.Positive(t, with.ExtraBytes)
	assert.Greater(t, with.Efficiency, 1.3*without.Efficiency)
}

func TestOfferedViewersMatchErlangTable(t *testing.T) {
	// 100 circuits block 1% of 84.06 erlangs.
	assert.InDelta(t, 84.06*0.99, findOfferedViewers(100), 0.01)
}

func sizeFile(t *testing.T, name string, cdnHitRatio float64, overrides ...string) Sizing {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/"+name+".yaml", overrides...)
	require.NoError(t, err)
	result, err := SizeCluster(s, cdnHitRatio, 0)
	require.NoError(t, err)
	return result
}

func TestSizingIsNearMeasuredCapacities(t *testing.T) {
	for _, measured := range []struct {
		name, policy   string
		viewersPerDisk float64
	}{
		{"hard-disk", "full", 147}, {"hard-disk-cached", "full", 170},
		{"hard-disk-library", "full,no-replicas", 89}, {"hard-disk-library", "full", 136}, {"library-flash", "full", 202},
	} {
		override := fmt.Sprintf("{viewers_per_disk: %v, cluster: {policy: %q}}", measured.viewersPerDisk, measured.policy)
		assert.InEpsilon(t, measured.viewersPerDisk, sizeFile(t, measured.name, 0, override).ViewersPerDisk, 0.1, "%+v", measured)
	}
	assert.InEpsilon(t, 224, sizeFile(t, "hard-disk-flash", 0, "viewers_per_disk: 224").ViewersPerDisk, 0.15)
}

// predictDefaultCapacity returns the viewers for each disk of a capacity scenario, with the memory of measuredViewers.
func predictDefaultCapacity(t *testing.T, name string, measuredViewers float64, overrides ...string) float64 {
	s, err := scenario.Load("../../../scenarios/capacity-"+name+".yaml", append(overrides, fmt.Sprint("viewers_per_disk: ", measuredViewers))...)
	require.NoError(t, err)
	result, err := SizeCluster(s, 0, s.Cluster.AdmissionReserve)
	require.NoError(t, err)
	return result.ViewersPerDisk
}

func TestSizingIsNearTheCapacitiesOfTheDefaultSettings(t *testing.T) {
	t.Parallel()
	for name, viewersPerDisk := range map[string]float64{"memory": 203, "zones": 235, "flash": 267, "no-history": 171, "clips": 171} {
		assert.InEpsilon(t, viewersPerDisk, predictDefaultCapacity(t, name, viewersPerDisk), 0.1, name)
	}
	// An earlier trial's scaled files left its replicas only this fraction.
	assert.InEpsilon(t, 150, predictDefaultCapacity(t, "clips", 150, "cluster: {extra_copy_fraction: 0.457}"), 0.1)
}

func TestCDNReducesDiskTimeButNotSpace(t *testing.T) {
	direct, cached := sizeFile(t, "full-peak", 0), sizeFile(t, "full-peak", 0.9)
	assert.InEpsilon(t, 1.05*10e12, direct.StoredBytes, 0.02)
	assert.InEpsilon(t, direct.BitsPerSecond/10, cached.BitsPerSecond, 0.1)
	assert.InEpsilon(t, direct.DisksForViewers/10, cached.DisksForViewers, 0.15)
	assert.InEpsilon(t, 1.05*18e15/0.8/16e12, cached.RequiredDisks, 0.02)
}

func TestForwardingTakesCPUTimeButNoFurtherGateways(t *testing.T) {
	sticky, random := sizeFile(t, "sizing", 0, "players: [{}]"), sizeFile(t, "sizing", 0, "players: [{any_gateway: true}]")
	assert.Zero(t, sticky.ForwardedRatio)
	assert.Equal(t, sticky.RequiredGateways, random.RequiredGateways)
	assert.Greater(t, random.GatewayCores, sticky.GatewayCores)
}

func TestSizingAcceptsFortyMillionListedVideos(t *testing.T) {
	result := sizeFile(t, "sizing", 0, "catalog: {ladder: null, bitrates: [{mbps: 5}], groups: [{videos: 40000000, zipf: 0.8, length: 8m}]}")
	assert.EqualValues(t, 40e6, result.Videos)
	assert.InEpsilon(t, 12e15*1.5/0.625/1.03/1800, result.StoredBytes, 1e-6)
}

func TestAdmissionReserveLowersCapacityButNotRebuildSpeed(t *testing.T) {
	// Viewers who stay for hours leave admission almost no excess to allow.
	s, err := scenario.Load("../../../scenarios/sizing.yaml", "viewers: 150000", "behavior: {leave_probability: 0, watch_time: 0s, seek_interval: 0s}",
		"catalog: {groups: [{videos: 400000, zipf: 0.8, length: 2h}], ladder: null}")
	require.NoError(t, err)
	unreserved, err := SizeCluster(s, 0, 0)
	require.NoError(t, err)
	reserved, err := SizeCluster(s, 0, 0.2)
	require.NoError(t, err)
	assert.InEpsilon(t, 0.8*1.06*unreserved.CapacityViewers, reserved.CapacityViewers, 0.02)
	assert.InEpsilon(t, unreserved.RebuildSeconds, reserved.RebuildSeconds, 0.02)
}
