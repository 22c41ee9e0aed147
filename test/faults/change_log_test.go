package faults_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// followedLog is the entries from the cursor "now" on, until the run ended or that cursor expired.
type followedLog struct {
	changes []api.Change
	// It must have each write that was sent after start and acknowledged before end.
	start, end int64
	expiredAt  int64
}

// followChangeLog reads small pages through all gateways until ctx ends.
func (w *workload) followChangeLog(ctx context.Context) (logs []followedLog) {
	for cursor, random := api.CursorNow, newRandom("follower", 0); ctx.Err() == nil; {
		var page api.ChangeList
		sentAt, status := getTime(), 0
		response, err := w.httpClient.Do(w.newRequest(http.MethodGet, chooseOne(random, w.gateways)+"/v1/changes?limit=50&after="+cursor, nil).WithContext(ctx))
		if err == nil {
			status, err = response.StatusCode, json.NewDecoder(response.Body).Decode(&page)
			response.Body.Close()
		}
		switch last := len(logs) - 1; {
		case status == http.StatusGone && cursor != api.CursorNow:
			cursor, logs[last].expiredAt = api.CursorNow, getTime()
		case status != http.StatusOK || err != nil:
		case cursor == api.CursorNow:
			cursor, logs = page.Cursor, append(logs, followedLog{start: getTime()})
		default:
			if cursor, logs[last].changes = page.Cursor, append(logs[last].changes, page.Changes...); !page.HasMore {
				logs[last].end = sentAt
			}
		}
		if !page.HasMore {
			wait.Sleep(ctx, 200*time.Millisecond)
		}
	}
	return logs
}

// checkFollowedLogs requires each acknowledged upload once and in real-time order, and an expiry only after a loss of the catalog.
func checkFollowedLogs(t *testing.T, logs []followedLog, history []operation, faults []fault) {
	uploads, checkedCount := map[string]*operation{}, 0
	for index := range history {
		if upload := &history[index]; upload.Kind == kindUpload && upload.isSuccess() && upload.Version != "" && upload.Gateway != importGateway {
			uploads[upload.Version] = upload
		}
	}
	for _, log := range logs {
		assert.True(t, log.expiredAt == 0 || slices.ContainsFunc(faults, func(injected fault) bool {
			return log.start < injected.CatalogLostAt && injected.CatalogLostAt < log.expiredAt
		}),
			"a cursor expired at %s without a loss of the catalog", formatTime(log.expiredAt))
		counts, latestCalls := map[string]int{}, map[string]int64{}
		for _, change := range log.changes {
			if upload := uploads[change.Version]; upload != nil && change.Operation == "upload" {
				assert.Greater(t, upload.Return, latestCalls[change.ID], "the change log has %+v after a later upload", change)
				counts[change.Version], latestCalls[change.ID] = counts[change.Version]+1, max(latestCalls[change.ID], upload.Call)
			}
		}
		for version, upload := range uploads {
			if log.start < upload.Call && upload.Return < log.end {
				assert.Equal(t, 1, counts[version], "entries of the upload of %s at %s", upload.ID, formatTime(upload.Call))
				checkedCount++
			}
		}
	}
	t.Logf("%d uploads were compared with %d parts of the change log", checkedCount, len(logs))
	assert.Positive(t, checkedCount, "uploads that the change log must have")
}
