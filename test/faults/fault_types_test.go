package faults_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

var (
	processFaults  = []faultType{{"kill", killOne}, {"terminate", terminateOne}, {"pause", pauseOne}, {"partition", partitionOne}, {"partition", partitionOne}}
	diskFaults     = []faultType{{"empty-disk", syncAfterFault(emptyDisk)}, {"old-disk", syncAfterFault(rollBackDisk)}}
	powerFaults    = []faultType{{"power-loss", cutPowerOfOne}, {"power-loss", cutPowerOfOne}}
	deviceFaults   = []faultType{{"hung-disk", syncAfterFault(hangDisk)}, {"failed-disk", syncAfterFault(failDisk)}, {"full-disk", fillDisk}}
	storageFaults  = slices.Concat(processFaults, diskFaults, deviceFaults, powerFaults, []faultType{{"kill", killOne}, {"pause", pauseOne}, {"corrupt", corruptFiles}, {"corrupt", corruptFiles}})
	operatorFaults = []faultType{{"drain", drainOne}, {"service-time", changeServiceTime}, {"service-time", changeServiceTime}}
	// The outage is in the metadata worker because it needs all members.
	metadataFaults = slices.Concat(processFaults, diskFaults, processFaults, diskFaults, powerFaults, []faultType{{"outage", causeOutage}})
)

// restart kills the processes, and starts them again after whileDown.
func (n *injection) restart(processes []*localcluster.Process, whileDown func() error) error {
	for _, process := range processes {
		n.cluster.Kill(process.Name)
	}
	err := whileDown()
	for _, process := range processes {
		err = errors.Join(err, n.cluster.Restart(process.Name))
	}
	return err
}

func (n *injection) kill(processes []*localcluster.Process) error {
	return n.restart(processes, func() error {
		n.hold()
		return nil
	})
}

func (n *injection) pause(processes []*localcluster.Process) (err error) {
	for _, process := range processes {
		err = errors.Join(err, n.cluster.Signal(process.Name, syscall.SIGSTOP))
	}
	n.hold()
	for _, process := range processes {
		err = errors.Join(err, n.cluster.Signal(process.Name, syscall.SIGCONT))
	}
	return err
}

func killOne(n *injection) error  { return n.kill(n.claim(n.role, 1)) }
func pauseOne(n *injection) error { return n.pause(n.claim(n.role, 1)) }

func terminateOne(n *injection) error {
	for _, process := range n.claim(n.role, 1) {
		n.cluster.Terminate(process.Name)
	}
	return n.kill(n.claimed)
}

// partitionOne separates one node from all others, from one role, or from a random half.
func partitionOne(n *injection) error {
	if n.network == nil || len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	scope := chooseOne(n.random, []string{"all", "all", "all", "half", "half", "metadata", "storage", "gateway", "controller"})
	if n.role == cluster.RoleMetadata && n.random.IntN(2) == 0 {
		scope = "metadata" // Gateways still reach a member that falls behind.
	}
	others := slices.DeleteFunc(slices.Clone(n.cluster.Processes), func(other *localcluster.Process) bool {
		return other == n.claimed[0] || scope != "all" && scope != string(other.Role) && (scope != "half" || n.random.IntN(2) == 0)
	})
	if len(others) == 0 {
		return nil
	}
	shape := chooseOne(n.random, slices.Sorted(maps.Keys(partitionShapes)))
	n.Kind += " " + shape + " " + scope
	heal, err := n.network.addRules(partitionShapes[shape](n.claimed, others))
	if err != nil {
		return err
	}
	n.hold()
	return heal()
}

// replaceDisk restarts process after replace has changed its directory, and waits for the repair of
// the fragment files that it lost.
func (n *injection) replaceDisk(process *localcluster.Process, replace func() error) error {
	var lostKeys []string
	err := n.restart([]*localcluster.Process{process}, func() error {
		files := listCopyFiles(process)
		for key := range files {
			n.damagedFiles.Store(storedFile{process.Name, key}, nil)
		}
		err := replace()
		for key := range listCopyFiles(process) {
			delete(files, key)
		}
		lostKeys = slices.Collect(maps.Keys(files))
		wait.Sleep(n.ctx, drawDuration(n.random, 0, time.Second))
		return err
	})
	if err != nil || len(lostKeys) == 0 {
		return err
	}
	return n.waitUntilRepaired(process, lostKeys)
}

func emptyDisk(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	return n.replaceDisk(process, func() error { return os.RemoveAll(process.DataDirectory) })
}

