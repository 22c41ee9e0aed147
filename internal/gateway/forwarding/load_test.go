package forwarding

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

// traffic is a gateway's requests per second.
type traffic struct {
	requestRate, exchangeRate int64
	// isOutsideBalancer means that all requests are those of peers.
	isOutsideBalancer bool
}

var withoutAffinity, withAffinity = traffic{requestRate: 1000, exchangeRate: 1000}, traffic{requestRate: 1000, exchangeRate: 100}

// runWithDelay adds the samples of a gateway whose wake-ups are late by delay, beside peers with peerDelay.
func (g *testGateway) runWithDelay(duration, delay, peerDelay time.Duration, rates traffic) {
	elapsed := meanSampleInterval + delay
	for range max(duration/elapsed, 1) {
		g.load.requestCount.Add(rates.requestRate * int64(elapsed) / int64(time.Second))
		if !rates.isOutsideBalancer {
			g.load.viewerRequestCount.Add(rates.requestRate * int64(elapsed) / int64(time.Second))
		}
		g.load.exchangeCount.Add(rates.exchangeRate * int64(elapsed) / int64(time.Second))
		g.load.addSample(loadSample{elapsed: elapsed, delay: delay}, func() time.Duration { return peerDelay })
	}
}

// exchangeReports gives every gateway the present report of every other, for the rest of the test.
func exchangeReports(gateways []*testGateway) {
	for _, receiver := range gateways {
		for _, reporter := range gateways {
			if known := (*receiver.peers.Load())[reporter.id]; known != nil {
				known.recordLoad(reporter.load.current.Load().header)
				known.mutex.Lock()
				known.loadReportedAt = known.loadReportedAt.Add(time.Hour)
				known.answeredSentAt = known.loadReportedAt
				known.mutex.Unlock()
			}
		}
	}
}

func TestOnlyALastingDelayAboveThePeersMovesStreams(t *testing.T) {
	for name, test := range map[string]struct {
		duration, delay, peerDelay time.Duration
		rates                      traffic
		expectedShare              float64
	}{
		"starved":              {3 * time.Second, 700 * time.Millisecond, time.Millisecond, withoutAffinity, 1},
		"slow":                 {3 * time.Second, 50 * time.Millisecond, time.Millisecond, withoutAffinity, 0.2},
		"busy":                 {time.Minute, 20 * time.Millisecond, time.Millisecond, withoutAffinity, 0},
		"paused once":          {0, 10 * time.Second, time.Millisecond, withoutAffinity, 0},
		"as slow as its peers": {time.Minute, 300 * time.Millisecond, 100 * time.Millisecond, withoutAffinity, 0},
		"without exchanges":    {time.Minute, 300 * time.Millisecond, time.Millisecond, traffic{requestRate: 1000, exchangeRate: 0}, 0},
	} {
		gateway := startGateway(t, "0")
		gateway.runWithDelay(10*time.Second, 0, 0, test.rates)
		gateway.runWithDelay(test.duration, test.delay, test.peerDelay, test.rates)
		gateway.runWithDelay(time.Second, 0, 0, test.rates)
		require.InDelta(t, test.expectedShare, gateway.load.offloadedShare, 0.1*test.expectedShare+1e-9, name)
		gateway.runWithDelay(returnTime, 0, 0, test.rates)
		require.Zero(t, gateway.load.current.Load().minRank, name)
	}
}

func TestOffloadedStreamsHaveOneSuccessor(t *testing.T) {
	gateways, _ := startGateways(t, 4)
	var streamIDs []uint64
	for range 400 {
		streamIDs = append(streamIDs, gateways[0].NewStreamID(&http.Request{}))
	}
	for _, slow := range gateways[:2] {
		slow.runWithDelay(5*time.Second, 50*time.Millisecond, 0, withoutAffinity)
	}
	exchangeReports(gateways)
	findOwners := func(streamID uint64) map[gatewayID]bool {
		owners := map[gatewayID]bool{}
		for _, gateway := range gateways {
			if owner := gateway.findOwner(streamID); owner == nil {
				owners[gateway.id] = true
			} else {
				owners[owner.id] = true
			}
		}
		return owners
	}
	movedCount := 0
	for _, streamID := range streamIDs {
		owners := findOwners(streamID)
		require.Len(t, owners, 1)
		require.False(t, owners[gateways[1].id], "a slow gateway is no successor")
		if !owners[gateways[0].id] {
			movedCount++
		}
		require.Equal(t, map[gatewayID]bool{gateways[0].id: true}, findOwners(gateways[0].NewStreamID(&http.Request{})), "a new stream stays")
	}
	require.InDelta(t, gateways[0].load.offloadedShare, float64(movedCount)/float64(len(streamIDs)), 0.15)
}

