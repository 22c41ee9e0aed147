package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model"
)

// describeReads returns the profile of 1,000 reads of each kind.
func describeReads(works ...model.DiskWork) (profile readProfile) {
	report := model.Demand{Videos: make([]model.VideoDemand, 1)}
	for index := range 1000 {
		for _, work := range works {
			report.Reads.AddWork(work, float64(index)/1000)
			report.Videos[0].Delivered.Add(work.CountTraffic(), 1)
		}
	}
	profile.addReports([]model.Demand{report}, 1)
	return profile
}

// These are windows of 10 objects of 1 MB.
var (
	fragmentWork = model.DiskWork{Operations: 8, Bytes: 10e6, WindowLength: 10}
	replicaWork  = model.DiskWork{Operations: 1, Bytes: 10e6, WindowLength: 10, IsReplica: true}
	flashWork    = model.DiskWork{WindowLength: 10, IsReplica: true, FlashShare: 1}
)

func TestOneMissPerSecondHoldsFourViewersWindows(t *testing.T) {
	for _, work := range []model.DiskWork{fragmentWork, replicaWork} {
		profile := describeReads(work)
		assert.InEpsilon(t, 4*10e6/windowOvercommit, profile.computeWindowBytes(40), 0.01)
	}
}

func TestLostReplicasFallBackToFragments(t *testing.T) {
	computeGrowth := func(works ...model.DiskWork) float64 {
		profile := describeReads(works...)
		return profile.computeFallbackGrowth(readUnit{perOperation: 1, perByte: 7.75 / 10e6})
	}
	assert.Zero(t, computeGrowth(fragmentWork))
	assert.InDelta(t, fallbackFactor-1, computeGrowth(replicaWork), 0.01)
	assert.InDelta(t, 2*fallbackFactor-1, computeGrowth(replicaWork, flashWork), 0.01)
}

func TestFlashHitsAtBeginningsDoNotLast(t *testing.T) {
	profile := describeReads(replicaWork, flashWork)
	for range 10_000 {
		profile.AddWork(flashWork, 0.01)
	}
	assert.InDelta(t, 0.5, profile.computeFlashHitRatio(), 0.02)
}

func TestLostHitsCostByTheirSizeAndTheirAlternatives(t *testing.T) {
	computeAddedGrowth := func(hitBytes int64, hasAlternative bool) float64 {
		hit := model.DiskWork{WindowLength: 1, IsReplica: true, FlashShare: 1, HitBytes: hitBytes, HasAlternative: hasAlternative}
		profile := describeReads(replicaWork, hit)
		// A window's positioning takes as long as its transfer.
		return profile.computeFallbackGrowth(readUnit{perOperation: 1, perByte: 1 / 10e6}) - (fallbackFactor - 1)
	}
	assert.InDelta(t, 0.1*fallbackFactor, computeAddedGrowth(1e6, false), 0.001, "a hit like the misses")
	assert.InDelta(t, 0.1*readAheadFactor, computeAddedGrowth(1e6, true), 0.001, "with another replica")
	assert.InDelta(t, 0.1*readAheadFactor*(0.1+0.01)/2, computeAddedGrowth(1e4, true), 0.001, "audio")
	assert.InDelta(t, 0.1*fallbackFactor, computeAddedGrowth(0, true), 0.001, "a gateway that reports no sizes")
}
