package staging

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestLateWriteOutlastsAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		outage           error
		duration         time.Duration
		isSuperseded     bool
		expectedDuration time.Duration
	}{
		"one hour":    {kv.ErrUnavailable, time.Hour, false, time.Hour},
		"one day":     {kv.ErrUnavailable, 24 * time.Hour, false, lateFileTimeout},
		"later write": {kv.ErrUnavailable, time.Hour, true, 0},
		"unconfirmed": {errors.Join(kv.ErrUnavailable, ingest.ErrUnconfirmed), time.Hour, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := repeatLateWrite(t.Context(), test.outage, func() bool { return test.isSuperseded }, func() error {
				if time.Since(startedAt) < test.duration {
					return test.outage
				}
				return nil
			})
			require.Equal(t, test.expectedDuration, time.Since(startedAt), name)
			require.Equal(t, test.expectedDuration == test.duration, err == nil, name)
		})
	}
}

func TestLateFileUndoesNoLaterDelete(t *testing.T) {
	object := &Object{Key: "film.mp4", ArrivedAt: 2}
	checkView := func(v *view, object *Object) error { return v.checkLateFile(object, object.ArrivedAt) }
	require.NoError(t, newView(newState(0), catalog.VideoLookup{DeletionOrder: 1}).planFileCommit(directory{}, object, checkView).refusal)
	require.Error(t, newView(newState(0), catalog.VideoLookup{DeletionOrder: 3}).planFileCommit(directory{}, object, checkView).refusal)
}

func TestLateFileReplacesOnlyAnEarlierEncoding(t *testing.T) {
	for _, test := range []struct {
		arrivedAt                    position // of the current version, or 0 for another client
		deletionOrder, rollbackOrder uint64
		isStored                     bool
	}{{10, 0, 0, true}, {10, 5, 0, true}, {30, 0, 0, false}, {0, 0, 0, false}, {10, 40, 0, false}, {10, 0, 40, false}} {
		record := video.Record{Version: video.NewVersion(), CreatedAt: time.Unix(1, 0)}
		record.RollbackOrder = test.rollbackOrder
		log := newState(0)
		log.Snapshots = []*snapshot{{Version: record.Version, Objects: []*Object{{Key: "film.mp4", ArrivedAt: test.arrivedAt}}}}
		err := newView(log, catalog.VideoLookup{Current: &video.Placement{Record: record}, DeletionOrder: test.deletionOrder}).checkLateFile(&Object{Key: "film.mp4", ArrivedAt: 20}, 20)
		require.Equal(t, test.isStored, err == nil, "%+v", test)
	}
}

func TestWaitingFileYieldsToWritesButNotToAChangeOfAvailability(t *testing.T) {
	record := video.Record{Version: video.NewVersion(), CreatedAt: time.Unix(1, 0)}
	sent := catalog.VideoLookup{Current: &video.Placement{Record: record}}
	for name, test := range map[string]struct {
		change   func(*catalog.VideoLookup)
		isStored bool
	}{
		"availability": {func(later *catalog.VideoLookup) { later.Current.OrderAfter(&record, time.Unix(2, 0)) }, true},
		"upload":       {func(later *catalog.VideoLookup) { later.Current.Version = video.NewVersion() }, false},
		"rollback":     {func(later *catalog.VideoLookup) { later.Current.RollbackOrder++ }, false},
		"undelete":     {func(later *catalog.VideoLookup) { later.DeletionOrder++ }, false},
		"delete":       {func(later *catalog.VideoLookup) { later.Current, later.DeletionOrder = nil, 1 }, false},
	} {
		later := catalog.VideoLookup{Current: &video.Placement{Record: record}}
		test.change(&later)
		err := newView(newState(0), later).checkUnwritten(&Object{Key: "film.mp4", ArrivedAt: 20}, sent)
		require.Equal(t, test.isStored, err == nil, name)
	}
}
