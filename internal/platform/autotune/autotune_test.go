package autotune

import (
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProcessorCountFollowsLoad(t *testing.T) {
	const shrinkIntervals = settlingIntervals
	controller := processorController{maxCount: 32, count: 32}
	applyDemand := func(demandCores float64, intervalCount int) int {
		for range intervalCount {
			controller.update(min(demandCores, float64(controller.count)), false)
		}
		return controller.count
	}
	assert.Equal(t, 32, applyDemand(0.01, shrinkIntervals-1))
	assert.Equal(t, 1, applyDemand(0.01, 1))
	assert.Equal(t, 32, applyDemand(100, 1))
	assert.Equal(t, 5, applyDemand(4, 2*shrinkIntervals))
	assert.Equal(t, 5, applyDemand(4.4, 2*shrinkIntervals), "between the thresholds the count stays")
	assert.Equal(t, 32, controller.update(4, true), "processors that get 80% of their cores are saturated")
}

func TestHeapSettings(t *testing.T) {
	const mebibyte = 1 << 20
	assert.Equal(t, maxGCPercent, computeGCPercent(0, 32*mebibyte))
	assert.Equal(t, 10, computeGCPercent(320*mebibyte, 32*mebibyte))
	assert.Equal(t, 1, computeGCPercent(64<<30, 32*mebibyte))
	assert.EqualValues(t, 400*mebibyte, computeMemoryLimit(400*mebibyte, 300*mebibyte, 32*mebibyte))
	assert.EqualValues(t, 472*mebibyte, computeMemoryLimit(400*mebibyte, 450*mebibyte, 32*mebibyte))
	assert.EqualValues(t, 896*mebibyte, computeMemoryLimit(400*mebibyte, 800*mebibyte, 32*mebibyte), "the limit yields to live data")
}

func TestRuntimeHasHeapMetrics(t *testing.T) {
	controller := newHeapController(Config{})
	metrics.Read(controller.samples)
	for _, sample := range controller.samples {
		assert.Equal(t, metrics.KindUint64, sample.Value.Kind(), sample.Name)
	}
}

func TestGarbageGrowsWithTheBuffers(t *testing.T) {
	config := Config{MinGarbageBytes: 8 << 20, GarbagePercent: 25, MaxBufferGarbageBytes: 256 << 20}
	for liveBytes, expected := range map[uint64]uint64{20 << 20: 8 << 20, 1 << 30: 64 << 20, 24 << 30: 256 << 20} {
		if actual := config.computeGarbageBytes(liveBytes, 10<<20); actual != expected {
			t.Errorf("live_bytes=%d allow %d bytes of garbage, expected %d", liveBytes, actual, expected)
		}
	}
}
