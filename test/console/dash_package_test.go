package console_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func (f *fixture) testPackageWithoutHLS(t *testing.T) {
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), strings.Fields("-f lavfi -i sine=duration=1 -c:a libopus -dash_segment_type webm manifest.mpd")...)
	command.Dir = t.TempDir()
	require.NoError(t, command.Run())
	archive, err := client.OpenArchive(command.Dir)
	require.NoError(t, err)
	record, err := f.client.Upload(t.Context(), "webm-package", archive, archive.Size(), client.UploadOptions{})
	require.NoError(t, err)
	browser := f.chromium.OpenWindow(t)
	browser.Do(chromedp.Navigate(f.cluster.Gateways[0] + "/watch#" + record.PlaybackPath))
	browser.WaitUntil(`!!document.querySelector(".player-message")?.innerText`)
	require.Equal(t, "This video needs a DASH player.", testbrowser.Evaluate[string](browser, playerMessage))
}
