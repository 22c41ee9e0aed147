package fetch

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

// recordDelay tells Priority.Work how long a slow read has taken so far, and which copies it is waiting for.
func (o *operation) recordDelay() {
	if o.priority.Work == nil {
		return
	}
	now := time.Now()
	if now.Sub(o.startedAt) < model.MinRecordedDelay {
		return
	} else if o.priority.Work.Delay == nil {
		o.priority.Work.Delay = &model.ReadDelay{}
	}
	delay := o.priority.Work.Delay
	delay.Elapsed = now.Sub(o.startedAt)
	for _, attempt := range o.attempts {
		if attempt.state != pending {
			continue
		}
		state := attempt.peer.GetState()
		awaited := model.AwaitedCopy{Node: attempt.copy.Node, Key: attempt.Key}
		index := slices.IndexFunc(delay.Copies, func(other model.AwaitedCopy) bool { return other.Key == awaited.Key })
		if index < 0 {
			index, delay.Copies = len(delay.Copies), append(delay.Copies, awaited)
		}
		recorded := &delay.Copies[index]
		recorded.Waited = max(recorded.Waited, now.Sub(attempt.startedAt))
		recorded.IsUnresponsive = recorded.IsUnresponsive || state.GetHealth(now) != selection.Healthy
	}
}
