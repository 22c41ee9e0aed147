package takedown

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	purgeDelay        = catalog.PurgeDelay
	purgePollInterval = 2 * time.Second
	purgeTimeout      = 10 * time.Second
	maxRetryDelay     = 5 * time.Minute
	maxDeliveryCount  = 8
	// maxClaimDuration is the time beyond which a successful claim counts as an outage of its shard.
	maxClaimDuration = time.Second
)

// PurgeHook posts each takedown to a URL, at least once. The notices are in the catalog, so any
// gateway continues the retries of another (journal/edge-access.md).
type PurgeHook struct {
	catalog   *catalog.Catalog
	url       string
	logger    *slog.Logger
	onFailure func()
	client    http.Client
	outages   []shardOutage // by shard
}

// shardOutage is the last period in which a shard did not answer. A takedown may have committed at its end, with a notice that was due already.
type shardOutage struct {
	isOngoing bool
	endedAt   time.Time
}

// NewPurgeHook also makes the takedowns of store write notices.
func NewPurgeHook(store *catalog.Catalog, url string, logger *slog.Logger, onFailure func()) *PurgeHook {
	store.EnablePurgeNotices(purgeDelay)
	return &PurgeHook{
		catalog: store, url: url, logger: logger, onFailure: onFailure, outages: make([]shardOutage, store.ShardCount()),
		// A redirect would turn the POST into a GET, whose success means nothing.
		client: http.Client{Timeout: purgeTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
	}
}

// Run delivers notices until ctx ends.
func (h *PurgeHook) Run(ctx context.Context) {
	for shardIndex := range h.outages {
		h.outages[shardIndex].isOngoing = true // The gateway's start may have waited for the end of one.
	}
	wait.Repeat(ctx, purgePollInterval, func() { h.deliverDueNotices(ctx, h.catalog.Now) })
}

func getRetryDelay(attemptCount int) time.Duration {
	return min(time.Duration(attemptCount)*purgeTimeout, maxRetryDelay)
}

// deliverDueNotices takes from the shards in turn, so that the backlog of one cannot delay the others.
func (h *PurgeHook) deliverDueNotices(ctx context.Context, getTime func() time.Time) {
	var group errgroup.Group
	group.SetLimit(maxDeliveryCount)
	for hasClaimed := true; hasClaimed; {
		hasClaimed = false
		for shardIndex := range h.catalog.ShardCount() {
			if notice, mayBeEarly := h.claimNotice(ctx, shardIndex, getTime); notice != nil {
				if hasClaimed = true; !notice.IsPostponed {
					group.Go(func() error { return h.deliverNotice(ctx, notice, mayBeEarly) })
				}
			}
		}
	}
	_ = group.Wait() // A notice that was not completed becomes due again.
}

// claimNotice returns nil if the shard has no due notice or fails. mayBeEarly means that less than purgeDelay may have passed since the commit.
func (h *PurgeHook) claimNotice(ctx context.Context, shardIndex int, getTime func() time.Time) (notice *catalog.PurgeNotice, mayBeEarly bool) {
	outage, startedAt := &h.outages[shardIndex], getTime()
	notice, err := h.catalog.ClaimPurgeNotice(ctx, shardIndex, startedAt, func(attemptCount int) time.Duration {
		return max(0, getTime().Sub(startedAt)) + getRetryDelay(attemptCount)
	})
	endedAt := getTime()
	if outage.isOngoing || endedAt.Sub(startedAt) > maxClaimDuration {
		outage.endedAt = endedAt
	}
	if outage.isOngoing = err != nil; err != nil || notice == nil {
		return nil, false
	}
	return notice, notice.AttemptCount == 1 && endedAt.Before(outage.endedAt.Add(purgeDelay))
}

// deliverNotice leaves the notice for another attempt if mayBeEarly is set.
func (h *PurgeHook) deliverNotice(ctx context.Context, notice *catalog.PurgeNotice, mayBeEarly bool) error {
	id, version := notice.Reference.ID, notice.Reference.Version.String()
	if err := h.postEvent(ctx, api.PurgeEvent{Event: notice.Event, VideoID: id, Version: version, PathPrefix: "/play/" + id + "/"}); err != nil {
		h.onFailure()
		h.logger.Warn("the purge hook failed and will be called again", "video", id, "version", version, "attempt", notice.AttemptCount, "error", err)
		return err
	} else if mayBeEarly {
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
