package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// totals are the cluster's counters that limits refer to.
type totals struct {
	repairCount   int64
	diskReadBytes map[string]uint64 // by node name
}

func (t *trial) readTotals(ctx context.Context, at time.Duration) (totals, error) {
	t.clock.SleepUntil(ctx, at)
	status, err := t.client.GetStatus(ctx)
	if err != nil {
		return totals{}, err
	}
	nodes, err := t.client.ListNodes(ctx)
	result := totals{status.Repairs.Completed, map[string]uint64{}}
	for _, node := range nodes {
		result.diskReadBytes[node.Name] = node.DiskReadBytes
	}
	return result, err
}

// checkTotals checks the window's limits on the growth of the cluster's counters.
func (t *trial) checkTotals(ctx context.Context, window scenario.Window) error {
	limits := window.Limits
	if limits.MinRepairs == 0 && limits.MaxCatalogReads == 0 {
		return nil
	}
	before, beforeErr := t.readTotals(ctx, window.At)
	after, afterErr := t.readTotals(ctx, window.At+window.Duration)
	err := errors.Join(beforeErr, afterErr)
	if err != nil {
		return err
	}
	repairCount, catalogReads := computeIncrease(before.repairCount, after.repairCount), 0.0
	for name, readBytes := range after.diskReadBytes {
		catalogReads += float64(computeIncrease(before.diskReadBytes[name], readBytes)) / float64(t.scenario.CountCatalogBytes())
	}
	t.logger.Info("measured the totals", "window", window.Name, "repairs", repairCount, "catalog_reads", catalogReads)
	if repairCount < limits.MinRepairs {
		err = fmt.Errorf("%d repairs completed < %d", repairCount, limits.MinRepairs)
	}
	if limits.MaxCatalogReads > 0 && catalogReads > limits.MaxCatalogReads {
		err = errors.Join(err, fmt.Errorf("the disks read %.2f times the catalog's bytes > %v", catalogReads, limits.MaxCatalogReads))
	}
	return err
}
