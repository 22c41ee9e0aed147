package forwarding

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/nonblock"
)

// A gateway with less CPU time than its peers owns fewer streams (journal/unequal-gateways.md). Its measure is
// the mean wake-up delay, which covers slow processors, steal time, quotas and other processes alike.
const (
	meanSampleInterval                  = 50 * time.Millisecond
	delayTimeConstant, rateTimeConstant = time.Second, 10 * time.Second
	reportLifetime                      = 3 * time.Second
	// Behind a balancer without affinity, over maxAffinityShare of a gateway's requests are forwarded, by it or to it.
	// Fewer than maxAffinityRate a second cause no shortage of CPU time.
	maxAffinityShare, maxAffinityRate = 1.0 / 3, 100
	// A gateway with fewer than minViewerRequestRate requests of viewers a second, or none for maxViewerIdleTime, counts as outside the balancer.
	minViewerRequestRate, maxViewerIdleTime = 10, 300 * time.Millisecond

	// From minOffloadDelay, and offloadFactor times the median peer's delay, running streams move to their successors.
	// At fullOffloadDelay all have moved after a second. Each move reads a manifest, so they return slowly.
	minOffloadDelay, fullOffloadDelay = 30 * time.Millisecond, 400 * time.Millisecond
	minOffloadRate                    = 40 // forwarded requests a second
	offloadFactor                     = 4
	returnTime                        = 200 * time.Second
	// From overloadDelay, the several wake-ups of each request make starts late.
	overloadDelay = 100 * time.Millisecond
	// minOverloadTime lets streams move, and a balancer react. The time is counted up to maxOverloadTime.
	minOverloadTime, maxOverloadTime = 2 * time.Second, 6 * time.Second
)

// loadReport accompanies every forwarded request and its response.
type loadReport struct {
	delay time.Duration
	// Streams with a rank below minRank are left to their successors.
	minRank uint8
	// isFull means that the gateway is overloaded, or that its own admission limit allows no start.
	isFull bool
	// hasViewers means that the balancer sends requests to the gateway, and has no cause to eject it. v0.8.0 omits it.
	hasViewers bool
}

func (r loadReport) format() string {
	return fmt.Sprintf("%d %d %t %t", r.delay.Microseconds(), r.minRank, r.isFull, r.hasViewers)
}

// parseLoadReport ignores further fields, which a later release may add.
func parseLoadReport(text string) (_ loadReport, isValid bool) {
	delayText, text, _ := strings.Cut(text, " ")
	rankText, text, _ := strings.Cut(text, " ")
	fullText, text, _ := strings.Cut(text, " ")
	microseconds, delayErr := strconv.ParseUint(delayText, 10, 32)
	rank, rankErr := strconv.ParseUint(rankText, 10, 8)
	return loadReport{time.Duration(microseconds) * time.Microsecond, uint8(rank), fullText == "true", strings.HasPrefix(text, "true")}, delayErr == nil && rankErr == nil
}

// ownLoad is an immutable result of loadMonitor.
type ownLoad struct {
	loadReport
	header []string
	// lacksAffinity means that a stream's requests reach any gateway, so that its owner can be any too.
	lacksAffinity bool
	// overloadTime rises while the delay exceeds overloadDelay, and otherwise falls at half of that rate.
	overloadTime time.Duration
}

// loadMonitor derives ownLoad from samples. Only the atomic fields are for concurrent use.
type loadMonitor struct {
	// requestCount counts the requests of viewers and of peers, and exchangeCount those forwarded in either direction.
	requestCount, exchangeCount atomic.Int64
	viewerRequestCount          atomic.Int64
	current                     atomic.Pointer[ownLoad]
	// mayBeEjected means that the gateway has refused connections within excessMemory.
	mayBeEjected atomic.Bool

	delaySeconds, requestRate, viewerRequestRate, exchangeRate, offloadedShare float64

	viewerIdleTime time.Duration
}

// loadSample is one sleep, which lasted elapsed and ended late by delay.
type loadSample struct {
	elapsed, delay time.Duration
	isFull         bool
}

