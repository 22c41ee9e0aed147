package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

func listHomeServers(record api.Video) []string {
	var names []string
	for _, holders := range record.Fragments {
		names = append(names, holders[0])
	}
	return names
}

func (t *trial) findServer(name string) server {
	return t.fleet[slices.IndexFunc(t.fleet, func(candidate server) bool { return candidate.name == name })]
}

func (t *trial) sortFastestFirst(names []string) []string {
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int {
		return cmp.Compare(t.findServer(b).segmentRate, t.findServer(a).segmentRate)
	})
}

// listCandidates returns the nodes of a target in the order in which they are chosen: a video's
// current home servers fastest first, or a role's nodes in a seeded order with the leader first.
func (t *trial) listCandidates(ctx context.Context, target string) ([]string, error) {
	if video := t.workload.FindTargetVideo(target); video != nil {
		record, err := t.client.GetVideo(ctx, video.ID)
		if err != nil {
			return nil, err
		}
		return t.sortFastestFirst(listHomeServers(*record)), nil
	}
	nodes, err := t.client.ListNodes(ctx)
	slices.SortFunc(nodes, func(a, b api.Node) int { return strings.Compare(a.Name, b.Name) })
	rand.New(rand.NewPCG(t.scenario.Seed, 2)).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	var names []string
	for _, node := range nodes {
		switch {
		case node.State != api.NodeUp || (node.Role != target && node.Name != target):
		case node.Leader:
			names = slices.Insert(names, 0, node.Name)
		default:
			names = append(names, node.Name)
		}
	}
	return names, err
}

func (t *trial) selectNodes(ctx context.Context, fault scenario.Fault, records map[string]api.Video) ([]string, error) {
	if fault.Target == scenario.TargetOnePerSet {
		var names []string
		for _, server := range t.fleet {
			names = append(names, server.name)
		}
		var sets [][]string
		for _, video := range t.workload.Videos {
			sets = append(sets, listHomeServers(records[video.ID]))
		}
		return scenario.SelectOnePerSet(t.sortFastestFirst(names), sets), nil
	}
	candidates, err := t.listCandidates(ctx, fault.Target)
	if err != nil {
		return nil, err
	}
	if len(candidates) < fault.Count {
		return nil, fmt.Errorf("target %q has %d serving nodes, expected at least %d", fault.Target, len(candidates), fault.Count)
	}
	return candidates[:fault.Count], nil
}

// applyFault impairs the fault's nodes, and restores them at the end of its window if the
// measurement continues or the cluster outlives the trial.
func (t *trial) applyFault(ctx context.Context, fault scenario.Fault, records map[string]api.Video) error {
	if !t.clock.SleepUntil(ctx, fault.At) {
		return nil
	}
	names, err := t.selectNodes(ctx, fault, records)
	if err != nil {
		return err
	}
	t.logger.Info("applying a fault", "action", fault.Action, "nodes", names)
	t.observe(func(observed *report.Cluster) {
		observed.Events = append(observed.Events, report.Event{Seconds: t.clock.Now().Seconds(), Action: fault.Action, Nodes: names})
	})
	for index, name := range names {
		if fault.Action == scenario.ActionRestart && !t.clock.SleepUntil(ctx, fault.At+fault.Duration*time.Duration(index)/time.Duration(len(names))) {
			return errors.Join(err, fmt.Errorf("only %d of %d nodes were restarted before the run ended", index, len(names)))
		}
		err = errors.Join(err, t.impairNode(ctx, fault, name))
	}
	if end := fault.At + fault.Duration; (end < t.scenario.Duration || t.local == nil) && t.clock.SleepUntil(ctx, end) {
		for _, name := range names {
			err = errors.Join(err, t.restoreNode(ctx, fault, name))
		}
	}
	return err
}

func (t *trial) restartNode(name string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.local.Restart(name)
}

func (t *trial) impairNode(ctx context.Context, fault scenario.Fault, name string) error {
	switch fault.Action {
	case scenario.ActionPause:
		return t.local.Signal(name, syscall.SIGSTOP)
	case scenario.ActionKill:
		return t.local.Signal(name, syscall.SIGKILL) // Waiting for each exit would spread a simultaneous loss over seconds.
	case scenario.ActionRestart:
		t.local.Terminate(name)
		return t.restartNode(name)
	case scenario.ActionWipe:
		t.local.Kill(name)
		directory := t.local.GetProcess(name).DataDirectory
		return errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700), t.restartNode(name))
	case scenario.ActionSlow:
		injection := t.findServer(name).injection
		injection.ShiftMS *= fault.Factor
		injection.ExpMeanMS *= fault.Factor
		injection.SeekMS *= fault.Factor
		injection.BytesPerSecond /= fault.Factor
		return t.client.SetInjection(ctx, name, injection)
	default:
		return t.client.DrainNode(ctx, name)
	}
}

func (t *trial) restoreNode(ctx context.Context, fault scenario.Fault, name string) error {
	switch fault.Action {
	case scenario.ActionPause:
		return t.local.Signal(name, syscall.SIGCONT)
	case scenario.ActionKill:
		return t.restartNode(name)
	case scenario.ActionSlow:
		return t.client.SetInjection(ctx, name, t.findServer(name).injection)
	default:
		return nil
	}
}

// checkExits fails the trial if a process ended that no fault killed.
func (t *trial) checkExits() {
	if t.local == nil {
		return
	}
	for _, description := range t.local.DescribeExits() {
		name, _, _ := strings.Cut(description, " ")
		if !slices.ContainsFunc(t.observed.Events, func(event report.Event) bool {
			return event.Action == scenario.ActionKill && slices.Contains(event.Nodes, name)
		}) {
			t.recordProblem("unplanned exit", errors.New(description))
		}
	}
}