// rollBackDisk restarts a node on the copy of its directory that its previous rollback saved. The
// first rollback of a node takes a copy and lets the node run on.
func rollBackDisk(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	saved := process.DataDirectory + ".old"
	if _, err := os.Stat(saved); err != nil {
		err := n.restart(n.claimed, func() error { return copyDirectory(process.DataDirectory, saved) })
		if err := errors.Join(err, waitUntilReady(n.nodeClient, n.claimed...)); err != nil {
			return err
		}
		wait.Sleep(n.ctx, 3*time.Second)
	}
	return n.replaceDisk(process, func() error {
		return errors.Join(os.Rename(process.DataDirectory, saved+".next"), os.Rename(saved, process.DataDirectory), os.Rename(saved+".next", saved))
	})
}

// corruptFiles damages a random share of the files of one running node.
func corruptFiles(n *injection) error {
	if len(n.claim(n.role, 1)) == 0 {
		return nil
	}
	process := n.claimed[0]
	kind, share := chooseOne(n.random, slices.Sorted(maps.Keys(corruptions))), chooseOne(n.random, []float64{0.1, 0.5, 1})
	n.Kind += " " + kind
	files := listCopyFiles(process)
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(key string) bool { return strings.HasSuffix(key, ".tmp") })
	var damagedKeys []string
	for _, key := range keys {
		if n.random.Float64() >= share {
			continue
		}
		if n.damagedFiles.Store(storedFile{process.Name, key}, nil); corruptFile(n.random, kind, files[key], files[chooseOne(n.random, keys)]) {
			damagedKeys = append(damagedKeys, key)
		}
	}
	corruptFlash(n.random, kind, process)
	return n.waitUntilRepaired(process, damagedKeys)
}

// causeOutage exceeds the limits of availability. Everything else that is promised must still hold.
func causeOutage(n *injection) error {
	n.Excuses = []string{everyGateway}
	variant := chooseOne(n.random, []string{"kill-everything", "kill-metadata-and-empty-one", "pause-metadata-majority", "kill-storage-majority"})
	n.Kind = "cluster outage " + variant
	switch variant {
	case "kill-everything":
		n.claimAll()
		return n.kill(n.claimed)
	case "kill-metadata-and-empty-one":
		return n.restart(n.claim(cluster.RoleMetadata, math.MaxInt), func() error { return os.RemoveAll(n.claimed[0].DataDirectory) })
	case "pause-metadata-majority":
		return n.pause(n.claim(cluster.RoleMetadata, 2))
	default:
		return n.kill(n.claim(cluster.RoleStorage, storageNodeCount/2))
	}
}

// drainOne claims no process, so other faults can hit the node during its drain.
func drainOne(n *injection) error {
	name := chooseOne(n.random, n.cluster.ListNames(n.role))
	n.Targets = []string{name}
	if err := waitUntil(recoveryTimeout, func(ctx context.Context) error { return n.admin.DrainNode(ctx, name) }); err != nil {
		return err
	}
	var remaining map[string]reference
	err := waitUntil(recoveryTimeout, func(ctx context.Context) error {
		node, err := n.catalog.GetNode(ctx, name)
		if err != nil || n.ctx.Err() != nil {
			return err
		}
		if node.Mode != cluster.ModeDrained {
			return fmt.Errorf("%s is %s, expected drained", name, node.Mode)
		}
		references, err := listReferences(ctx, n.catalog)
		remaining = references[name]
		return err
	})
	for key, kind := range remaining {
		if kind != referenceIntent {
			err = fmt.Errorf("%s is drained, but a record refers to its copy %s", name, key)
		}
	}
	return errors.Join(err, waitUntil(recoveryTimeout, func(ctx context.Context) error { return n.admin.UndrainNode(ctx, name) }))
}

// listServiceTimes returns unequal service times. The zero value turns injection off.
func listServiceTimes() []api.Injection {
	if *isSaturated {
		return []api.Injection{
			{Channels: 4, ShiftMS: 2, ExpMeanMS: 4, HiccupProbability: 0.01, HiccupMS: 400},
			{Channels: 4, ShiftMS: 4, ExpMeanMS: 8},
			{Channels: 2, ShiftMS: 4, ExpMeanMS: 8},
		}
	}
	return []api.Injection{
		{},
		{Channels: 8, ShiftMS: 1, ExpMeanMS: 2},
		{Channels: 8, ShiftMS: 2, ExpMeanMS: 4, HiccupProbability: 0.01, HiccupMS: 400},
		{Channels: 4, ShiftMS: 2, ExpMeanMS: 6},
	}
}

func changeServiceTime(n *injection) error {
	name, serviceTime := chooseOne(n.random, n.cluster.ListNames(n.role)), chooseOne(n.random, n.serviceTimes)
	n.Targets = []string{name}
	return waitUntil(recoveryTimeout, func(ctx context.Context) error { return n.admin.SetInjection(ctx, name, serviceTime) })
}
