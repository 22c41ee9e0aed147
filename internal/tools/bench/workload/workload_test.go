package workload

import (
	"io"
	"math"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

func parseScenario(t *testing.T, extra string) *scenario.Scenario {
	s, err := scenario.Parse([]byte(`version: 1
load: 0.8
duration: 10m
fleet: [{servers: 100, channels: 8, fastest: 10ms}]
players: [{weight: 2}, {buffer: 96s}]
behavior: {resume_probability: 0.2, leave_probability: 0.4, leave_after: 1m, seek_interval: 3m}
` + extra))
	require.NoError(t, err)
	return s
}

// countRequests plays sessions with instant responses, and counts the requests in each period
// from the start of the warm-up.
func countRequests(s *scenario.Scenario, sessions []*Session, period time.Duration) map[time.Duration]int {
	counts := map[time.Duration]int{}
	for _, session := range sessions {
		spanStart, buffer := session.Arrival-session.Elapsed, session.Player.Buffer
		for _, span := range session.Spans {
			for index := range span.CountFetched(session.Video, buffer, span.Watch) {
				if at := spanStart + max(0, time.Duration(index+1)*video.SegmentDuration-buffer) + s.Warmup; at >= 0 {
					counts[at/period]++
				}
			}
			spanStart += span.Watch
		}
	}
	return counts
}

func TestDemandIsStationaryFromTheFirstSecond(t *testing.T) {
	s := parseScenario(t, "catalog: {groups: [{videos: 50, length: 32s, weight: 3}, {videos: 50, length: 20m}]}")
	generated := New(s)
	var sessions []*Session
	for index := range 3 {
		sessions = append(sessions, generated.ListSessions(Shard{index, 3}, s.Duration)...)
	}
	const period = 20 * time.Second
	counts := countRequests(s, sessions, period)
	for index := range s.Duration / period {
		require.InEpsilon(t, s.Load*s.ComputeRoofline()*period.Seconds(), counts[index], 0.03, "period %d", index)
	}
}

func TestDriftMovesTheTopRankEquallyInAllShards(t *testing.T) {
	s := parseScenario(t, "catalog: {groups: [{videos: 1000, length: 1m, zipf: 4}], drift: {interval: 5s, ranks: 3}}")
	findTopVideo := func(shardIndex int, start time.Duration) (top string) {
		counts := map[string]int{}
		for _, session := range New(s).ListSessions(Shard{shardIndex, 2}, 10*time.Second) {
			if session.Arrival >= start && session.Arrival < start+5*time.Second {
				if counts[session.Video.ID]++; counts[session.Video.ID] > counts[top] {
					top = session.Video.ID
				}
			}
		}
		return top
	}
	require.Equal(t, "bench-1-0-0", findTopVideo(0, -5*time.Second))
	require.Equal(t, findTopVideo(0, 0), findTopVideo(1, 0))
	require.NotEqual(t, findTopVideo(0, 0), findTopVideo(0, 5*time.Second))
}

func TestPremiereAudienceIsDividedAmongShards(t *testing.T) {
	s := parseScenario(t, "catalog: {groups: [{videos: 5, length: 1m}]}\npremieres: [{name: p, at: 10s, ramp: 20s, share: 0.1, length: 4m, position: 1m}]")
	generated, viewerCount := New(s), 0
	for index := range 7 {
		for _, session := range generated.ListSessions(Shard{index, 7}, time.Minute) {
			if session.Premiere == 0 {
				viewerCount++
				require.InDelta(t, 20, session.Arrival.Seconds(), 10)
				require.Equal(t, []Span{{FirstSegment: 15, Watch: 3 * time.Minute}}, session.Spans)
			}
		}
	}
	require.Equal(t, 3200, viewerCount) // 0.1 x 0.8 x 10,000 segments/s x 4 s
}

func TestSourceConsistsOfDistinctSegments(t *testing.T) {
	s := parseScenario(t, "catalog: {segment_bytes: 1003, groups: [{videos: 2, length: 1m}]}")
	videos := New(s).Videos
	content, err := io.ReadAll(videos[0].OpenSource())
	require.NoError(t, err)
	require.Len(t, content, 15*1003)
	require.NoError(t, iotest.TestReader(videos[0].OpenSource(), content))
	segment := content[1003:2006]
	require.Equal(t, segment, videos[0].Renditions[0].GenerateSegment(nil, 1))
	require.NotEqual(t, segment, videos[0].Renditions[0].GenerateSegment(nil, 2))
	require.NotEqual(t, segment, videos[1].Renditions[0].GenerateSegment(nil, 1))
}

func TestShardText(t *testing.T) {
	var shard Shard
	require.NoError(t, shard.UnmarshalText([]byte("2/3")))
	require.Equal(t, Shard{2, 3}, shard)
	for _, text := range []string{"3/3", "-1/3", "1", "1/2x", ""} {
		require.Error(t, shard.UnmarshalText([]byte(text)), text)
	}
}

func loadScenario(t *testing.T, name string, overrides ...string) *scenario.Scenario {
	s, err := scenario.Load("../../../../scenarios/"+name+".yaml", overrides...)
	require.NoError(t, err)
	return s
}

func TestPlayingViewersAreStationaryAfterTheRamp(t *testing.T) {
	s := loadScenario(t, "hard-disk", "{viewers: 20000, duration: 10m}")
	sessions := New(s).ListSessions(Shard{0, 1}, s.Duration)
	for at := s.Ramp - s.Warmup; at < s.Duration; at += time.Minute {
		viewerCount, segmentBytes := 0, 0
		for _, session := range sessions {
			if session.Arrival <= at && at < session.Arrival-session.Elapsed+session.sumWatchTime() {
				viewerCount++
				segmentBytes += session.Video.Renditions[0].SegmentBytes
			}
		}
		require.InEpsilon(t, 20000, viewerCount, 0.03, at)
		require.InEpsilon(t, 2500, segmentBytes/viewerCount, 0.03, at)
	}
}

func TestAnIdealCacheHitsNoMoreOftenThanInProduction(t *testing.T) {
	s := loadScenario(t, "hard-disk-cached")
	group := s.Catalog.Groups[0]
	cachedCount := int(s.ScaleBytes(s.Cluster.StorageCacheBytes) * int64(48*group.Videos) / s.CountCatalogBytes())
	// The sum of rank^-0.8 up to n is 5 n^0.2 - 4.44.
	expected := (5*math.Pow(float64(cachedCount)*1800/48, 0.2) - 4.44) / (5*math.Pow(40e6, 0.2) - 4.44)
	popularity := newPopularity(group)
	hitRatio := popularity[cachedCount-1] / popularity[group.Videos-1]
	require.InDelta(t, expected-0.005, hitRatio, 0.0075)
}

func TestTailVideosAreUsedInRotation(t *testing.T) {
	s := loadScenario(t, "hard-disk", "catalog: {bitrates: [{mbps: 5}], groups: [{videos: 30000, length: 8m, zipf: 0.8, sample: {of: 40000000, stride: 37.5}}]}")
	isUsed := map[*Video]bool{}
	for _, session := range New(s).ListSessions(Shard{0, 1}, s.Duration) {
		require.False(t, isUsed[session.Video], session.Video.ID)
		isUsed[session.Video] = true
	}
	require.Greater(t, len(isUsed), 4800)
}

func TestLadderIsAValidPackage(t *testing.T) {
	source := NewVideo(loadScenario(t, "hard-disk-ladder"), "ladder", time.Minute).OpenSource()
	files, err := hlspackage.ListFiles(source, source.Size())
	require.NoError(t, err)
	directory, err := hlspackage.Open(source, files, "")
	require.NoError(t, err)
	require.Empty(t, directory.Warnings)
	require.Equal(t, 15, directory.SegmentCount)
	require.Len(t, directory.Files, 1+6*(15+2))
}
