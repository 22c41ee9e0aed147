package takedown

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// startHook runs a hook until the test ends, whose receiver takes delay for each event.
func (f *purgeFixture) startHook(delay time.Duration) (hook *PurgeHook, postedCount *atomic.Int32) {
	hook, postedCount = f.newHook(), &atomic.Int32{}
	hook.client.Transport = handlerTransport{http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		postedCount.Add(1)
		writer.WriteHeader(int(f.status.Load()))
	})}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		hook.Run(ctx)
	}()
	f.Cleanup(func() {
		cancel()
		<-done
	})
	return hook, postedCount
}

func TestEditsOfThousandsOfVersionsDoNotStopTheEvents(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		const editCount, noticeCount = 2, 2500
		for index := range editCount {
			change := videostate.Change{ID: fmt.Sprint("video-", index), Notices: make([]video.MarkerNotice, noticeCount)}
			_, err := f.store.Shards[0].Txn(f.Context()).Then(changelog.PutNewChanges([]videostate.Change{change})).Commit()
			require.NoError(f, err)
		}
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("pilot").ID))
		_, postedCount := f.startHook(0)
		time.Sleep(maxEventDelay)
		require.EqualValues(f, editCount*noticeCount+1, postedCount.Load())
	})
}

func TestSlowReceiverDoesNotDelayTheEventsOfABulkDelete(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		const videoCount = 400
		for index := range videoCount {
			require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion(fmt.Sprint("video-", index)).ID))
		}
		_, postedCount := f.startHook(time.Second)
		time.Sleep(maxEventDelay + 5*time.Second) // The slots double with each second.
		require.EqualValues(f, videoCount, postedCount.Load())
	})
}

func TestEventOutlastsItsEntryOfTheChangeLog(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("pilot").ID))
		require.NoError(f, f.store.AppendNewChanges(f.Context(), 0))
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("retained").ID))
		require.NoError(f, f.store.AppendNewChanges(f.Context(), 0))
		leadership, err := f.store.Campaign(f.Context(), cluster.Node{Name: "controller"})
		require.NoError(f, err)
		require.NoError(f, leadership.ExpireChanges(f.Context(), 0, time.Now(), 2))
		page, err := f.store.ListChanges(f.Context(), "", changelog.Filter{}, 10)
		require.NoError(f, err)
		require.Len(f, page.Changes, 2)
		require.Empty(f, f.runHook(catalog.PurgeDelay-time.Second))
		require.Len(f, f.runHook(time.Minute), 2)
	})
}

func TestHealthReportsTheOldestUnpostedEvent(t *testing.T) {
	runWithPurgeFixture(t, 2, func(f *purgeFixture) {
		hook, _ := f.startHook(0)
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("posted").ID))
		for range 60 {
			time.Sleep(time.Second)
			require.Empty(f, hook.ListConditions())
		}
		f.status.Store(http.StatusBadGateway)
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("pilot").ID))
		time.Sleep(10 * time.Minute)
		require.InDelta(f, 600, hook.GetBacklogAge().Seconds(), 2)
		require.Equal(f, api.HealthWarning, hook.ListConditions()[0].Level)
		f.status.Store(http.StatusOK)
		time.Sleep(maxRetryDelay + time.Minute)
		require.Empty(f, hook.ListConditions())
	})
}

func TestBacklogIncludesTheEventsThatNoGatewayHasClaimed(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion("pilot").ID))
		require.NoError(f, f.store.AppendNewChanges(f.Context(), 0))
		loggedAt := time.Now()
		time.Sleep(time.Hour)
		oldest, err := f.store.FindOldestNoticeTime(f.Context(), 0)
		require.NoError(f, err)
		require.WithinDuration(f, loggedAt, oldest, time.Second)
	})
}

func TestReceiverWithOneWorkerIsNotOverloaded(t *testing.T) {
	runWithPurgeFixture(t, 1, func(f *purgeFixture) {
		const videoCount, serviceTime = 400, 100 * time.Millisecond
		for index := range videoCount {
			require.NoError(f, f.store.DeleteVideo(f.Context(), f.commitVersion(fmt.Sprint("video-", index)).ID))
		}
		var postedCount, maxDelay atomic.Int64
		hook, worker := f.newHook(), make(chan struct{}, 1)
		hook.client.Transport = handlerTransport{http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			arrivedAt := time.Now()
			worker <- struct{}{}
			time.Sleep(serviceTime)
			postedCount.Add(1)
			maxDelay.Store(max(maxDelay.Load(), int64(time.Since(arrivedAt))))
			<-worker
		})}
		ctx, cancel := context.WithTimeout(f.Context(), maxEventDelay+2*videoCount*serviceTime)
		defer cancel()
		hook.Run(ctx)
		require.Less(f, time.Duration(maxDelay.Load()), purgeTimeout)
		require.EqualValues(f, videoCount, postedCount.Load())
	})
}
