package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxServerFailures is how often one upload tries one server.
	maxServerFailures = 2
	// maxFailures bounds the failed writes of one upload on a large cluster.
	maxFailures = 200
	// An upload prefers servers with a backlog of at most preferredWait (journal/upload-overload.md).
	preferredWait = 3 * time.Second
	// Among the others, twice the backlog divides the weight by 2^backlogExponent.
	backlogExponent = 4
	// maxBacklogRefusals ends the search for servers with a short backlog.
	maxBacklogRefusals = 24
	// probeTimeout equals the time that maxServerFailures writes wait for a silent server.
	probeTimeout = 6 * time.Second
	// zoneProbeTimeout is shorter, because an upload can do without the zone.
	zoneProbeTimeout = time.Second
)

// getMaxWait returns 0, which accepts any backlog, once the search for a shorter one is over.
func (u *upload) getMaxWait(node video.NodeID) time.Duration {
	if u.backlogs[node] > 0 || len(u.backlogs) >= maxBacklogRefusals {
		return 0
	}
	return preferredWait
}

// chooseServers prefers servers that are believed healthy and have not failed in this upload.
func (u *upload) chooseServers(ctx context.Context, count int) ([]Server, error) {
	var assigned, candidates, overloaded []optimizer.Candidate
	var suspectedServers, returnedServers []Server
	for _, target := range u.targets {
		if target.isAssigned() {
			assigned = append(assigned, target.Candidate)
		}
	}
	servers := u.ListServers()
	for _, server := range servers {
		switch {
		case slices.Contains(u.overloaded, server.Node):
			server.Weight = 1
			overloaded = append(overloaded, server.Candidate)
		case u.failureCounts[server.Node] >= maxServerFailures || u.failureTotal >= maxFailures:
		case server.Weight > 0 && u.failureCounts[server.Node] == 0:
			if backlog := u.backlogs[server.Node]; backlog > 0 {
				// It stays a candidate, because the zone rule outranks a wait.
				server.Weight *= 1e-3 * math.Pow(preferredWait.Seconds()/backlog.Seconds(), backlogExponent)
			}
			candidates = append(candidates, server.Candidate)
		default:
			suspectedServers = append(suspectedServers, server)
			if server.MayHaveReturned && u.failureCounts[server.Node] == 0 {
				returnedServers = append(returnedServers, server)
			}
		}
	}
	chosen, err := optimizer.ChooseServers(candidates, assigned, count, nil)
	addReadyServers := func(probed []Server, timeout time.Duration, isSufficient func() bool) {
		rand.Shuffle(len(probed), func(a, b int) { probed[a], probed[b] = probed[b], probed[a] })
		for ready := range u.probeServers(ctx, probed[:min(len(probed), maxFailures)], timeout) {
			ready.Weight = 1e-12
			candidates = append(candidates, ready.Candidate)
			if chosen, err = optimizer.ChooseServers(candidates, assigned, count, nil); isSufficient() {
				break
			}
		}
	}
	keepsZoneRule := func() bool { return err == nil && fitsZoneLimit(slices.Concat(assigned, chosen)) }
	if len(returnedServers) > 0 && !keepsZoneRule() {
		addReadyServers(returnedServers, zoneProbeTimeout, keepsZoneRule)
	}
	if err != nil {
		isCandidate := func(server Server) bool {
			return slices.ContainsFunc(candidates, func(candidate optimizer.Candidate) bool { return candidate.Node == server.Node })
		}
		addReadyServers(slices.DeleteFunc(suspectedServers, isCandidate), probeTimeout, func() bool { return err == nil })
	}
	if err != nil {
		// A backlog is the cause only if the overloaded servers would have sufficed.
		cause := cmp.Or(u.lastFailure, err)
		if _, err := optimizer.ChooseServers(append(candidates, overloaded...), assigned, count, nil); err == nil {
			cause = u.backlogErr
		}
		return nil, errors.Join(fmt.Errorf("%w: fewer than %d storage nodes accept a fragment (%d are registered and not draining)", ErrUnavailable, video.TotalFragments, len(servers)), cause)
	}
	result := make([]Server, count)
	for index, candidate := range chosen {
		result[index] = servers[slices.IndexFunc(servers, func(server Server) bool { return server.Node == candidate.Node })]
	}
	return result, nil
}

// fitsZoneLimit reports whether no zone has more than optimizer.MaxPerZone of servers.
func fitsZoneLimit(servers []optimizer.Candidate) bool {
	sizes := optimizer.ZoneSizes{}
	for _, server := range servers {
		sizes[server.Zone]++
	}
	return sizes.CountPlaceable(optimizer.MaxPerZone) == len(servers)
}

// probeServers yields the servers that are ready. It asks all at once, because trying paused
// servers in turn would cost one timeout each.
func (u *upload) probeServers(ctx context.Context, servers []Server, timeout time.Duration) iter.Seq[Server] {
	return func(yield func(Server) bool) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		results := make(chan *Server, len(servers))
		for _, server := range servers {
			go func() {
				if control.IsReady(ctx, u.Client, server.Address) {
					results <- &server
				} else {
					results <- nil
				}
			}()
		}
		for range servers {
			if ready := <-results; ready != nil && !yield(*ready) {
				return
			}
		}
	}
}
