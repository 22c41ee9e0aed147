package player

import "testing"

// The edit list of the audio trims 1 s, and its last segment lasts 0.7 s.
func TestDASHPackageTrimmedByEditListsPlaysToItsEnd(t *testing.T) {
	directory := t.TempDir()
	runFFmpeg(t, directory, "-f lavfi -i testsrc2=size=160x90:duration=13 -f lavfi -i sine=duration=13:sample_rate=48000 "+h264+"-g 50 -c:a aac", "source.mp4")
	runFFmpeg(t, directory, "-ss 3.3 -i source.mp4 -c copy", "cut.mp4")
	runFixtures(t, []fixture{
		{name: "trimmed", entry: "a.mpd", commands: []string{"-i " + directory + "/cut.mp4 -c copy a.mpd"}},
		{name: "trimmed-ranges", entry: "a.mpd", commands: []string{"-i " + directory + "/cut.mp4 -c copy -single_file 1 a.mpd"}},
	}, func(t *testing.T, e *environment, f *fixture, path string) {
		// e.upload would read the MPD with ffmpeg 5.1, which never finishes that of trimmed-ranges.
		video, p := &uploadedVideo{Video: e.uploadPath(t, f, path), hasPicture: true, hasSound: true}, e.openPage(t)
		video.DurationSeconds = 9.7
		p.load(hlsJS, e.cluster.Gateways[0]+video.PlaybackPath, 0)
		p.waitUntil(`video.played.length`)
		p.run(`video.playbackRate = 8`)
		p.waitForEnd(video)
	})
}
