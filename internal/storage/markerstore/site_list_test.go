package markerstore

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestSiteListIsTheLatestOfTheLogsAndOfLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		store.config.ScheduleSync = func(_ context.Context, _ int, sync func()) error {
			sync()
			return nil
		}
		writeList := func(sequence int64, site *video.Site) {
			marker := video.Marker{VideoID: "site", DenyList: &video.DenyList{Sequence: sequence, Site: site}}
			_, err := store.WriteMarkers(t.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{marker}})
			require.NoError(t, err)
		}
		getSite := func() video.Site {
			list, err := store.GetSiteList(t.Context(), nil)
			require.NoError(t, err)
			require.False(t, list.IsPartial)
			return *list.Latest.Site
		}
		writeList(2, &video.Site{IsStandby: true})
		writeList(1, &video.Site{HasStandby: true})
		writeList(9, nil)
		store = New(store.config)
		require.Equal(t, video.Site{IsStandby: true}, getSite())
		writeList(3, &video.Site{Epoch: 1})
		require.Equal(t, video.Site{Epoch: 1}, getSite())
	})
}

func TestSiteListIsPartialDuringTheScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		store.site.scanOnce.Do(func() {}) // The scan never ends.
		list, err := store.GetSiteList(t.Context(), nil)
		require.NoError(t, err)
		require.True(t, list.IsPartial)
	})
}
