package pause

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputDelaySpansConsecutivePauses(t *testing.T) {
	const maxTickGap = 3 * time.Second
	for _, secondPause := range []time.Duration{maxTickGap - time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			clock, startedAt := Clock{MaxTickGap: maxTickGap}, time.Now()
			clock.Tick()
			require.Zero(t, clock.GetMaxInputDelay())
			for _, gap := range []time.Duration{time.Hour, secondPause, time.Second} {
				time.Sleep(gap)
				require.Equal(t, time.Since(startedAt), clock.GetMaxInputDelay(), "before the tick after %s", gap)
				clock.Tick()
				require.Equal(t, time.Since(startedAt), clock.GetMaxInputDelay(), "after the tick after %s", gap)
			}
			for range 2 {
				time.Sleep(maxTickGap / 2)
				clock.Tick()
			}
			require.Zero(t, clock.GetMaxInputDelay())
			time.Sleep(time.Minute)
			require.Equal(t, time.Minute, clock.GetMaxInputDelay(), "a later pause is counted alone")
		})
	}
}
