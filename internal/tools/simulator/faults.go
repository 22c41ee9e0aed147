package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// electionDelay is the time until a standby controller leads.
const electionDelay, restartDuration = 6 * time.Second, time.Second

// applyFault treats every action but "slow" as a stop for the fault's duration. Only "restart" discards a server's windows.
func (s *simulation) applyFault(fault scenario.Fault) {
	switch cluster.Role(fault.Target) {
	case cluster.RoleMetadata:
	case cluster.RoleController:
		outage := fault.Duration
		if fault.Count == 1 {
			outage = min(outage, electionDelay)
		}
		s.controller.planner = nil
		s.AfterFunc(outage, s.electController)
	case cluster.RoleGateway:
		for index := range min(fault.Count, len(s.gateways)-1) {
			s.gateways[index].isDown = true
			s.AfterFunc(fault.Duration, func() { s.gateways[index] = s.newGateway() })
		}
	default:
		var interval time.Duration
		if fault.Action == scenario.ActionRestart {
			interval, fault.Duration = fault.Duration/time.Duration(fault.Count), restartDuration
		}
		for index, target := range s.selectServers(fault) {
			s.AfterFunc(time.Duration(index)*interval, func() { s.impairServer(target, fault) })
		}
	}
}

func (s *simulation) impairServer(target *server, fault scenario.Fault) {
	if fault.Action == scenario.ActionSlow {
		slowed := target.injection
		slowed.ShiftMS, slowed.ExpMeanMS = fault.Factor*slowed.ShiftMS, fault.Factor*slowed.ExpMeanMS
		slowed.SeekMS, slowed.BytesPerSecond = fault.Factor*slowed.SeekMS, slowed.BytesPerSecond/fault.Factor
		target.queue.SetInjection(slowed)
		s.AfterFunc(fault.Duration, func() { target.queue.SetInjection(target.injection) })
		return
	}
	target.stoppedAt = s.Now()
	if fault.Action == scenario.ActionRestart {
		target.failPending()
		target.windows = s.newWindows(target.queue)
	}
	s.AfterFunc(fault.Duration, func() { target.stoppedAt = time.Time{} })
	s.AfterFunc(suspicionDelay, target.failPending)
}

func (s *simulation) selectServers(fault scenario.Fault) []*server {
	if fault.Target == scenario.TargetOnePerSet {
		var sets [][]*server
		for _, source := range s.workload.Videos {
			sets = append(sets, s.listHomes(source))
		}
		return scenario.SelectOnePerSet(sortFastestFirst(s.servers), sets)
	}
	candidates := slices.DeleteFunc(slices.Clone(s.servers), func(other *server) bool { return other.isSilentFor(0, s.Now()) })
	s.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	if source := s.workload.FindTargetVideo(fault.Target); source != nil {
		candidates = sortFastestFirst(s.listHomes(source))
	}
	return candidates[:min(fault.Count, len(candidates))]
}

func (s *simulation) listHomes(source *workload.Video) (homes []*server) {
	for _, home := range s.videos[source.ID].copies.Placement.Homes {
		homes = append(homes, s.getServer(home.Node))
	}
	return homes
}

func sortFastestFirst(servers []*server) []*server {
	getRate := func(rated *server) float64 { return scenario.ConvertToService(rated.injection).Rate() }
	return slices.SortedStableFunc(slices.Values(servers), func(a, b *server) int { return cmp.Compare(getRate(b), getRate(a)) })
}
