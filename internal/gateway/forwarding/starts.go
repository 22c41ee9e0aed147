package forwarding

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
)

// From minStartDelay, a gateway passes starts to peers with under 1/startFactor of its delay. That costs the disks nothing.
const (
	minStartDelay = 2 * time.Millisecond
	startFactor   = 2
	// Up to maxOverloadedShare of the gateways may be overloaded. Their refusals would hardly lower their load, and they become unready.
	maxOverloadedShare = 0.2
)

// RefusalError is the owner's final answer to a forwarded start. Repeating the start on the
// sender would admit more than the plan's fraction of them.
type RefusalError struct{ Resource api.Resource }

func (e RefusalError) Error() string { return "the start is refused for lack of " + string(e.Resource) }

// RelayStart reports whether a peer with more CPU time has answered a start, and so owns its stream. The only error is a
// RefusalError. Otherwise the caller decides on the start.
func (f *Forwarder) RelayStart(writer http.ResponseWriter, request *http.Request, own Condition) (isRelayed bool, _ error) {
	if len(request.Header[BalancerKeyHeader]) > 0 { // This balancer has affinity, whatever the other requests show.
		return false, nil
	}
	starter := f.selectStarter()
	if starter == nil {
		return false, nil
	}
	f.forwardedStarts.Inc()
	err := f.relayResponse(request.Context(), writer, request, Route{owner: starter}, own)
	if refusal, isRefused := errors.AsType[RefusalError](err); isRefused {
		return false, refusal
	}
	return err == nil, nil
}

// IsTierOverloaded reports whether this gateway and many others are overloaded although they have offloaded what they can.
// The balancer then sends them too much, and would do so with the requests of a stream that any other gateway starts.
// A gateway that can return its excess to the balancer is not overloaded in that sense.
func (f *Forwarder) IsTierOverloaded() bool {
	if own := f.load.current.Load(); !own.lacksAffinity || own.overloadTime < minOverloadTime || f.excess.isRecent.Load() {
		return false
	}
	peers, overloadedCount := *f.peers.Load(), 1
	for _, candidate := range peers {
		if report, isCurrent := candidate.getLoad(); !isCurrent || report.isFull && report.delay > minOffloadDelay {
			overloadedCount++
		}
	}
	return float64(overloadedCount) > maxOverloadedShare*float64(len(peers)+1)
}

// selectStarter returns the better of two random peers that qualify, or nil.
//
// Behind a balancer with affinity, the stream's requests would still come here.
func (f *Forwarder) selectStarter() (starter *peer) {
	own := f.load.current.Load()
	if !own.lacksAffinity || !own.isFull && own.delay < minStartDelay {
		return nil
	}
	maxDelay := minOffloadDelay // A peer beyond it has no CPU time to spare.
	if !own.isFull {
		maxDelay = min(maxDelay, own.delay/startFactor)
	}
	var candidates []*peer
	for _, candidate := range *f.peers.Load() {
		if report, isCurrent := candidate.getLoad(); isCurrent && !report.isFull && report.delay < maxDelay && !candidate.isBypassed() {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	first, second := candidates[rand.IntN(len(candidates))], candidates[rand.IntN(len(candidates))]
	firstReport, _ := first.getLoad()
	if secondReport, _ := second.getLoad(); secondReport.delay < firstReport.delay {
		return second
	}
	return first
}
