package server

import (
	"context"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// lateNodesSuffix names the file with historyCheck.lateNodes.
	lateNodesSuffix = ".late-nodes"
	// A late node is asked after lateRetryDelay. After lateListInterval, the registry shows whether it has moved or was removed.
	lateRetryDelay, lateListInterval = time.Second, 30 * time.Second
)

// lateNodes are the storage nodes that had not answered when the replica was confirmed. The shard then uses the revisions
// of any lost commits again, so only the time of its arrival shows that a node's commit is not one of the present history.
type lateNodes struct {
	Names []string `json:"names"`
	// Commit was read after ComparedAt, so it is at least each commit that any node had stored by then.
	Commit     control.Commit `json:"commit"`
	ComparedAt time.Time      `json:"compared_at"`
}

// addLateNodes omits the nodes that have been late since an earlier restart, whose commit is lower.
func (c *historyCheck) addLateNodes(late lateNodes) error {
	for _, earlier := range c.lateNodes {
		if earlier.Commit.Incarnation == late.Commit.Incarnation {
			late.Names = slices.DeleteFunc(late.Names, func(name string) bool { return slices.Contains(earlier.Names, name) })
		}
	}
	return c.saveLateNodes(append(slices.Clone(c.lateNodes), late))
}

func (c *historyCheck) saveLateNodes(all []lateNodes) error {
	all = slices.DeleteFunc(all, func(late lateNodes) bool { return len(late.Names) == 0 })
	err := c.writeState(lateNodesSuffix, all, len(all) > 0)
	if err == nil {
		c.lateNodes = all
	}
	return err
}

// checkLateNodes compares the confirmed replica with the late nodes that have answered meanwhile.
func (c *historyCheck) checkLateNodes(ctx context.Context) error {
	if len(c.lateNodes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
	defer cancel()
	if time.Since(c.listedAt) > lateListInterval {
		nodes, err := listStorageNodes(ctx, c.member.store.Registry)
		if err != nil {
			return err
		}
		c.nodes, c.listedAt = nodes, time.Now()
	}
	remaining, isChanged := slices.Clone(c.lateNodes), false
	for index, late := range c.lateNodes {
		nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(node cluster.Node) bool { return !slices.Contains(late.Names, node.Name) })
		reports := c.member.storageReports.collect(ctx, nodes, late.ComparedAt, lateRetryDelay)
		if remaining[index].Names = listSilentNodes(nodes, reports); len(remaining[index].Names) == len(late.Names) {
			continue
		}
		if err := c.compareLateReports(ctx, late, reports); err != nil {
			return err
		}
		isChanged = true
	}
	if !isChanged {
		return nil
	}
	return c.saveLateNodes(remaining)
}

// compareLateReports begins a rebuild, which closes all shards, if a node knows a commit that the shard lacked. The
// shard has accepted writes since, so no member's disk has them all, and only the markers do.
func (c *historyCheck) compareLateReports(ctx context.Context, late lateNodes, reports map[string]storageReport) error {
	commit, fence, err := readLastCommit(ctx, c.own)
	if err != nil || commit.Incarnation != late.Commit.Incarnation { // A rebuild has read the nodes, or the salvage will.
		return err
	}
	for _, name := range late.Names {
		report, isReported := reports[name]
		if !isReported {
			continue
		}
		known, arrivedBy := report.getCommit(c.shardIndex)
		isLost := known.Compare(late.Commit) > 0 && arrivedBy.Before(late.ComparedAt)
		if isLost || c.compareShard(map[string]storageReport{name: report}, commit, fence) != nil {
			c.logger.Error("rebuilding the catalog, which has started on old disks", "storage_node", name, "commit", known, "restart_commit", late.Commit)
			return c.member.store.BeginIncarnationOnce(ctx, known.Incarnation)
		}
	}
	return nil
}
