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
	// maxOverloadTime lets the gateway's streams move, and a balancer react.
	maxOverloadTime = 5 * time.Second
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
	err := f.relayResponse(writer, request, Route{owner: starter}, own)
	if refusal, isRefused := errors.AsType[RefusalError](err); isRefused {
		return false, refusal
	}
	return err == nil, nil
}

// selectStarter returns the better of two random peers that qualify, or nil.
//
// Behind a balancer with affinity, the stream's requests would still come here. And if even forwarding
// overloads this gateway, only its refusals limit the viewers who wait for it.
func (f *Forwarder) selectStarter() (starter *peer) {
	own := f.load.current.Load()
	if !own.lacksAffinity || !own.isFull && own.delay < minStartDelay || own.overloadTime > maxOverloadTime {
		return nil
	}
	maxDelay := own.delay / startFactor
	if own.isFull {
		maxDelay = max(maxDelay, minOffloadDelay)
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
