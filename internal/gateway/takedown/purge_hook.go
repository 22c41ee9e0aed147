package takedown

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	purgePollInterval = time.Second
	purgeTimeout      = 10 * time.Second
	maxRetryDelay     = 5 * time.Minute
)

// PurgeHook posts each takedown to a URL, at least once. The notices are in the catalog, so any
// gateway continues the retries of another (journal/purge-timers.md).
type PurgeHook struct {
	catalog   *catalog.Catalog
	url       string
	logger    *slog.Logger
	onFailure func()
	client    http.Client
	// oldestNoticeTimes has the last result of FindOldestNoticeTime for each shard, in Unix seconds, or 0.
	oldestNoticeTimes []atomic.Int64
}

// NewPurgeHook also makes the takedowns of store write notices.
func NewPurgeHook(store *catalog.Catalog, url string, logger *slog.Logger, onFailure func()) *PurgeHook {
	store.EnablePurgeNotices(catalog.PurgeDelay)
	return &PurgeHook{
		catalog: store, url: url, logger: logger, onFailure: onFailure, oldestNoticeTimes: make([]atomic.Int64, store.ShardCount()),
		// A redirect would turn the POST into a GET, whose success means nothing.
		client: http.Client{Timeout: purgeTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
}

// Run delivers notices until ctx ends. The shards share nothing, so none delays another.
func (h *PurgeHook) Run(ctx context.Context) {
	var group sync.WaitGroup
	for shardIndex := range h.catalog.ShardCount() {
		deliveries := newShardDeliveries(shardIndex, h.catalog.ShardCount(), &group)
		startLoop := func(task string, interval time.Duration, step func() error) {
			group.Go(func() { h.repeatStep(ctx, task, shardIndex, interval, step) })
		}
		startLoop("publish pending writes", purgeTimeout, func() error { return h.publishPendingWrites(ctx, shardIndex) })
		startLoop("append to the change log", purgePollInterval, func() error { return h.catalog.AppendNewChanges(ctx, shardIndex) })
		startLoop("claim new events", purgePollInterval, func() error { return h.claimLoggedNotices(ctx, deliveries) })
		startLoop("claim queued events", purgePollInterval, func() error { return h.claimDueNotices(ctx, deliveries) })
		startLoop("find the oldest event", backlogPollInterval, func() error { return h.updateBacklog(ctx, shardIndex) })
	}
	group.Wait()
}

// repeatStep logs the first of consecutive failures.
func (h *PurgeHook) repeatStep(ctx context.Context, task string, shardIndex int, interval time.Duration, step func() error) {
	hasFailed := false
	wait.Repeat(ctx, interval, func() {
		err := step()
		if err != nil && !hasFailed && ctx.Err() == nil {
			h.logger.Warn("a task of the purge hook failed and will be repeated", "task", task, "shard", shardIndex, "error", err)
		}
		hasFailed = err != nil
	})
}

func getRetryDelay(attemptCount int) time.Duration {
	return min(time.Duration(max(attemptCount, 1))*purgeTimeout, maxRetryDelay)
}

// publishPendingWrites lets the writes of dead gateways enter the change log while no controller leads.
func (h *PurgeHook) publishPendingWrites(ctx context.Context, shardIndex int) error {
	isPending, err := h.catalog.ListPendingVideos(ctx, shardIndex)
	var publications errgroup.Group
	publications.SetLimit(minSlotCount)
	for id := range isPending {
		publications.Go(func() error { return h.catalog.PublishPendingWrites(ctx, id) })
	}
	return errors.Join(err, publications.Wait())
}

// claimLoggedNotices is claimDueNotices for first attempts, which it takes from the change log in batches.
func (h *PurgeHook) claimLoggedNotices(ctx context.Context, deliveries *shardDeliveries) (err error) {
	for hasMore := true; hasMore && deliveries.slots.Acquire(ctx, 1) == nil; {
		slotCount := 1
		for deliveries.slots.TryAcquire(1) {
			slotCount++
		}
		var notices []*catalog.PurgeNotice
		notices, hasMore, err = h.catalog.ClaimLoggedNotices(ctx, deliveries.shardIndex, slotCount, getRetryDelay(1))
		deliveries.hasBacklog.Store(len(notices) >= slotCount)
		deliveries.slots.Release(int64(max(0, slotCount-len(notices))))
		for index, notice := range notices {
			if index < slotCount || deliveries.slots.Acquire(ctx, 1) == nil { // A write may have several.
				h.startDelivery(ctx, notice, deliveries)
			}
		}
	}
	return err
}

// startDelivery releases one of the slots when it ends.
func (h *PurgeHook) startDelivery(ctx context.Context, notice *catalog.PurgeNotice, deliveries *shardDeliveries) {
	deliveries.group.Go(func() {
		startedAt := time.Now()
		err := h.handleNotice(ctx, notice) // After an error it becomes due again, and counts toward the backlog.
		deliveries.releaseSlot(time.Since(startedAt), err)
	})
}

// claimDueNotices handles each queued notice in a goroutine. It takes a slot first, so that no claim expires unused.
func (h *PurgeHook) claimDueNotices(ctx context.Context, deliveries *shardDeliveries) error {
	for deliveries.slots.Acquire(ctx, 1) == nil {
		startedAt := h.catalog.Now()
		notice, err := h.catalog.ClaimPurgeNotice(ctx, deliveries.shardIndex, startedAt, func(attemptCount int) time.Duration {
			return max(0, h.catalog.Now().Sub(startedAt)) + getRetryDelay(attemptCount)
		})
		if err != nil || notice == nil {
			deliveries.slots.Release(1)
			return err
		}
		h.startDelivery(ctx, notice, deliveries)
	}
	return nil
}

func (h *PurgeHook) handleNotice(ctx context.Context, notice *catalog.PurgeNotice) error {
	if !notice.IsTimerStarted {
		// Without the markers of its range, a takedown is in force except on a gateway that is cut off. Its event is repeated until it has them.
		if err := h.catalog.StartPurgeTimer(ctx, notice); !errors.Is(err, catalog.ErrTooFewInRange) {
			return err
		}
	}
	id, version := notice.Reference.ID, notice.Reference.Version.String()
	if err := h.postEvent(ctx, api.PurgeEvent{Event: notice.Event, VideoID: id, Version: version, PathPrefix: "/play/" + id + "/"}); err != nil {
		h.onFailure()
		h.logger.Warn("the purge hook failed and will be called again", "video", id, "version", version, "attempt", notice.AttemptCount, "error", err)
		return err
	} else if !notice.IsTimerStarted {
		return nil
	}
	return h.catalog.CompletePurgeNotice(ctx, notice)
}

func (h *PurgeHook) postEvent(ctx context.Context, event api.PurgeEvent) error {
	encoded, err := json.Marshal(event)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.url, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := h.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // The *url.Error quotes the URL, which may contain a secret.
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the response has status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
