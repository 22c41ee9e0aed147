package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// detectExcessAfter returns the result for the last sample of a period with delay.
func (g *testGateway) detectExcessAfter(duration, delay time.Duration, rates traffic) (hasExcessLoad bool) {
	elapsed := meanSampleInterval + delay
	for range max(duration/elapsed, 1) {
		g.runWithDelay(0, delay, 0, rates)
		hasExcessLoad = g.detectExcessLoad(loadSample{elapsed: elapsed, delay: delay})
	}
	return hasExcessLoad
}

func TestOnlyAnOverloadOfItsOwnMakesAGatewayRefuseConnections(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		duration, delay time.Duration
		peerDelays      []time.Duration
		rates           traffic
		expected        bool
	}{
		"one of four":         {2 * time.Second, 200 * ms, []time.Duration{ms, ms, 40 * ms}, withoutAffinity, true},
		"one of two":          {2 * time.Second, 200 * ms, []time.Duration{ms}, withoutAffinity, true},
		"two of eight":        {2 * time.Second, 200 * ms, []time.Duration{200 * ms, ms, ms, ms, ms, ms, ms}, withoutAffinity, true},
		"two of four":         {time.Minute, 200 * ms, []time.Duration{200 * ms, ms, ms}, withoutAffinity, false},
		"sole":                {time.Minute, time.Second, nil, withoutAffinity, false},
		"worst of overloaded": {time.Minute, time.Second, []time.Duration{110 * ms, 110 * ms}, withoutAffinity, false},
		"little slower":       {time.Minute, 200 * ms, []time.Duration{60 * ms}, withoutAffinity, false},
		"busy":                {time.Minute, 80 * ms, []time.Duration{ms}, withoutAffinity, false},
		"paused once":         {0, 10 * time.Second, []time.Duration{ms}, withoutAffinity, false},
		"sticky viewers":      {time.Minute, 200 * ms, []time.Duration{ms}, withAffinity, false},
	} {
		t.Run(name, func(t *testing.T) {
			gateways, _ := startGateways(t, 1+len(test.peerDelays))
			for index, delay := range test.peerDelays {
				gateways[1+index].runWithDelay(time.Minute, delay, delay, test.rates)
			}
			exchangeReports(gateways)
			require.False(t, gateways[0].detectExcessAfter(time.Minute, 0, test.rates))
			require.Equal(t, test.expected, gateways[0].detectExcessAfter(test.duration, test.delay, test.rates))
		})
	}
}

func TestRefusalOfConnectionsFollowsEachWakeup(t *testing.T) {
	const delay = 200 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	slow := gateways[0]
	gateways[1].runWithDelay(time.Minute, 0, 0, withoutAffinity)
	require.False(t, slow.detectExcessAfter(time.Minute, delay, withoutAffinity), "the peer has not reported")
	exchangeReports(gateways)
	require.True(t, slow.detectExcessAfter(time.Second, delay, withoutAffinity))
	require.False(t, slow.detectExcessAfter(0, 0, withoutAffinity))
	for range 5 {
		require.False(t, slow.detectExcessAfter(excessMemory/2, 0, withoutAffinity))
		require.True(t, slow.detectExcessAfter(0, delay, withoutAffinity))
	}
	require.False(t, slow.detectExcessAfter(2*excessMemory, 0, withoutAffinity))
	require.False(t, slow.detectExcessAfter(0, delay, withoutAffinity))
}

func TestGatewayThatReturnsItsExcessRefusesNoStart(t *testing.T) {
	const delay = 300 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	gateways[1].runWithDelay(time.Minute, 0, 0, withoutAffinity)
	exchangeReports(gateways)
	gateways[0].detectExcessAfter(time.Minute, delay, withoutAffinity)
	require.False(t, gateways[0].IsTierOverloaded())
	gateways[1].runWithDelay(time.Minute, delay, delay, withoutAffinity)
	exchangeReports(gateways)
	require.False(t, gateways[0].detectExcessAfter(0, delay, withoutAffinity))
	require.True(t, gateways[0].IsTierOverloaded())
}

