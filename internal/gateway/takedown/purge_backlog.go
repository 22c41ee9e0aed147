package takedown

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/api"
)

const (
	backlogPollInterval = 5 * time.Second
	// maxBacklogAge allows for the delay of an event, and for one repetition.
	maxBacklogAge = 30 * time.Second
)

func (h *PurgeHook) updateBacklog(ctx context.Context, shardIndex int) error {
	oldest, err := h.catalog.FindOldestNoticeTime(ctx, shardIndex)
	if err == nil {
		h.oldestNoticeTimes[shardIndex].Store(max(0, oldest.Unix()))
	}
	return err
}

// GetBacklogAge returns the time since the oldest takedown whose event no gateway has posted successfully, or 0.
func (h *PurgeHook) GetBacklogAge() (age time.Duration) {
	for index := range h.oldestNoticeTimes {
		if seconds := h.oldestNoticeTimes[index].Load(); seconds > 0 {
			age = max(age, h.catalog.Now().Sub(time.Unix(seconds, 0)))
		}
	}
	return age
}

// ListConditions returns a warning while an event is late.
func (h *PurgeHook) ListConditions() []api.Condition {
	age := h.GetBacklogAge()
	if age <= maxBacklogAge {
		return nil
	}
	message := fmt.Sprintf("a purge event has been undelivered for %s, so a CDN may serve what was taken down: check the receiver of --purge-url and the gateways' logs", age.Round(time.Second))
	return []api.Condition{{Level: api.HealthWarning, Message: message}}
}
