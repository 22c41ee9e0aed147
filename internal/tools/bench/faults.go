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

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// runSlice is the time for which a throttled process runs without interruption.
const runSlice = 20 * time.Millisecond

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

func (t *trial) isServer(name string) bool {
	return slices.ContainsFunc(t.fleet, func(candidate server) bool { return candidate.name == name })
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
	if t.local != nil && slices.ContainsFunc(t.local.Processes, func(process *localcluster.Process) bool { return process.Name == target }) {
		return []string{target}, nil // Listing the nodes may fail during another fault.
	}
	nodes, err := t.client.ListNodes(ctx)
	slices.SortFunc(nodes, func(a, b api.Node) int { return strings.Compare(a.Name, b.Name) })
	rand.New(rand.NewPCG(t.scenario.Seed, 2)).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	var names []string
	for _, node := range nodes {
		switch {
		case node.State != api.NodeUp || (node.Role != target && node.Name != target && node.Zone != target):
		case node.Leader:
			names = slices.Insert(names, 0, node.Name)
		default:
			names = append(names, node.Name)
		}
	}
	return names, err
}

func (t *trial) selectNodes(ctx context.Context, fault scenario.Fault, records map[string]api.Video) ([]string, error) {
	if fault.Target == scenario.TargetAll && t.local != nil {
		return slices.Concat(t.local.ListNames(cluster.RoleMetadata), t.local.ListNames(cluster.RoleController), t.local.ListNames(cluster.RoleStorage), t.local.ListNames(cluster.RoleGateway)), nil
	}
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
	if strings.HasPrefix(fault.Target, "zone-") {
		return candidates, nil
	}
	return candidates[:fault.Count], nil
}

// planAddedNodes extends the fleet by the storage nodes of the add faults, and returns their names by fault index.
func (t *trial) planAddedNodes() (map[int][]string, error) {
	names, initialCount := map[int][]string{}, len(t.fleet)
	for faultIndex, fault := range t.scenario.Faults {
		for index := 0; fault.Action == scenario.ActionAdd && index < fault.Count; index++ {
			added := t.fleet[len(t.fleet)%initialCount]
			var err error
			if added.name, err = t.local.PlanStorageNode(); err != nil {
				return nil, err
			}
			t.fleet, names[faultIndex] = append(t.fleet, added), append(names[faultIndex], added.name)
		}
	}
	return names, nil
}

// applyFault impairs the fault's nodes, and restores them at the end of its window if the
// measurement continues or the cluster outlives the trial.
func (t *trial) applyFault(ctx context.Context, fault scenario.Fault, addedNames []string, records map[string]api.Video) (err error) {
	if !t.clock.SleepUntil(ctx, fault.At) {
		return nil
	}
	names := addedNames
	if fault.Action != scenario.ActionAdd {
		if names, err = t.selectNodes(ctx, fault, records); err != nil {
			return err
		}
	}
	t.logger.Info("applying a fault", "action", fault.Action, "nodes", names)
	t.observe(func(observed *report.Cluster) {
		observed.Events = append(observed.Events, report.Event{Seconds: t.clock.Now().Seconds(), Action: fault.Action, Nodes: names})
	})
	var group errgroup.Group
	for index, name := range names {
		if fault.Action != scenario.ActionRestart {
			group.Go(func() error { return t.impairNode(ctx, fault, name) })
		} else if t.clock.SleepUntil(ctx, fault.At+fault.Duration*time.Duration(index)/time.Duration(len(names))) {
			err = errors.Join(err, t.impairNode(ctx, fault, name))
		} else {
			return errors.Join(err, fmt.Errorf("only %d of %d nodes were restarted before the run ended", index, len(names)))
		}
	}
	err = errors.Join(err, group.Wait())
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
	case scenario.ActionAdd:
		if err := t.restartNode(name); err != nil {
			return err
		}
		return t.injectAddedNode(ctx, name)
	case scenario.ActionSlow:
		if !t.isServer(name) {
			return t.throttleProcess(ctx, fault, name)
		}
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
		if t.isServer(name) {
			return t.client.SetInjection(ctx, name, t.findServer(name).injection)
		}
	}
	return nil
}

// injectAddedNode retries until the node has registered.
func (t *trial) injectAddedNode(ctx context.Context, name string) error {
	for {
		err := t.client.SetInjection(ctx, name, t.findServer(name).injection)
		if err == nil || !wait.Sleep(ctx, runSlice) {
			return err
		}
	}
}

// throttleProcess lets a process run for 1/fault.Factor of the time, until the fault ends.
func (t *trial) throttleProcess(ctx context.Context, fault scenario.Fault, name string) (err error) {
	if t.local == nil {
		return fmt.Errorf("slowing %s needs a local cluster", name)
	}
	for err == nil && t.clock.Now() < fault.At+fault.Duration && wait.Sleep(ctx, runSlice) {
		err = t.local.Signal(name, syscall.SIGSTOP)
		wait.Sleep(ctx, time.Duration((fault.Factor-1)*float64(runSlice)))
		err = errors.Join(err, t.local.Signal(name, syscall.SIGCONT))
	}
	return err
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
