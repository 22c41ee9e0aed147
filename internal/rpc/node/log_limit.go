package node

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// Each warning or error may be logged logBurstCount times at once, which covers one line for every
	// node of a zone that fails and returns, and then logLinesPerSecond times a second.
	logBurstCount, logLinesPerSecond = 500, 1
	// Messages beyond the first maxLimitedMessages distinct ones share one limit.
	maxLimitedMessages = 256
)

// limitedHandler bounds the rate of warnings and errors, so that a fault that affects every request
// neither fills the disk nor makes the requests wait for the log. Lower levels, and so audit lines, always pass.
type limitedHandler struct {
	slog.Handler
	limits *messageLimits
}

type messageKey struct {
	level   slog.Level
	message string
}

type messageLimit struct {
	limiter         *rate.Limiter
	suppressedCount int // since the last line that passed
}

type messageLimits struct {
	mutex sync.Mutex // guards byKey and its values, and is never held during a write
	byKey map[messageKey]*messageLimit
}

func newLimitedHandler(next slog.Handler) slog.Handler {
	return limitedHandler{next, &messageLimits{byKey: map[messageKey]*messageLimit{}}}
}

func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.limits}
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= slog.LevelWarn {
		isAllowed, suppressedCount := h.limits.takeToken(record)
		if !isAllowed {
			return nil
		}
		if suppressedCount > 0 {
			record = record.Clone()
			record.Add("suppressed_count", suppressedCount)
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (m *messageLimits) takeToken(record slog.Record) (isAllowed bool, suppressedCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := messageKey{record.Level, record.Message}
	if m.byKey[key] == nil && len(m.byKey) >= maxLimitedMessages {
		key.message = ""
	}
	limit := m.byKey[key]
	if limit == nil {
		limit = &messageLimit{limiter: rate.NewLimiter(logLinesPerSecond, logBurstCount)}
		m.byKey[key] = limit
	}
	if !limit.limiter.Allow() {
		limit.suppressedCount++
		return false, 0
	}
	suppressedCount, limit.suppressedCount = limit.suppressedCount, 0
	return true, suppressedCount
}
