// Package delays keeps a gateway's recent late and failed playback requests, and explains them.
package delays

import (
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/ring"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxRecords is for each kind, so that a flood of refusals discards no stall. A record takes under 1.5 kB.
const maxRecords = 4096

// Log is safe for concurrent use.
type Log struct {
	mutex  sync.Mutex
	byKind map[api.DelayKind]*kindLog
}

type kindLog struct {
	records       *ring.Buffer[control.RecordedDelay]
	completeSince time.Time
}

// NewLog returns an empty Log.
func NewLog() *Log {
	created := &Log{byKind: map[api.DelayKind]*kindLog{}}
	for _, kind := range api.DelayKinds {
		created.byKind[kind] = &kindLog{ring.New[control.RecordedDelay](maxRecords), time.Now()}
	}
	return created
}

// Add may discard the oldest record of the same kind.
func (l *Log) Add(record control.RecordedDelay) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	log := l.byKind[record.Kind]
	if discarded, wasFull := log.records.Add(record); wasFull && !discarded.Time.Before(log.completeSince) {
		log.completeSince = discarded.Time.Add(time.Millisecond)
	}
}

// List returns the newest filter.Limit records that match.
func (l *Log) List(filter *api.DelayFilter) (list control.GatewayDelays) {
	l.mutex.Lock()
	for kind, log := range l.byKind {
		if filter.Kind != "" && filter.Kind != kind {
			continue
		}
		if log.completeSince.After(list.CompleteSince) {
			list.CompleteSince = log.completeSince
		}
		for _, record := range log.records.Values() {
			if matchesFilter(&record.Delay, filter) {
				list.Delays = append(list.Delays, record)
			}
		}
	}
	l.mutex.Unlock()
	list.MatchCount = len(list.Delays)
	for index := range list.Delays {
		list.Delays[index].Age = time.Since(list.Delays[index].Time)
	}
	list.Delays = SelectNewest(list.Delays, filter.Limit)
	return list
}

func matchesFilter(delay *api.Delay, filter *api.DelayFilter) bool {
	matches := func(value, expected string) bool { return expected == "" || value == expected }
	return matches(delay.Session, filter.Session) && matches(delay.Stream, filter.Stream) && matches(delay.VideoID, filter.VideoID) &&
		!delay.Time.Before(filter.Since) && (filter.Until.IsZero() || delay.Time.Before(filter.Until))
}

// SelectNewest sorts records, and returns up to limit of them.
func SelectNewest(records []control.RecordedDelay, limit int) []control.RecordedDelay {
	slices.SortStableFunc(records, func(a, b control.RecordedDelay) int { return b.Time.Compare(a.Time) })
	return records[:min(len(records), max(limit, 0))]
}
