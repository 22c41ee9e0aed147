package autotune

import (
	"context"
	"math"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPlanCollection(t *testing.T) {
	const mebibyte, pacerOn = 1 << 20, 2 * garbagePercent
	for name, test := range map[string]struct {
		liveMebibytes, totalMebibytes uint64
		gcPercent, expectedPercent    int
		isDue                         bool
	}{
		"small heap":                         {4, 30, pacerOff, pacerOff, false},
		"little garbage":                     {1000, 1500, pacerOff, pacerOff, false},
		"due":                                {1000, 1700, pacerOff, pacerOff, true},
		"allocation outruns the collector":   {1000, 2300, pacerOff, pacerOn, true},
		"pacer stays until it has caught up": {1000, 1700, pacerOn, pacerOn, true},
		"pacer has caught up":                {1000, 1100, pacerOn, pacerOff, false},
	} {
		isDue, nextPercent := planCollection(test.liveMebibytes*mebibyte, test.totalMebibytes*mebibyte, test.gcPercent)
		assert.Equal(t, test.isDue, isDue, name)
		assert.Equal(t, test.expectedPercent, nextPercent, name)
	}
}

var garbage []byte

func TestScheduleCollectionsReplacesPacer(t *testing.T) {
	t.Setenv("GOGC", "")
	readMetric := func(name string) uint64 {
		samples := []metrics.Sample{{Name: name}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { ScheduleCollections(ctx) })
	require.Eventually(t, func() bool { return readMetric("/gc/gogc:percent") == math.MaxUint64 }, time.Minute, time.Millisecond)
	cycleCount := readMetric("/gc/cycles/forced:gc-cycles")
	garbage = make([]byte, 3*minGarbageBytes/2)
	require.Eventually(t, func() bool { return readMetric("/gc/cycles/forced:gc-cycles") > cycleCount }, time.Minute, time.Millisecond)
	garbage = nil
}
