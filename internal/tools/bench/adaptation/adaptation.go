// Package adaptation models how real players choose their rung. It does no I/O.
package adaptation

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// movingAverage is an exponentially weighted mean. halfLife has the unit of the weights.
type movingAverage struct{ halfLife, sum, weight float64 }

func (a *movingAverage) addSample(value, weight float64) {
	kept := math.Exp2(-weight / a.halfLife)
	a.sum, a.weight = kept*a.sum+(1-kept)*value, kept*a.weight+1-kept
}

func (a *movingAverage) getMean() float64 { return a.sum / max(a.weight, 1e-9) }

// Player lowers a player's rung as hls.js 1.7, Shaka Player 5.3 or dash.js 5.3 does with its default
// settings. journal/adaptive-players.md compares them. Rates are in scaled bits per second.
type Player struct {
	session *workload.Session
	// fast and slow average the throughput, weighted by the download time.
	fast, slow, latency movingAverage
	maxBitrate          float64 // from the latest CMSD header that had one
	// shakaRung does not change before nextChoiceAt.
	shakaRung    int
	nextChoiceAt time.Duration
}

// NewPlayer returns nil for a player that does not adapt.
func NewPlayer(session *workload.Session) *Player {
	halfLives, isAdaptive := map[string][2]float64{
		scenario.AdaptationHLSJS: {3, 9}, scenario.AdaptationShaka: {2, 5}, scenario.AdaptationDashJS: {2, 5.3},
	}[session.Player.Adaptation]
	if !isAdaptive {
		return nil
	}
	return &Player{
		session: session, maxBitrate: math.Inf(1), nextChoiceAt: math.MinInt64,
		fast: movingAverage{halfLife: halfLives[0]}, slow: movingAverage{halfLife: halfLives[1]}, latency: movingAverage{halfLife: halfLives[1]},
	}
}

// Download is the response to a request for a video segment.
type Download struct {
	Rung                               int
	RequestedAt, HeaderAt, CompletedAt time.Duration
	// MaxBitrate is that of a CMSD header, or 0.
	MaxBitrate float64
}

// AddDownload returns the time for which the segment still occupies the viewer's link.
func (a *Player) AddDownload(download Download) (linkDelay time.Duration) {
	if a.session.Player.CMSD && download.MaxBitrate > 0 {
		a.maxBitrate = download.MaxBitrate
	}
	renditions := a.session.Video.Renditions
	byteCount, latency := renditions[download.Rung].SegmentBytes, download.HeaderAt-download.RequestedAt
	linkTime := a.session.TransferTime * time.Duration(byteCount) / time.Duration(renditions[a.session.Rung].SegmentBytes)
	bodyTime := max(download.CompletedAt-download.HeaderAt, linkTime)
	bitCount, seconds := 8*float64(byteCount), max(bodyTime, time.Millisecond).Seconds()
	switch a.session.Player.Adaptation {
	case scenario.AdaptationHLSJS: // Its mean latency almost ignores long ones, whose excess counts as transfer.
		a.latency.addSample(latency.Seconds(), math.Sqrt2*math.Exp(-latency.Seconds()*latency.Seconds()/2))
		a.addTransfer(bitCount, seconds+max(0, latency.Seconds()-a.latency.getMean()))
	case scenario.AdaptationDashJS: // It ignores the latency.
		a.addTransfer(bitCount, seconds)
	case scenario.AdaptationShaka: // It may choose after each chunk, and the first one includes the latency.
		const chunkCount = 8
		for index := range time.Duration(chunkCount) {
			a.addTransfer(0, latency.Seconds())
			a.updateShakaRung(download.HeaderAt + bodyTime*index/chunkCount)
			a.addTransfer(bitCount/chunkCount, seconds/chunkCount)
			latency = 0
		}
	}
	return download.HeaderAt + bodyTime - download.CompletedAt
}

func (a *Player) addTransfer(bitCount, seconds float64) {
	if seconds > 0 {
		a.fast.addSample(bitCount/seconds, seconds)
		a.slow.addSample(bitCount/seconds, seconds)
	}
}

func (a *Player) getThroughput() float64 { return min(a.fast.getMean(), a.slow.getMean()) }

func (a *Player) updateShakaRung(now time.Duration) {
	const switchInterval = 8 * time.Second
	if now >= a.nextChoiceAt && a.getThroughput() > 0 {
		a.shakaRung, a.nextChoiceAt = a.findRung(0.95*a.getThroughput()), now+switchInterval
	}
}

// findRung returns the highest rung whose bitrate is at most maxBitrate, or else the lowest one.
func (a *Player) findRung(maxBitrate float64) int {
	renditions := a.session.Video.Renditions
	rung := len(renditions) - 2 // The last is the audio.
	for rung > 0 && 8*float64(renditions[rung].SegmentBytes)/video.SegmentSeconds > maxBitrate {
		rung--
	}
	return rung
}

// SelectRung returns the rung of the next request, which is at most intendedRung.
func (a *Player) SelectRung(intendedRung, currentRung int, buffered time.Duration) int {
	if a.fast.weight == 0 {
		return intendedRung
	}
	rung := a.shakaRung
	switch a.session.Player.Adaptation {
	case scenario.AdaptationHLSJS:
		rung = a.selectHLSJSRung(currentRung, buffered)
	case scenario.AdaptationDashJS: // The download may take at most 70% of the buffer.
		rung = a.findRung(0.9 * a.getThroughput() * min(1, 0.7*max(1, buffered.Seconds()/video.SegmentSeconds)))
		// BOLA keeps the rung until about half of the buffer is gone, unless a download takes 1.8 times its duration.
		if buffered >= a.session.Player.Buffer/2 {
			rung = max(rung, min(currentRung, a.findRung(1.8*a.getThroughput())))
		}
	}
	return min(intendedRung, rung, a.findRung(a.maxBitrate))
}

// selectHLSJSRung also requires that the segment arrives before the buffer is empty, or else one segment later.
func (a *Player) selectHLSJSRung(currentRung int, buffered time.Duration) (rung int) {
	for _, allowedStall := range []time.Duration{0, video.SegmentDuration} {
		usable := a.getThroughput() * min(1, ((buffered+allowedStall).Seconds()-a.latency.getMean())/video.SegmentSeconds)
		if rung = max(a.findRung(0.7*usable), min(currentRung, a.findRung(0.95*usable))); rung > 0 {
			break
		}
	}
	return rung
}
