package player

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

func (e *environment) testTrackRoles(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.srt"), []byte(subtitleSRT), 0o600))
	for name, codec := range map[string]string{"forced.mp4": "mov_text", "forced.mkv": "srt"} {
		runFFmpeg(t, directory, "-i a.srt "+standard+"-metadata:s:s:0 language=eng -disposition:s:0 forced -c:s "+codec, name)
		record := e.uploadPath(t, &fixture{name: name}, filepath.Join(directory, name))
		multivariant, _ := e.fetchPath(t, record.PlaybackPath)
		require.Contains(t, multivariant, "FORCED=YES", name)
		mpd, _ := e.fetchPath(t, record.DASHPath)
		require.Contains(t, mpd, `value="forced-subtitle"`, name)
	}

	const mapped = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n\n00:08.000 --> 00:09.000\nlater\n\n00:02.000 --> 00:03.000\n" + subtitleText + "\n"
	_, err := e.store.UploadTrack(ctx, "forced.mkv", "a.vtt", strings.NewReader(mapped), int64(len(mapped)),
		client.TrackOptions{Attributes: client.TrackAttributes{Label: "Français & <b>", Language: "fr", Default: new(true)}})
	require.NoError(t, err)
	_, err = e.store.SetTrackAttributes(ctx, "forced.mkv", "main.mkv", client.TrackAttributes{Label: "Signs"}, client.Precondition{})
	require.ErrorContains(t, err, "expected one of audio:0")
	_, err = e.store.SetTrackAttributes(ctx, "forced.mkv", "main.mkv", client.TrackAttributes{}, client.Precondition{})
	require.True(t, client.HasStatus(err, http.StatusBadRequest), err)
	record, err := e.store.SetTrackAttributes(ctx, "forced.mkv", "main.mkv", client.TrackAttributes{Stream: "subtitles:0", Label: "Signs"}, client.Precondition{})
	require.NoError(t, err)
	list, err := e.store.ListTracks(ctx, "forced.mkv")
	require.NoError(t, err)
	require.Equal(t, []api.Rendition{
		{Type: "subtitles", Label: "Signs", Language: "en", Forced: true}, {Type: "subtitles", Label: "Français & <b>", Language: "fr", Default: true},
	}, list.Renditions[1:])

	p := e.openPage(t)
	p.load(hlsJS, e.cluster.Gateways[0]+record.PlaybackPath, 0)
	p.waitUntil(fmt.Sprintf(`[...video.textTracks].some(track => track.cues?.[0]?.text === %q && Math.abs(track.cues[0].startTime - 2) < 0.3)`, subtitleText))
	p.load(shaka, e.cluster.Gateways[0]+record.DASHPath, 0)
	p.waitUntil(`video.played.length`)
	require.Equal(t, []bool{true, false}, testbrowser.Evaluate[[]bool](p.Browser, `player.getTextTracks().map(track => track.forced)`))
}

func (e *environment) testLongGOP(t *testing.T) {
	f := &fixture{name: "long-gop", entry: "a.mpd", commands: []string{standard + "-g 100 " + packageDASH + "-single_file 1 a.mpd"}, warnings: []string{"misstates the segment times"}}
	record := e.uploadPath(t, f, f.create(t))
	require.InDelta(t, 10, record.DurationSeconds, 0.1)
	e.playInAllPlayers(t, e.describeVideo(record, record.PlaybackPath))

	// The template implies a fourth video segment, and the fifth audio segment has one frame.
	f.name, f.commands = "short-tail", []string{"-f lavfi -i testsrc=d=20:r=30:s=64x36 -f lavfi -i sine=d=20 " + h264 + "-g 250 -c:a aac in.mp4"}
	directory := f.create(t)
	runFFmpeg(t, directory, "-i in.mp4 -g 250 -f dash -use_timeline 0 a.mpd")
	require.NoError(t, os.Remove(filepath.Join(directory, "in.mp4")))
	record = e.uploadPath(t, f, directory)
	e.openPage(t).playWithSeeks(hlsJS, e.describeVideo(record, record.PlaybackPath))
}

func (e *environment) testOnDemandWebM(t *testing.T) {
	directory := t.TempDir()
	runFFmpeg(t, directory, picture+"-r 5 -t 10 -c:v libvpx-vp9 -deadline realtime -g 10 -keyint_min 10 -dash 1 v.webm")
	runFFmpeg(t, directory, "-f webm_dash_manifest -i v.webm -c copy -map 0 -f webm_dash_manifest -adaptation_sets id=0,streams=0 a.mpd")
	record := e.uploadPath(t, &fixture{name: "on-demand-webm", entry: "a.mpd", warnings: []string{"only DASH players"}}, directory)
	require.Equal(t, 5, record.SegmentCount)
	e.openPage(t).playWithSeeks(shaka, &uploadedVideo{Video: record, playlistURL: e.cluster.Gateways[0] + record.DASHPath, hasPicture: true})
}
