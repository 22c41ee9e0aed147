package player

import (
	"encoding/base64"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// recordScript records 7 s of a canvas and a tone with a keyframe every second, and returns the file in base64.
const recordScript = `async (mimeType) => {
	const canvas = Object.assign(document.createElement("canvas"), {width: 160, height: 90}), context = canvas.getContext("2d");
	const picture = new MediaStreamTrackGenerator({kind: "video"}), writer = picture.writable.getWriter();
	const timer = setInterval(() => {
		context.fillStyle = "hsl(" + performance.now() / 10 + " 80% 50%)", context.fillRect(0, 0, 160, 90);
		writer.write(new VideoFrame(canvas, {timestamp: 1000 * performance.now(), alpha: "discard"}));
	}, 40);
	const audio = new AudioContext(), oscillator = audio.createOscillator(), sound = audio.createMediaStreamDestination();
	oscillator.connect(sound), oscillator.start();
	const recorder = new MediaRecorder(new MediaStream([picture, ...sound.stream.getTracks()]), {mimeType, videoKeyFrameIntervalDuration: 1000}), chunks = [];
	recorder.ondataavailable = (event) => chunks.push(event.data);
	recorder.onstart = () => setTimeout(() => recorder.stop(), 7000);
	await new Promise((resolve) => (recorder.onstop = resolve, recorder.start(500)));
	clearInterval(timer), audio.close();
	return new Uint8Array(await new Blob(chunks).arrayBuffer()).toBase64();
}`

// Chromium writes H.264 with start codes to Matroska, and its parameter sets only into the frames.
func TestBrowserRecordingPlays(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, []fixture{{name: "recording.webm"}}, func(t *testing.T, e *environment, f *fixture, path string) {
		encoded := testbrowser.Evaluate[string](e.chromium.OpenWindow(t), fmt.Sprintf(`(%s)("video/webm;codecs=h264,opus")`, recordScript))
		recording, err := base64.StdEncoding.DecodeString(encoded)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, recording, 0o600))
		checkContinuousPlayback(t, e, f, path)
	})
}
