package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

func TestHitsAtTheBeginningsOfVideosCountOnlyAsFarAsTheyLast(t *testing.T) {
	const earlyHitRatio, laterHitRatio = 0.8, 0.2
	forecastHitRatio := func(earlyCount, laterCount float64) float64 {
		profile := readProfile{
			ReadProfile: model.ReadProfile{
				FlashReplicaObjects: earlyHitRatio*earlyCount + laterHitRatio*laterCount,
				LaterFlashObjects:   laterHitRatio * laterCount, LaterMisses: (1 - laterHitRatio) * laterCount,
			},
			delivered: model.Traffic{Misses: float32((1-earlyHitRatio)*earlyCount + (1-laterHitRatio)*laterCount)},
		}
		return profile.computeFlashHitRatio()
	}
	require.InDelta(t, 0.35, forecastHitRatio(1e6, 3e6), 0.001, "steady arrivals")
	require.InDelta(t, laterHitRatio, forecastHitRatio(9e6, 1e6), 0.02, "a surge")
	require.Zero(t, forecastHitRatio(1e6, 0), "nobody is past a beginning")
}

func TestReadsWithAnotherReplicaAddNoLoadInAPause(t *testing.T) {
	reads := model.Traffic{Misses: 1e6, Operations: 1e6}
	profile := readProfile{ReadProfile: model.ReadProfile{DiskReplicas: reads}, delivered: reads}
	profile.DiskAlternatives.Add(reads, 0.75)
	require.InDelta(t, 0.25*(fallbackFactor-1), profile.computeFallbackGrowth(readUnit{perOperation: 1}), 0.001)
}

func TestMemoryBeyondTheReserveCountsOnlyIfViewersRefillIt(t *testing.T) {
	caches := cacheForecast{flashHitRatio: 0.7, durableHitRatio: maxMemoryHitRatio, refilledResidence: 1000, gatewayCount: 1}
	forecastMissRatio := func(requestRate float32) float64 {
		return caches.computeMissRatio(&videoState{placement: &video.Placement{Record: video.Record{ObjectCount: 1000}}, playing: model.Traffic{Requests: requestRate}})
	}
	require.InDelta(t, 1-maxMemoryHitRatio, forecastMissRatio(0.01), 1e-9)
	require.InDelta(t, 0.3, forecastMissRatio(100), 1e-9)
}

func TestHitsThatTheForecastTakesAsLostAreNotLostAgainInAPause(t *testing.T) {
	reads := model.Traffic{Misses: 1e6, Operations: 1e6}
	profile := readProfile{ReadProfile: model.ReadProfile{FlashReplicaObjects: 9e6, LaterFlashObjects: 9e6, LaterMisses: 1e6}, delivered: reads}
	require.InDelta(t, 9, profile.computeFallbackGrowth(readUnit{perOperation: 1}), 0.01)
	profile.uncountedHitRatio = 0.5
	require.InDelta(t, 0.4/0.6, profile.computeFallbackGrowth(readUnit{perOperation: 1}), 0.01)
}

func TestObjectsOnFlashNeedNoWindowMemory(t *testing.T) {
	const requestRate, objectBytes = 1000, 1e6
	forecastOperationGrowth := func(hitRatio float64) float64 {
		planner := Planner{totals: totals{windowSeconds: 40}}
		// The memory holds the windows of half of the requests.
		planner.fleet.nodes = make([]Server, 1)
		server := &planner.fleet.nodes[0]
		server.Up, server.Status.MemoryBytes = true, requestRate/2*4*10*objectBytes/windowOvercommit
		server.Status.FlashBytes, server.Status.CacheBytes = 1, 1
		planner.videos.reads = describeReads(replicaWork)
		reads := &planner.videos.reads
		reads.LaterFlashObjects = reads.LaterMisses * hitRatio / (1 - hitRatio)
		return planner.forecastCaches(model.Traffic{Requests: requestRate}).operationGrowth
	}
	require.Greater(t, forecastOperationGrowth(0), 2.0)
	require.Equal(t, 1.0, forecastOperationGrowth(0.65))
}
