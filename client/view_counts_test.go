package client_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestViewCountRequestsShareAtMostOnePage(t *testing.T) {
	const videoCount = api.MaxViewCounts * 3 / 2
	requests := make(chan api.ViewCounts, 2)
	connection := startClient(t, client.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		var counts api.ViewCounts
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&counts))
		requests <- counts
		writer.WriteHeader(http.StatusNoContent)
	})
	var views []api.VideoViews
	expected := map[string]float64{} // The last entry of an ID applies.
	for index := range 2 * api.MaxViewCounts {
		id := "video-" + strconv.Itoa(index%videoCount)
		views, expected[id] = append(views, api.VideoViews{ID: id, Views: float64(index)}), float64(index)
	}
	original := slices.Clone(views)
	require.NoError(t, connection.LoadViewCounts(t.Context(), api.ViewCounts{PeriodSeconds: 1, Views: views}))
	close(requests)

	received, savedPageCount := map[string]float64{}, 0
	for counts := range requests {
		pages := map[int]bool{}
		for _, listed := range counts.Views {
			pageIndex, _ := video.LocateViewCount(listed.ID)
			pages[pageIndex], received[listed.ID] = true, listed.Views
		}
		savedPageCount += len(pages)
	}
	assert.LessOrEqual(t, savedPageCount, video.ViewCountPageCount+1)
	assert.True(t, assert.ObjectsAreEqual(expected, received), "the gateway received other counts")
	assert.True(t, slices.Equal(original, views), "LoadViewCounts modified counts.Views")
}
