package export

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/cli/command"
)

// omission is the reason why a video is left as it is. It is no failure.
type omission string

func (o omission) Error() string { return string(o) }

// report prints one line for each video that is not unchanged, and counts the outcomes.
type report struct {
	isJSON bool
	mutex  sync.Mutex
	counts map[outcome]int
}

func newReport(isJSON bool) *report { return &report{isJSON: isJSON, counts: map[outcome]int{}} }

// processVideos calls process concurrently, and observe, unless that is nil, for one result at a time. An empty
// outcome is not counted. It continues after a video that fails by itself.
func (r *report) processVideos(ctx context.Context, ids iter.Seq2[string, error], parallel int, process func(context.Context, string) (outcome, error), observe func(id string, failure error) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallel)
	for id, err := range ids {
		if err = cmp.Or(err, groupContext.Err()); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			result, err := process(groupContext, id)
			if result == "" || err != nil && (groupContext.Err() != nil || command.IsBatchError(err)) {
				return err
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if failure := r.addResult(id, result, err); observe != nil {
				return observe(id, failure)
			}
			return nil
		})
	}
	return group.Wait()
}

// addResult returns err if that is a failure.
func (r *report) addResult(id string, result outcome, err error) (failure error) {
	var reason string
	if _, isOmission := errors.AsType[omission](err); isOmission {
		result, reason = outcomeOmitted, err.Error()
	} else if err != nil {
		result, reason, failure = outcomeFailed, err.Error(), err
	}
	r.printResult(id, result, reason)
	return failure
}

// printResult also counts the result. The caller holds the mutex.
func (r *report) printResult(id string, result outcome, reason string) {
	switch r.counts[result]++; {
	case result == outcomeUnchanged:
	case r.isJSON:
		_ = json.NewEncoder(os.Stdout).Encode(map[string]string{"id": id, "status": string(result), "reason": reason}) // The summary follows anyway.
	default:
		fmt.Println(strings.TrimSpace(fmt.Sprintf("%s\t%s\t%s", result, id, command.EscapeControls(reason))))
	}
}

// finish prints the summary, which is the error if failureCount is positive.
func (r *report) finish(failureCount int) error {
	parts := []string{}
	for _, result := range slices.Sorted(maps.Keys(r.counts)) {
		if result != outcomeFailed {
			parts = append(parts, fmt.Sprint(r.counts[result], " ", result))
		}
	}
	return command.PrintSummary(os.Stderr, failureCount, strings.Join(append(parts, fmt.Sprint(failureCount, " failed")), ", "))
}
