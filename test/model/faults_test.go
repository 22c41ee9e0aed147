package model_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

const (
	clusterID    = "simulation"
	drainTimeout = 30 * time.Second
	maxPause     = 10 * time.Second
)

var clockSkews = []time.Duration{5 * time.Second, -5 * time.Second, time.Minute, -time.Minute, 25 * time.Hour, -25 * time.Hour}

// drawNodes returns at most count of nodes, which it reorders.
func drawNodes(nodes []*storageNode, count, seed int) []*storageNode {
	rand.New(rand.NewPCG(uint64(seed), 0)).Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:min(count, len(nodes))]
}

func listIDs(nodes []*storageNode) string {
	var ids []video.NodeID
	for _, node := range nodes {
		ids = append(ids, node.id)
	}
	return fmt.Sprint("nodes ", slices.Sorted(slices.Values(ids)))
}

// listHolders returns the nodes with a file of a version that may be the video's current one.
func (c client) listHolders() (holders []*storageNode) {
	isCurrent := map[video.Version]bool{}
	for state := range c.model.states {
		if index := state.getCurrent(); index != noVersion {
			isCurrent[c.model.versions[index].Version] = true
		}
	}
	c.fleet.update(func() {
		for _, node := range c.fleet.nodes {
			for key := range node.files {
				if isCurrent[key.Version] {
					holders = append(holders, node)
					break
				}
			}
		}
	})
	return holders
}

// wipeDisk destroys the fragments and the markers of one node, and of at most 4 in a schedule.
func (s *simulation) wipeDisk(current step) {
	if len(s.fleet.wipedNames) == video.ParityFragments {
		return
	}
	wiped := s.fleet.nodes[current.number%len(s.fleet.nodes)]
	s.logEvent("wiping %s", wiped.Name)
	wiped.stop()
	s.fleet.update(func() {
		for key := range wiped.files {
			s.fleet.wasWiped[fragmentKey{key.Version, key.Fragment}] = true
		}
		wiped.disk, s.fleet.wipedNames = s.newDisk(), append(s.fleet.wipedNames, wiped.Name)
	})
	s.startStorageNodes(wiped)
}

func (s *simulation) setNodeMode(name string, mode cluster.Mode) {
	_, err := s.gateways[0].catalog.UpdateNode(s.t.Context(), name, func(stored *cluster.Node) error {
		stored.Mode = mode
		return nil
	})
	s.logEvent("%s is %s: %v", name, mode, err)
}

// replaceNodes adds new nodes and drains the given ones. It removes and destroys those whose drain finishes.
func (s *simulation) replaceNodes(nodes []*storageNode) {
	store, ctx := s.store.Connect(), s.t.Context()
	s.addStorageNodes(max(0, *storageNodeCount+len(nodes)-len(s.fleet.nodes)))
	if slices.ContainsFunc(s.fleet.nodes, func(node *storageNode) bool { return node.id == 0 }) {
		return // A drain needs 12 other nodes, and new ones cannot register during a recovery.
	}
	for _, node := range nodes {
		s.setNodeMode(node.Name, cluster.ModeDraining)
	}
	s.waitAndCheck(drainTimeout, func() bool {
		nodes = slices.DeleteFunc(nodes, func(node *storageNode) bool {
			if stored, _ := store.GetNode(ctx, node.Name); stored.Mode != cluster.ModeDrained {
				return false
			}
			node.stop()
			require.NoError(s.t, store.RemoveNode(ctx, node.Name, func(cluster.Node) error { return nil }))
			s.fleet.update(func() {
				s.fleet.nodes = slices.DeleteFunc(s.fleet.nodes, func(other *storageNode) bool { return other == node })
				s.fleet.removedNames = append(s.fleet.removedNames, node.Name)
			})
			return true
		})
		return len(nodes) == 0
	})
	for _, node := range nodes {
		s.setNodeMode(node.Name, cluster.ModeActive)
	}
}

// skewClock makes one node's clock wrong, and corrects the one that was.
func (s *simulation) skewClock(current step) {
	names := []string{s.gateways[0].Name, s.gateways[1].Name, controllerName, s.fleet.nodes[0].Name}
	wrong := &wrongClock{names[current.number%len(names)], clockSkews[current.number/len(names)%len(clockSkews)]}
	s.logEvent("the clock of %s is off by %s", wrong.nodeName, wrong.skew)
	s.wrongClock.Store(wrong)
}