func TestOnsetOfASharedOverloadMakesNoGatewayRefuseConnections(t *testing.T) {
	const ms = time.Millisecond
	gateways, _ := startGateways(t, 3)
	for _, delays := range [][]time.Duration{{150 * ms, 150 * ms, 150 * ms, 150 * ms}, {time.Second, time.Second, time.Second}, {40 * ms, 40 * ms, 40 * ms, 40 * ms, 40 * ms, 40 * ms, 400 * ms, 400 * ms}} {
		for _, gateway := range gateways {
			gateway.detectExcessAfter(time.Minute, 0, withoutAffinity)
		}
		for index, delay := range delays {
			exchangeReports(gateways) // The reports are one sample old.
			for _, gateway := range gateways {
				require.False(t, gateway.detectExcessAfter(0, delay, withoutAffinity), "sample %d of %v", index, delays)
			}
		}
	}
}

func TestGatewayRefusesNoConnectionForAPeerOutsideTheBalancer(t *testing.T) {
	const delay = 200 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	gateways[1].runWithDelay(time.Minute, 0, 0, withoutAffinity)
	exchangeReports(gateways)
	require.True(t, gateways[0].detectExcessAfter(time.Minute, delay, withoutAffinity))
	gateways[1].runWithDelay(5*time.Second, 0, 0, traffic{requestRate: 1000, exchangeRate: 1000, isOutsideBalancer: true})
	exchangeReports(gateways)
	require.False(t, gateways[0].detectExcessAfter(0, delay, withoutAffinity))
}

func TestGatewayRefusesNoConnectionForAPeerThatMayHaveBeenEjected(t *testing.T) {
	const delay = 200 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	hasExcessLoad := func() bool {
		exchangeReports(gateways)
		return gateways[0].detectExcessAfter(time.Minute, delay, withoutAffinity)
	}
	for _, gateway := range gateways {
		gateway.runWithDelay(time.Minute, 0, 0, withoutAffinity)
	}
	exchangeReports(gateways)
	require.True(t, gateways[1].detectExcessAfter(time.Second, delay, withoutAffinity))
	gateways[1].detectExcessAfter(excessMemory/2, 0, withoutAffinity)
	require.False(t, hasExcessLoad(), "the peer has refused connections")
	gateways[1].detectExcessAfter(excessMemory, 0, withoutAffinity)
	require.True(t, hasExcessLoad())
	gateways[1].runWithDelay(time.Second/2, 0, 0, traffic{requestRate: 1000, exchangeRate: 1000, isOutsideBalancer: true})
	require.False(t, hasExcessLoad(), "the peer's viewer requests have just ended")
}

func TestGatewayRefusesNoConnectionDuringAResumableUpload(t *testing.T) {
	const delay = 200 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	slow := gateways[0]
	gateways[1].runWithDelay(time.Minute, 0, 0, withoutAffinity)
	exchangeReports(gateways)
	require.True(t, slow.detectExcessAfter(time.Minute, delay, withoutAffinity))
	endRequest := slow.BeginStickyRequest()
	require.False(t, slow.detectExcessAfter(2*stickyMemory, delay, withoutAffinity), "a chunk is in progress")
	endRequest()
	require.False(t, slow.detectExcessAfter(stickyMemory/2, delay, withoutAffinity), "another chunk may follow")
	require.True(t, slow.detectExcessAfter(stickyMemory, delay, withoutAffinity))
	slow.BeginStickyRequest()()
	require.False(t, slow.detectExcessAfter(0, delay, withoutAffinity), "a chunk was between two samples")
}

func TestGatewayRefusesNoConnectionForAPeerThatHasJustStopped(t *testing.T) {
	const delay = 200 * time.Millisecond
	gateways, _ := startGateways(t, 2)
	for _, gateway := range gateways {
		gateway.runWithDelay(time.Minute, 0, 0, withoutAffinity)
	}
	slow, report := gateways[0], gateways[1].load.current.Load().header
	other, earlierSentAt := (*slow.peers.Load())[gateways[1].id], time.Now()
	other.recordLoad(report)
	require.False(t, slow.detectExcessAfter(time.Second, delay, withoutAffinity))
	other.recordLoad(report)
	other.recordAnsweredRequest(earlierSentAt)
	require.False(t, slow.detectExcessAfter(0, delay, withoutAffinity), "the response may have waited since before the overload")
	other.recordAnsweredRequest(time.Now())
	require.True(t, slow.detectExcessAfter(0, delay, withoutAffinity))
}
