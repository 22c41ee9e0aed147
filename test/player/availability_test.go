package player

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

// testPeriod plays through nginx, whose cache has the segments when the period ends.
func (e *environment) testPeriod(t *testing.T) {
	ctx, proxy, p := t.Context(), e.cluster.StartProxy(t), e.openPage(t)
	record, err := e.store.UploadStream(ctx, "licensed", bytes.NewReader(media.GenerateDemo()), client.UploadOptions{Period: api.Period{From: time.Now().Add(time.Hour)}})
	require.NoError(t, err)
	preview, err := e.store.GetLink(ctx, record.ID, client.LinkOptions{Preview: true})
	require.NoError(t, err)
	requirePlayback := func(path string, isExpected bool) {
		for _, selected := range players {
			p.load(selected, proxy+path, 0)
			p.WaitUntil(`errors.textContent || video.currentTime > 0.1`)
			if text := testbrowser.Evaluate[string](p.Browser, "errors.textContent"); isExpected {
				require.Empty(t, text, selected.name)
			} else {
				require.Contains(t, text, "403", selected.name)
			}
		}
	}
	requirePlayback(record.PlaybackPath, false)
	requirePlayback(preview.Path, true)
	for _, isAvailable := range []bool{true, false} {
		boundary := time.Now().Add(time.Second)
		period := api.Period{Until: boundary}
		if isAvailable {
			period = api.Period{From: boundary}
		}
		_, err = e.store.SetPeriod(ctx, record.ID, period)
		require.NoError(t, err)
		time.Sleep(time.Until(boundary))
		requirePlayback(record.PlaybackPath, isAvailable)
	}
}