// failNextWrite loses the response to a client's next commit. If isFatal, its request ends there, as in a crash.
func (s *simulation) failNextWrite(isFatal bool) {
	s.store.LosesNextResponse.Store(new(func(ctx context.Context) bool {
		cancel, isOfClient := ctx.Value(clientKey{}).(context.CancelFunc)
		if isOfClient = isOfClient && s.isWriting; isOfClient && isFatal { // A read may commit a publication.
			cancel()
		}
		return isOfClient
	}))
}

// pauseNextWrite returns the action that holds back the markers of a client's next write until
// loseCatalog has run and, if enough nodes are up, the rebuild has ended. A third of the steps read first, and a third only the change log.
func pauseNextWrite(loseCatalog func(client, step)) func(client, step) {
	return func(c client, current step) {
		c.duringPause = func() {
			c.logEvent("the gateway is paused")
			switch current.number % 3 {
			case 1:
				c.checkAllAnswers(current.number / 3)
			case 2:
				c.newClient(current).readChangeLog() // A recovery may have replaced the gateway of c.
			}
			loseCatalog(c, current)
			c.waitAndCheck(maxPause, func() bool { return !c.availableAt.IsZero() })
		}
	}
}

// stopNodesDuringNextWrite leaves the markers of a client's next write to as many nodes as a rebuild may lack.
func (c client) stopNodesDuringNextWrite(current step) {
	c.duringPause = func() {
		running := c.fleet.listNodes(true)
		c.stopStorageNodes(drawNodes(running, max(0, len(running)-video.ParityFragments), current.number))
	}
}

func (s *simulation) applyPause(ctx context.Context) {
	if ctx.Value(clientKey{}) != nil && s.isWriting && s.duringPause != nil {
		run := s.duringPause
		s.duringPause = nil
		run()
	}
}

func (s *simulation) writeBackup(step) {
	var archive bytes.Buffer
	if _, err := backup.Write(s.t.Context(), s.gateways[0].catalog, clusterID, &archive); err == nil {
		s.backups = append(s.backups, archive.Bytes())
	} else if !s.mayRefuse(err, slices.Collect(maps.Values(s.videos))...) {
		s.reportViolation("failed request: backup: %v", err)
	}
}

// replaceCatalog makes history the whole catalog, and runs the operator's command.
func (s *simulation) replaceCatalog(history memoryetcd.History, runCommand func(*catalog.Catalog) error) {
	if !s.isRecoveryRecent() {
		s.cutOffAt = time.Now()
	}
	s.lostAt, s.availableAt, s.memberDisk = time.Now(), time.Time{}, nil
	for _, model := range s.videos {
		for _, uploaded := range model.versions {
			uploaded.mayBeAmbiguous = !uploaded.isAcknowledged
		}
	}
	s.store.Reset(history)
	s.observer.Store(s.store.Connect())
	require.NoError(s.t, runCommand(s.observer.Load()))
}

// isRecoveryRecent reports whether a gateway may not have noticed the end of the last recovery.
func (s *simulation) isRecoveryRecent() bool {
	return !s.lostAt.IsZero() && (s.availableAt.IsZero() || time.Since(s.availableAt) <= takedownDelay)
}

// restartWithEmptyCatalog follows "Restore" in docs/recovery.md. The storage nodes that were down start late.
func (s *simulation) restartWithEmptyCatalog(shardCount int, runCommand func(*catalog.Catalog) error) {
	running := s.fleet.listNodes(true)
	s.logEvent("late: %s", listIDs(s.fleet.listNodes(false)))
	s.stopAllProcesses()
	time.Sleep(time.Second)
	s.replaceCatalog(make(memoryetcd.History, shardCount), runCommand)
	s.startStorageNodes(running...)
	s.startController()
	s.startGateways()
}

func (s *simulation) beginIncarnation(store *catalog.Catalog) error {
	return store.BeginIncarnation(s.t.Context())
}

func (s *simulation) rebuildCatalog(current step) {
	s.restartWithEmptyCatalog(2-current.number%2, s.beginIncarnation)
}

func (s *simulation) restoreBackup(current step) {
	if len(s.backups) == 0 {
		return
	}
	s.restartWithEmptyCatalog(2-current.number%2, func(store *catalog.Catalog) error {
		_, err := backup.Restore(s.t.Context(), store, clusterID, bytes.NewReader(s.backups[current.number/2%len(s.backups)]))
		return err
	})
}

// forceRecovery follows "Forced recovery" in docs/recovery.md. Gateways and storage nodes keep running.
func (s *simulation) forceRecovery(step) {
	if s.memberDisk == nil {
		return
	}
	s.controller.stop()
	s.replaceCatalog(s.memberDisk, func(store *catalog.Catalog) error {
		s.store.CloseShards()
		return s.beginIncarnation(store)
	})
	s.startController()
}
