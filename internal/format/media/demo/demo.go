// Package demo renders and encodes the demonstration clip without external programs.
package demo

import (
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	width, height = 640, 360
	frameRate     = 24
	gopFrames     = 4 * frameRate
	gopCount      = 6
)

// Generate returns the clip as a fragmented MP4 file.
func Generate() []byte {
	const timescale = 1000 * frameRate
	const frameDuration = timescale / frameRate
	file := mp4.BuildInitSegment(&track.Track{Kind: track.Video, Codec: "avc1", Config: buildDecoderConfig(), Width: width, Height: height, Timescale: timescale})
	picture := newCanvas()
	current, previous := new(frame), new(frame)
	for gopIndex := range gopCount {
		var samples []track.Sample
		var data []byte
		for frameNumber := range gopFrames {
			*previous = *current
			drawScene(picture, float64(gopIndex*gopFrames+frameNumber)/frameRate)
			picture.convertChanges(current)
			sample := encodeFrame(current, previous, gopIndex, frameNumber)
			samples = append(samples, track.Sample{Size: uint32(len(sample)), Duration: frameDuration, IsSync: frameNumber == 0})
			data = append(data, sample...)
		}
		file = append(mp4.AppendFragmentHeader(file, gopIndex+1, int64(gopIndex*gopFrames*frameDuration), samples), data...)
	}
	return file
}
