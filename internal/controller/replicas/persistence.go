package replicas

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	saveInterval     = 10 * time.Second
	decayInterval    = time.Hour
	savePollInterval = 20 * time.Millisecond
	// saveBatchBytes are written in each loop.CheckInterval, so a full table takes a minute.
	saveBatchBytes = 1 << 20
)

// AddViewing counts a gateway's report, which may be nil. Reports are dropped until the saved counts are restored.
func (o *Optimizer) AddViewing(viewing *model.Viewing) {
	if viewing == nil || !o.config.IsEnabled || !o.isRestored.Load() {
		return
	}
	minViews := float64(minRisingViews)
	if !o.isReplacing() && o.lastPass.Load().taskCount > 0 {
		minViews = 1 // While many videos lack replicas, one view is the best evidence.
	}
	for id, views := range o.popularity.addViewing(time.Now(), viewing, minViews) {
		if o.allowance.exceeds(0) {
			o.queue.pushUrgent(id, replica.PriorViews+views)
		}
	}
}

// LoadViewCounts applies valid counts, and returns nil once they are saved.
func (o *Optimizer) LoadViewCounts(ctx context.Context, request *control.ViewCountsRequest) error {
	if !o.isRestored.Load() {
		return fmt.Errorf("%w: the controller is still reading the saved view counts", kv.ErrUnavailable)
	} else if isApplied, err := o.applyViewCounts(ctx, request); !isApplied {
		return err
	}
	failureCount := o.saveFailureCount.Load()
	for loadCount := o.loadCount.Add(1); o.savedLoadCount.Load() < loadCount; {
		if !o.isRestored.Load() || o.saveFailureCount.Load() > failureCount || !wait.Sleep(ctx, savePollInterval) {
			return fmt.Errorf("%w: the controller has not saved the view counts", kv.ErrUnavailable)
		}
	}
	return nil
}

// applyViewCounts skips an attempt that another has completed. The client's next request follows that completion, so
// the mutex keeps a delayed attempt from overwriting it.
func (o *Optimizer) applyViewCounts(ctx context.Context, request *control.ViewCountsRequest) (isApplied bool, _ error) {
	o.loadMutex.Lock()
	defer o.loadMutex.Unlock()
	if isComplete, err := o.config.Catalog.IsSettingComplete(ctx, request.RequestID); isComplete || err != nil {
		return false, err
	}
	o.popularity.loadViewCounts(time.Now(), &request.ViewCounts)
	return true, nil
}

// restorePopularity retries until it has succeeded or ctx has ended.
func (o *Optimizer) restorePopularity(ctx context.Context) {
	for {
		err := o.config.Catalog.ScanPopularity(ctx, func(name string, part []byte) {
			loop.LogFailure(ctx, o.config.Logger, "decoding view counts", o.popularity.restorePart(name, part))
		})
		loop.LogFailure(ctx, o.config.Logger, "reading view counts", err)
		if err == nil {
			loop.LogFailure(ctx, o.config.Logger, "decoding view counts", o.popularity.replayLog())
		}
		if o.isRestored.Store(err == nil); err == nil || !wait.Sleep(ctx, time.Second) {
			return
		}
	}
}

// savePopularity decays and saves the counts until ctx ends. They decay in running time, so no wall clock can erase them.
func (o *Optimizer) savePopularity(ctx context.Context) {
	defer o.isRestored.Store(false) // ends the waits of LoadViewCounts
	savedAt, decayedAt := time.Now(), time.Now()
	var parts map[string][]byte // retained until they are saved
	wait.Repeat(ctx, loop.CheckInterval, func() {
		if elapsed := time.Since(decayedAt); elapsed >= decayInterval {
			decayedAt = time.Now()
			o.popularity.decayCounts(elapsed)
		}
		loadCount := o.loadCount.Load()
		if loadCount == o.savedLoadCount.Load() && time.Since(savedAt) < saveInterval {
			return
		}
		isComplete := false
		if parts == nil {
			parts, isComplete = o.popularity.takeUnsavedParts(saveBatchBytes)
		}
		if err := o.config.Catalog.SavePopularity(ctx, parts); err != nil {
			loop.LogFailure(ctx, o.config.Logger, "saving view counts", err)
			o.saveFailureCount.Add(1)
			wait.Sleep(ctx, saveInterval)
			return
		}
		if parts = nil; isComplete {
			savedAt = time.Now()
			o.savedLoadCount.Store(loadCount)
		}
	})
}