func (m *loadMonitor) addSample(sample loadSample, getPeerDelay func() time.Duration) {
	seconds := sample.elapsed.Seconds()
	weight := -math.Expm1(-seconds / rateTimeConstant.Seconds())
	m.requestRate += weight * (float64(m.requestCount.Swap(0))/seconds - m.requestRate)
	m.exchangeRate += weight * (float64(m.exchangeCount.Swap(0))/seconds - m.exchangeRate)
	viewerRequestCount := m.viewerRequestCount.Swap(0)
	m.viewerRequestRate += -math.Expm1(-seconds/delayTimeConstant.Seconds()) * (float64(viewerRequestCount)/seconds - m.viewerRequestRate)
	if m.viewerIdleTime += sample.elapsed; viewerRequestCount > 0 {
		m.viewerIdleTime = 0
	}
	// A single pause moves nothing, because the mean before it is low, and so are the samples after it.
	lastingDelay := min(sample.delay, time.Duration(m.delaySeconds*float64(time.Second)))
	m.delaySeconds += -math.Expm1(-seconds/delayTimeConstant.Seconds()) * (min(sample.delay, time.Second).Seconds() - m.delaySeconds)
	if lastingDelay >= minOffloadDelay && m.exchangeRate >= minOffloadRate && lastingDelay/offloadFactor > getPeerDelay() {
		m.offloadedShare = min(1, m.offloadedShare+min(seconds, 1)*min(lastingDelay.Seconds()/fullOffloadDelay.Seconds(), 1))
	} else {
		m.offloadedShare = max(0, m.offloadedShare-seconds/returnTime.Seconds())
	}
	own := &ownLoad{lacksAffinity: m.exchangeRate >= max(maxAffinityRate, maxAffinityShare*m.requestRate), overloadTime: m.current.Load().overloadTime}
	if own.delay = time.Duration(m.delaySeconds * float64(time.Second)); lastingDelay > minOffloadDelay && own.delay > overloadDelay {
		own.overloadTime = min(own.overloadTime+min(sample.elapsed, time.Second), maxOverloadTime)
	} else if own.delay <= overloadDelay {
		own.overloadTime = max(own.overloadTime-sample.elapsed/2, 0)
	}
	own.minRank, own.isFull = uint8(math.Round(m.offloadedShare*math.MaxUint8)), sample.isFull || own.overloadTime >= minOverloadTime
	own.hasViewers = m.viewerRequestRate >= minViewerRequestRate && m.viewerIdleTime < maxViewerIdleTime && !m.mayBeEjected.Load()
	own.header = []string{own.format()}
	m.current.Store(own)
}

// MonitorLoad lasts until ctx ends. isFull reports whether this gateway's own admission limit allows no start.
func (f *Forwarder) MonitorLoad(ctx context.Context, isFull func() bool) {
	go f.monitorExcessLoad(ctx)
	for previousDelay := time.Duration(0); ctx.Err() == nil; {
		// A fixed interval could stay in phase with a quota's period.
		interval, sleptAt := meanSampleInterval/2+rand.N(meanSampleInterval), time.Now()
		f.excess.sleep.Store(&pendingSleep{sleptAt.Add(interval), previousDelay})
		nonblock.Sleep(interval)
		elapsed := max(time.Since(sleptAt), interval)
		previousDelay = elapsed - interval
		f.load.addSample(loadSample{elapsed, previousDelay, isFull()}, f.getMedianPeerDelay)
	}
}

// getMedianPeerDelay returns the longest duration if no peer has reported.
func (f *Forwarder) getMedianPeerDelay() time.Duration {
	var delays []time.Duration
	for _, candidate := range *f.peers.Load() {
		if report, isCurrent := candidate.getLoad(); isCurrent {
			delays = append(delays, report.delay)
		}
	}
	if len(delays) == 0 {
		return math.MaxInt64
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

func (p *peer) recordLoad(header []string) {
	if len(header) == 0 {
		return
	}
	if report, isValid := parseLoadReport(header[0]); isValid {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.load, p.loadReportedAt = report, time.Now()
	}
}

// getLoad returns no report for a peer that is down, exchanges no requests with this gateway, or is of a release without reports.
func (p *peer) getLoad() (_ loadReport, isCurrent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isDown || time.Since(p.loadReportedAt) > reportLifetime {
		return loadReport{}, false
	}
	return p.load, true
}

// acceptsRank reports whether the peer can own a stream of this rank.
func (p *peer) acceptsRank(rank uint8) bool {
	report, _ := p.getLoad()
	return rank >= report.minRank && p.isUp()
}
