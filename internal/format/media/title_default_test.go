package media

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDisplacedDefaultOfASingleFile(t *testing.T) {
	video, audio, betterAudio := newVideoTrack(5), newAudioTrack(5), newAudioTrack(5)
	betterAudio.sampleBytes *= 2
	for expectedPart, source := range map[string][]byte{"main.mp4": buildMP4(audio), "": buildMP4(video, audio)} {
		asset, err := openBytes(buildArchive(map[string]string{"main.mp4": string(source), "new.mp4": string(buildMP4(video, betterAudio))}))
		require.NoError(t, err)
		part, _ := asset.FindDisplacedDefault(storeBytes(t, source).Manifest, "new.mp4")
		require.Equal(t, expectedPart, part)
	}
}
