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
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	purgePollInterval = time.Second
	purgeTimeout      = 10 * time.Second
	maxRetryDelay     = 5 * time.Minute
	// maxClaimCount bounds the notices of one shard that a gateway handles at a time.
	maxClaimCount = 16
)

// PurgeHook posts each takedown to a URL, at least once. The notices are in the catalog, so any
// gateway continues the retries of another (journal/purge-timers.md).
type PurgeHook struct {
	catalog   *catalog.Catalog
	url       string
	logger    *slog.Logger
	onFailure func()
	client    http.Client
}

// NewPurgeHook also makes the takedowns of store write notices.
func NewPurgeHook(store *catalog.Catalog, url string, logger *slog.Logger, onFailure func()) *PurgeHook {
	store.EnablePurgeNotices(catalog.PurgeDelay)
	return &PurgeHook{
		catalog: store, url: url, logger: logger, onFailure: onFailure,
		// A redirect would turn the POST into a GET, whose success means nothing.
		client: http.Client{Timeout: purgeTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
}

// Run delivers notices until ctx ends. The shards share nothing, so none delays another.
func (h *PurgeHook) Run(ctx context.Context) {
	var group sync.WaitGroup
	for shardIndex := range h.catalog.ShardCount() {
		slots := semaphore.NewWeighted(maxClaimCount)
		group.Go(func() {
			wait.Repeat(ctx, purgeTimeout, func() { h.publishPendingWrites(ctx, shardIndex) })
		})
		group.Go(func() {
			wait.Repeat(ctx, purgePollInterval, func() { _ = h.catalog.AppendNewChanges(ctx, shardIndex) }) // The next poll repeats what fails.
		})
		group.Go(func() {
			wait.Repeat(ctx, purgePollInterval, func() { h.claimLoggedNotices(ctx, shardIndex, slots, &group) })
		})
		group.Go(func() {
			wait.Repeat(ctx, purgePollInterval, func() { h.claimDueNotices(ctx, shardIndex, slots, &group) })
		})
	}
	group.Wait()
}

func getRetryDelay(attemptCount int) time.Duration {
	return min(time.Duration(max(attemptCount, 1))*purgeTimeout, maxRetryDelay)
}

// publishPendingWrites lets the writes of dead gateways enter the change log while no controller leads.
func (h *PurgeHook) publishPendingWrites(ctx context.Context, shardIndex int) {
	isPending, _ := h.catalog.ListPendingVideos(ctx, shardIndex) // The next poll repeats what fails.
	var publications errgroup.Group
	publications.SetLimit(maxClaimCount)
	for id := range isPending {
		publications.Go(func() error { return h.catalog.PublishPendingWrites(ctx, id) })
	}
	_ = publications.Wait()
}

// claimLoggedNotices is claimDueNotices for first attempts, which it takes from the change log in batches.
func (h *PurgeHook) claimLoggedNotices(ctx context.Context, shardIndex int, slots *semaphore.Weighted, group *sync.WaitGroup) {
	for hasMore := true; hasMore && slots.Acquire(ctx, 1) == nil; {
		slotCount := 1
		for slotCount < maxClaimCount && slots.TryAcquire(1) {
			slotCount++
		}
		var notices []*catalog.PurgeNotice
		notices, hasMore, _ = h.catalog.ClaimLoggedNotices(ctx, shardIndex, slotCount, getRetryDelay(1))
		slots.Release(int64(max(0, slotCount-len(notices))))
		for index, notice := range notices {
			if index < slotCount || slots.Acquire(ctx, 1) == nil { // A write may have several.
				h.startDelivery(ctx, notice, slots, group)
			}
		}
	}
}

// startDelivery releases one of slots when it ends.
func (h *PurgeHook) startDelivery(ctx context.Context, notice *catalog.PurgeNotice, slots *semaphore.Weighted, group *sync.WaitGroup) {
	group.Go(func() {
		defer slots.Release(1)
		_ = h.handleNotice(ctx, notice) // After an error it becomes due again.
	})
}

// claimDueNotices handles each queued notice in a goroutine of group. It takes a slot first, so that no claim expires unused.
func (h *PurgeHook) claimDueNotices(ctx context.Context, shardIndex int, slots *semaphore.Weighted, group *sync.WaitGroup) {
	for slots.Acquire(ctx, 1) == nil {
		startedAt := h.catalog.Now()
		notice, err := h.catalog.ClaimPurgeNotice(ctx, shardIndex, startedAt, func(attemptCount int) time.Duration {
			return max(0, h.catalog.Now().Sub(startedAt)) + getRetryDelay(attemptCount)
		})
		if err != nil || notice == nil {
			slots.Release(1)
			return
		}
		h.startDelivery(ctx, notice, slots, group)
	}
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
