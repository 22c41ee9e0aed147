package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// replicaTimeout is how long the set-up waits while the replicas make no progress.
	replicaTimeout     = 3 * time.Minute
	replicaLogInterval = 15 * time.Second
	// It waits only settlingTime for replacements once the replicas have filledShare of their budget.
	settlingTime, filledShare = 15 * time.Second, 0.97
	// measuredShare of the nodes must have fitted a transfer rate before the replicas are ranked.
	measuredShare = 0.75
	// No trial starts while more than maxDeferredShare of the bytes that are assigned to flash are missing there.
	maxDeferredShare = 0.01
)

// buildReplicas loads the history and waits until replicas and flash match it.
func (t *trial) buildReplicas(ctx context.Context) error {
	if t.scenario.Catalog.History != nil {
		if err := t.client.LoadViewCounts(ctx, t.workload.DrawScaledViewCounts()); err != nil {
			return fmt.Errorf("load view counts: %w", err)
		}
	}
	if err := t.waitForReplicas(ctx); err != nil || t.local == nil && !hasConvertedBudgets(t.scenario) {
		return err
	}
	return t.correctBudget(ctx)
}

// waitForReplicas returns when the controller has converged. It creates replicas only after the nodes have
// measured seeks, so the service times apply until then. Building with them would take ten times as long.
func (t *trial) waitForReplicas(ctx context.Context) error {
	var previous api.ReplicaStatus
	var loggedAt time.Time
	unsettledAt, minPendingCount := time.Now(), math.MaxInt
	isMeasured, isFlashEmptied := false, false
	for progressAt := time.Now(); time.Since(progressAt) < replicaTimeout; wait.Sleep(ctx, time.Second) {
		if !isMeasured {
			if err := t.measureDisks(ctx); err != nil {
				return err
			}
			if err := t.injectForSetUp(ctx); err != nil {
				return err
			}
		}
		status, err := t.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		current := status.Replicas
		// A new leader has no budget until its first ranking.
		isFilled := current.BudgetBytes > 0 && float64(current.Bytes) >= filledShare*float64(current.BudgetBytes)
		if !isFilled || current.FlashPendingBytes+current.MemoryPendingBytes > 0 ||
			current.Bytes != previous.Bytes && t.scenario.Catalog.History != nil {
			unsettledAt = time.Now()
		}
		// Once the space is filled, the controller defers replacements. Without a history, none improves the ranking.
		isSettled := current.Progress.Pending > 0 && time.Since(unsettledAt) > settlingTime
		if isMeasured = current.Detail == ""; isMeasured && (current.Converged || isSettled) {
			if float64(current.FlashDeferredBytes) <= maxDeferredShare*float64(current.FlashBytes) {
				return nil
			}
			if !isFlashEmptied {
				if err := t.emptyFlash(current); err != nil {
					return err
				}
				isFlashEmptied = true
			}
		}
		if current.Bytes != previous.Bytes || current.FlashPendingBytes < previous.FlashPendingBytes || current.MemoryPendingBytes < previous.MemoryPendingBytes {
			progressAt = time.Now()
		}
		// The first tasks of a version copy nothing. Tasks that fail and are queued again are no progress.
		if pendingCount := current.Progress.Pending; pendingCount > 0 && pendingCount < minPendingCount {
			minPendingCount, progressAt = pendingCount, time.Now()
		}
		if previous = current; time.Since(loggedAt) > replicaLogInterval {
			loggedAt = time.Now()
			t.logger.Info("building replicas", "count", current.Count, "bytes", current.Bytes, "budget_bytes", current.BudgetBytes, "flash_pending_bytes", current.FlashPendingBytes)
		}
	}
	return fmt.Errorf("the replicas have made no progress for %v (a release without them needs wait_for_replicas: false): %+v", replicaTimeout, previous)
}

// emptyFlash renews the daily write limit, which the changes of a set-up and of earlier trials spend within minutes.
func (t *trial) emptyFlash(status api.ReplicaStatus) error {
	if t.local == nil {
		return fmt.Errorf("flash lacks %d of its %d assigned bytes: empty the flash directories to renew their write limit, and repeat the set-up", status.FlashDeferredBytes, status.FlashBytes)
	}
	t.logger.Info("emptying the flash to renew its write limit", "flash_bytes", status.FlashBytes, "flash_deferred_bytes", status.FlashDeferredBytes)
	directory := filepath.Join(t.local.Directory, "flash")
	removed := directory + ".removed" // The nodes create directory again at once.
	return errors.Join(os.Rename(directory, removed), os.RemoveAll(removed))
}

// measureDisks injects the service times until most nodes have fitted them and the controller has their models.
func (t *trial) measureDisks(ctx context.Context) error {
	if err := t.injectServiceTimes(ctx, 1); err != nil || t.scenario.Cluster.NoInjection {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	for measuredCount := 0; float64(measuredCount) < measuredShare*float64(len(t.fleet)); wait.Sleep(ctx, planDelay) {
		nodes, err := t.client.ListNodes(ctx)
		if err != nil {
			return fmt.Errorf("wait for the disks' models, of which %d of %d are fitted: %w", measuredCount, len(t.fleet), err)
		}
		measuredCount = 0
		for _, node := range nodes {
			// Until a node has applied the injection, it reports its real disk, which is much faster.
			if rate := node.ServiceModel.BytesPerSecond; rate > 0 && (node.Injection == nil || rate < 2*node.Injection.BytesPerSecond) {
				measuredCount++
			}
		}
	}
	return nil
}
