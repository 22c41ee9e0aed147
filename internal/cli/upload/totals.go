package upload

import (
	"context"
	"fmt"
	"sync"

	"github.com/sovira/vodstore/internal/cli/command"
)

// Totals counts the results of a batch of uploads.
type Totals struct {
	mutex                                                  sync.Mutex
	UploadCount, SkipCount, FailureCount, ReplacementCount int
}

// addResult counts and prints one result at a time. It returns the errors that end the batch.
func (t *Totals) addResult(ctx context.Context, result Result, err error, printResult func(Result) error) error {
	if err != nil && (ctx.Err() != nil || command.IsBatchError(err)) {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case err != nil:
		result.Error, t.FailureCount = err.Error(), t.FailureCount+1
	case result.Skipped:
		t.SkipCount++
	default:
		if t.UploadCount++; result.Replaced != nil {
			t.ReplacementCount++
		}
	}
	return printResult(result)
}

func (t *Totals) FormatSummary() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	summary := fmt.Sprintf("%d uploaded, %d already stored, %d failed", t.UploadCount, t.SkipCount, t.FailureCount)
	if t.ReplacementCount > 0 {
		summary += fmt.Sprintf("; %d replaced an earlier version", t.ReplacementCount)
	}
	return summary
}
