package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
)

const minimal = `version: 1
load: 0.5
fleet: [{servers: 16, fastest: 6ms, hiccup_probability: 0.01, hiccup: 400ms}]
catalog: {groups: [{videos: 10, length: 1m}]}
`

func TestCommittedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestCrowdsNeedFourTimesTheRateOfAnyTwelveServers(t *testing.T) {
	for _, name := range []string{"premiere", "crowd", "crowd-cached"} {
		s, err := Load("../../../../scenarios/" + name + ".yaml")
		require.NoError(t, err)
		var homeRate float64
		for _, fastest := range s.ListInjections()[:12] {
			homeRate += ConvertToService(fastest).Rate()
		}
		require.GreaterOrEqual(t, s.Premieres[0].Share*s.Load*s.ComputeRoofline()*8/homeRate, 4.0, name)
	}
}

func TestRooflineIncludesHiccups(t *testing.T) {
	s, err := Parse([]byte(strings.Replace(minimal, "load: 0.5", "viewers: 200", 1)))
	require.NoError(t, err)
	require.InDelta(t, 200, s.ComputeRoofline(), 1e-9) // 16 servers x 100 reads/s / 8
	require.InDelta(t, 0.25, s.Load, 1e-9)
}

func TestWindowsInheritLimitsButNotMinimums(t *testing.T) {
	s, err := Parse([]byte(minimal + "limits: {admitted_only: true, min_efficiency: 0.8}\nfaults: [{at: 5s, action: kill, target: gateway-1}]\nwindows: [{name: last, at: 40s, limits: {}}]"))
	require.NoError(t, err)
	require.Equal(t, []Window{
		{"run", 0, 45 * time.Second, &Limits{AdmittedOnly: true, MinEfficiency: 0.8}},
		{"kill-gateway-1", 5 * time.Second, 40 * time.Second, &Limits{AdmittedOnly: true}},
		{"last", 40 * time.Second, 5 * time.Second, &Limits{}},
	}, s.ListWindows())
}

func TestLayersOverrideSingleKeysAndTheLoad(t *testing.T) {
	s, err := Load("../../../../scenarios/hard-disk-cached.yaml", "viewers: 4800", "cluster: {gateway_memory_share: 0.25}")
	require.NoError(t, err)
	require.InDelta(t, 100.0/313, s.Load, 1e-4) // 196 MB/s carry 313 viewers at 5.01 Mbit/s.
	gatewayBytes, storageBytes := s.ComputeMemoryCaps()
	require.InEpsilon(t, 4800*16e3*0.25/2, gatewayBytes, 1e-3)
	require.InEpsilon(t, 3.56e6+100*16e3*0.75, storageBytes, 1e-3)

	path := filepath.Join(t.TempDir(), "self.yaml")
	require.NoError(t, os.WriteFile(path, []byte("extends: self.yaml"), 0o600))
	_, err = Load(path)
	require.ErrorContains(t, err, "extends is circular")
}

func TestParseNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "empty",
		minimal + "lod: 1":                  "line 5: field lod not found",
		minimal + "load: 1":                 `"load" already defined`,
		minimal + "viewers: 5":              "both load (0.5) and viewers (5)",
		minimal + "viewers_per_disk: 5":     "viewers_per_disk (5) is set together with load",
		minimal + "ramp: 1m":                "ramp is 1m0s, expected 0s to 30s",
		minimal + "duration: 45":            "cannot unmarshal !!int `45` into time.Duration",
		minimal + "---\nload: 1":            "more than one YAML document",
		minimal + "cluster: {policy: fast}": `unknown policy "fast"`,
		minimal + "behavior: {resume_probability: .nan}":                     "behavior.resume_probability is NaN",
		minimal + "faults: [{action: drain, target: gateway}]":               "applies to storage nodes",
		minimal + "faults: [{action: kill, target: disk}]":                   `target is "disk"`,
		minimal + "windows: [{name: late, at: 50s}]":                         "late.at is 50s",
		minimal + "windows: [{name: run}]":                                   "used twice",
		strings.Replace(minimal, "servers: 16", "servers: 11", 1):            "servers in fleet is 11, expected 12",
		strings.Replace(minimal, "length: 1m", "length: 30s", 1):             "multiple of 4s",
		strings.Replace(minimal, "6ms", "6ms, seek: 1ms", 1):                 "seek needs bytes_per_second",
		strings.Replace(minimal, "{groups", "{ladder: {}, groups", 1):        "needs at least 2 catalog.bitrates",
		strings.Replace(minimal, "length: 1m", "zipf: , length: 1m", 1):      "zipf has no value",
		strings.Replace(minimal, "version: 1", "version: 2", 1):              "version is 2",
		minimal + "premieres: [{name: p, ramp: 1m, share: 0.5, length: 4m}]": "premieres[0].ramp is 1m0s",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(minimal)
	f.Add(minimal + "faults: [{action: slow, target: hottest, factor: 2}]\npremieres: [{name: p, ramp: 9s, share: 0.5, length: 4m}]")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text)); err == nil {
			require.Positive(t, s.ComputeRoofline())
			require.LessOrEqual(t, len(s.ListWindows()), maxWindowCount)
		}
	})
}

func TestOverloadAndHeadlineScenariosUseTheDefaultReserve(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*overload*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range append(paths, "../../../../scenarios/hard-disk-library.yaml") {
		s, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, planner.DefaultConfig.AdmissionReserve, s.Cluster.AdmissionReserve, path)
	}
}

func TestFaultAndPremiereScenariosUseTheDefaultReserve(t *testing.T) {
	for _, pattern := range []string{"*fault*", "*-kill-four", "*-rebuild", "*restart*", "*-surge", "*-premiere", "*-crowd", "full-peak"} {
		paths, err := filepath.Glob("../../../../scenarios/" + pattern + ".yaml")
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			s, err := Load(path)
			require.NoError(t, err)
			require.Equal(t, planner.DefaultConfig.AdmissionReserve, s.Cluster.AdmissionReserve, path)
		}
	}
}
