package model

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var hardDisk = Disk{Positioning: newService(1, 0.00765, 0.00255, 0.01), SecondsPerByte: 1 / 196e6}

// drawReadBytes mixes single blocks and windows.
func drawReadBytes(random *rand.Rand) float64 {
	if random.IntN(4) == 0 {
		return 320e3
	}
	return 1e6 + 3e6*random.Float64()
}

// runDisk adds operationCount samples, and fits after every 12.
func runDisk(estimator *Estimator, disk Disk, operationCount int, drawBytes func(*rand.Rand) float64, random *rand.Rand) Disk {
	for index := range operationCount {
		byteCount := drawBytes(random)
		seconds := drawServiceTime(disk.Positioning, random) + byteCount*disk.SecondsPerByte
		estimator.Add(time.Duration(sampleClock.Add(int64(time.Second))), convertToDuration(seconds), int(byteCount))
		if index%12 == 11 {
			estimator.Fit(1)
		}
	}
	return estimator.Fit(1)
}

func TestEstimatorSeparatesPositioningFromTransfer(t *testing.T) {
	for seed := range uint64(10) {
		fitted := runDisk(new(Estimator), hardDisk, 2000, drawReadBytes, rand.New(rand.NewPCG(seed, 9)))
		assert.InEpsilon(t, hardDisk.SecondsPerByte, fitted.SecondsPerByte, 0.03, "seed %d", seed)
		assert.InEpsilon(t, hardDisk.Positioning.Shift, fitted.Positioning.Shift, 0.06, "seed %d", seed)
		assert.InEpsilon(t, hardDisk.Positioning.ExpMean, fitted.Positioning.ExpMean, 0.1, "seed %d", seed)
		assert.InDelta(t, 0.01, fitted.Positioning.HiccupProbability, 0.007, "seed %d", seed)
	}
}

func TestEstimatorFollowsAChangedDiskWithin48Operations(t *testing.T) {
	for name, before := range map[string]Disk{
		"flash":             {Positioning: newService(1, 0.0001, 0.0001, 0), SecondsPerByte: 1 / 2e9},
		"twice the rate":    {Positioning: hardDisk.Positioning, SecondsPerByte: hardDisk.SecondsPerByte / 2},
		"a fifth the speed": {Positioning: newService(1, 0.04, 0.012, 0.01), SecondsPerByte: 5 * hardDisk.SecondsPerByte},
	} {
		for _, earlierCount := range []int{60, 1200} {
			for seed := range uint64(10) {
				random, estimator := rand.New(rand.NewPCG(seed, 10)), new(Estimator)
				runDisk(estimator, before, earlierCount, drawReadBytes, random)
				fitted := runDisk(estimator, hardDisk, 48, drawReadBytes, random)
				assert.InEpsilon(t, hardDisk.SecondsPerByte, fitted.SecondsPerByte, 0.3, "%s, %d earlier, seed %d", name, earlierCount, seed)
				assert.InEpsilon(t, 0.0102, fitted.Positioning.Shift+fitted.Positioning.ExpMean, 0.3, "%s, %d earlier, seed %d", name, earlierCount, seed)
			}
		}
	}
}

func TestEstimatorReportsNoTransferRateForOneSize(t *testing.T) {
	for _, spread := range []float64{0, 100} {
		drawBytes := func(random *rand.Rand) float64 { return 4e6 + math.Round(spread*random.Float64()) }
		fitted := runDisk(new(Estimator), hardDisk, 2000, drawBytes, rand.New(rand.NewPCG(1, 11)))
		assert.Zero(t, fitted.SecondsPerByte)
		assert.InEpsilon(t, hardDisk.ComputeTime(1, 4e6), fitted.ComputeService().Mean(), 0.06)
	}
}
