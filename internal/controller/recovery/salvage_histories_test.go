package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// tryWrites is runWrites for names that may not apply to the video.
func (f *fixture) tryWrites(id, names string, firstNode video.NodeID, records []*video.Record) []*video.Record {
	for name := range strings.FieldsSeq(names) {
		time.Sleep(10 * time.Millisecond)
		switch name {
		case "upload":
			records = append(records, f.uploadVideo(id, firstNode, 0))
		case "rollback":
			_, _, _ = f.catalog.RollBack(f.Context(), records[0].Reference(), video.Precondition{}, time.Hour)
		case "purge":
			_ = f.catalog.RunRepeatableWrite(f.Context(), id, func(ctx context.Context) error { return f.catalog.PurgeVersion(ctx, records[1].Reference()) })
		default:
			f.runWrites(id, name, firstNode, records)
		}
	}
	return records
}

// listRestorableVersions returns the numbers of those of records that a rollback or an undelete can make current.
func (f *fixture) listRestorableVersions(records []*video.Record) (numbers []int) {
	state, err := f.catalog.GetVideoState(f.Context(), records[0].ID)
	require.NoError(f, err)
	for _, stored := range state.Versions {
		isRestorable := state.GetCurrent() != nil && stored.GetCommitOrder() > state.GetLastOrder()
		for _, other := range state.Versions {
			isRestorable = isRestorable || other.FirstCreatedAt.Equal(stored.FirstCreatedAt) && (other == state.GetCurrent() || !other.Deletion.IsZero())
		}
		if isRestorable {
			numbers = append(numbers, 1+slices.IndexFunc(records, func(record *video.Record) bool { return record.Version == stored.Version }))
		}
	}
	slices.Sort(numbers)
	return numbers
}

// A salvage keeps exactly the versions that neither history has destroyed. Versions 1 and 2 precede both.
func TestSalvageDestroysOnlyWhatAHistoryHasDestroyed(t *testing.T) {
	t.Parallel()
	type testCase struct {
		lost, later string
		records     []*video.Record
		expected    []int
	}
	for _, name := range []string{"takedowns first", "before a rebuild"} { // The second begins with a salvage at once.
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				var cases []*testCase
				for _, lost := range []string{"erase", "upload trash empty", "upload purge", "erase upload", "trash undelete upload purge"} {
					for _, later := range []string{"trash", "period", "upload rollback trash", "upload rollback trash undelete", "trash undelete", "trash upload"} {
						cases = append(cases, &testCase{lost: lost, later: later, records: f.tryWrites(fmt.Sprint("video-", len(cases)), "upload upload", 13, nil)})
					}
				}
				f.loseWrites(func() {
					for _, test := range cases {
						test.records = f.tryWrites(test.records[0].ID, test.lost, 1, test.records)
						test.expected = f.listRestorableVersions(test.records)
					}
				})
				for _, test := range cases {
					firstNumber := len(test.records) + 1
					test.records = f.tryWrites(test.records[0].ID, test.later, 13, test.records)
					for number := firstNumber; number <= len(test.records); number++ {
						test.expected = append(test.expected, number)
					}
				}
				salvageSchedules[name](f)
				for _, test := range cases {
					assert.Equal(f, fmt.Sprint(test.expected), fmt.Sprint(f.listRestorableVersions(test.records)), "%s lost=%q later=%q", test.records[0].ID, test.lost, test.later)
				}
			})
		})
	}
}