func TestReportsPassInBothDirectionsAndNeverReachAViewer(t *testing.T) {
	gateways, streamID := startGateways(t, 2)
	for index, gateway := range gateways {
		gateway.runWithDelay(time.Minute, time.Duration(index+1)*time.Millisecond, time.Second, withoutAffinity)
	}
	received, err := http.Get(fmt.Sprint(gateways[1].public.URL, "/", streamID))
	require.NoError(t, err)
	require.NoError(t, received.Body.Close())
	require.Empty(t, received.Header[loadHeader])
	require.InDelta(t, 2*time.Millisecond, (*gateways[0].peers.Load())[gateways[1].id].load.delay, 1e4)
	require.InDelta(t, time.Millisecond, (*gateways[1].peers.Load())[gateways[0].id].load.delay, 1e4)
}

func TestLoadReportFormat(t *testing.T) {
	expected := loadReport{delay: 1500 * time.Microsecond, minRank: math.MaxUint8, isFull: true, hasViewers: true}
	parsed, isValid := parseLoadReport(expected.format() + " later-field")
	require.True(t, isValid)
	require.Equal(t, expected, parsed)
	for _, text := range []string{"", "1", "-1 0 false", "1 256 false"} {
		_, isValid := parseLoadReport(text)
		require.False(t, isValid, text)
	}
}

func TestStartGoesToAPeerWithMoreCPUTime(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		delay, peerDelay   time.Duration
		isFull, isPeerFull bool
		rates              traffic
		isRelayed          bool
	}{
		"busier":                  {delay: 10 * ms, peerDelay: ms, rates: withoutAffinity, isRelayed: true},
		"full":                    {peerDelay: 10 * ms, isFull: true, rates: withoutAffinity, isRelayed: true},
		"nearly idle":             {delay: ms, rates: withoutAffinity},
		"as busy":                 {delay: 10 * ms, peerDelay: 8 * ms, rates: withoutAffinity},
		"full peer":               {delay: 10 * ms, isFull: true, isPeerFull: true, rates: withoutAffinity},
		"sticky viewers":          {delay: 10 * ms, isFull: true, rates: withAffinity},
		"peer without spare time": {delay: 200 * ms, peerDelay: 50 * ms, isFull: true, rates: withoutAffinity},
	} {
		t.Run(name, func(t *testing.T) {
			gateways, _ := startGateways(t, 2)
			gateways[0].runWithDelay(time.Minute, test.delay, test.peerDelay, test.rates)
			gateways[1].runWithDelay(time.Minute, test.peerDelay, test.delay, test.rates)
			for index, isFull := range []bool{test.isFull, test.isPeerFull} {
				own := gateways[index].load.current.Load()
				own.isFull = isFull
				own.header = []string{own.format()}
			}
			exchangeReports(gateways)
			require.Equal(t, test.isRelayed, gateways[0].selectStarter() != nil)
		})
	}
}

func TestTierIsOverloadedOnlyIfManyGatewaysStayOverloaded(t *testing.T) {
	gateways, _ := startGateways(t, 6)
	overload := func(gateway *testGateway, duration time.Duration) {
		gateway.runWithDelay(duration, 300*time.Millisecond, 0, withoutAffinity)
		exchangeReports(gateways)
	}
	for _, gateway := range gateways {
		gateway.runWithDelay(time.Minute, 0, 0, withoutAffinity)
	}
	overload(gateways[0], time.Minute)
	require.False(t, gateways[0].IsTierOverloaded(), "one of six")
	overload(gateways[1], time.Second)
	require.False(t, gateways[0].IsTierOverloaded(), "the second has been late only briefly")
	for range 4 {
		gateways[1].runWithDelay(time.Second, 0, 0, withoutAffinity)
		overload(gateways[1], time.Second)
	}
	require.True(t, gateways[0].IsTierOverloaded(), "short overloads add up")
	require.False(t, gateways[2].IsTierOverloaded(), "a gateway with spare time admits its share")
	gateways[0].runWithDelay(3*maxOverloadTime, 0, 0, withoutAffinity)
	require.False(t, gateways[0].IsTierOverloaded())
}

func TestPeersRefusalIsFinalAndItsFailureIsNot(t *testing.T) {
	gateways, _ := startGateways(t, 2)
	gateways[0].runWithDelay(time.Minute, 10*time.Millisecond, 0, withoutAffinity)
	gateways[1].runWithDelay(time.Minute, 0, 0, withoutAffinity)
	refusal := RefusalError{api.ResourceDisks}
	for peerErr, expectedErr := range map[error]error{refusal: refusal, io.EOF: nil} {
		mux := http.NewServeMux()
		gateways[1].Handle(mux, func() bool { return true }, func(http.ResponseWriter, *http.Request) error { return peerErr })
		gateways[1].intercept.Store(new(http.HandlerFunc(mux.ServeHTTP)))
		exchangeReports(gateways)
		recorder := httptest.NewRecorder()
		isRelayed, err := gateways[0].RelayStart(recorder, httptest.NewRequest(http.MethodGet, "/start", nil), Healthy)
		require.False(t, isRelayed)
		require.Equal(t, expectedErr, err)
		require.Empty(t, recorder.Header())
	}
}
