package media

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

func TestTransportStreamMayBeginAndEndWithinAPacket(t *testing.T) {
	stream := buildTransportStream(0x1b, 0, 10)
	lastPacket := stream[len(stream)-188:]
	padded := slices.Concat(lastPacket, stream, lastPacket)
	for stride, whole := range map[int][]byte{188: padded, 192: addArrivalTimes(padded)} {
		for cutBytes := stride - 187; cutBytes < 188; cutBytes++ {
			source := whole[cutBytes : len(whole)-cutBytes]
			stored := storeBytes(t, source)
			stored.requireSource(t, source)
			require.Equal(t, []uint32{4000, 8000, 10000}, stored.listEndMillis(0))
			require.Equal(t, stream[18*188:], stored.getResource(t, "0/2.ts")[2*188:], "stride %d, %d bytes cut", stride, cutBytes)
			require.Len(t, stored.Warnings, 1)
			require.Contains(t, stored.Warnings[0], "ends within a packet")
		}
	}
}

func TestM2TSPacketsAreStoredOnce(t *testing.T) {
	var stream []byte
	for packet := range slices.Chunk(buildTransportStream(0x1b, 0, 20), 188) {
		stream = append(stream, packet...)
		for i := 0; i < 1008 && packet[2] == 33; i++ {
			stream = append(stream, 0x47, 0, 33, 0x10|(packet[3]+1+byte(i))&15)
			stream = append(stream, generateBytes(184 + i%256)[:184]...)
		}
	}
	source := addArrivalTimes(stream)
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Empty(t, stored.Warnings)
	require.Equal(t, stream[2*188:], slices.Concat(stored.objects[:stored.SegmentCount()]...))
	require.Less(t, len(slices.Concat(stored.objects...)), len(source)*102/100)
}

func TestTimestampJumpsAreRemoved(t *testing.T) {
	const second = 90000
	continuous := storeBytes(t, buildTransportStream(0x1b, 1<<33-9*second, 16))
	for _, startTime := range []int64{1<<33 - 9*second, 5000 * second} {
		source := slices.Concat(buildTransportStream(0x1b, 1<<33-9*second, 8), buildTransportStream(0x1b, startTime, 8)[2*188:])
		stored := storeBytes(t, source)
		stored.requireSource(t, source)
		require.Equal(t, continuous.objects, stored.objects[:stored.SegmentCount()])
		require.Contains(t, stored.Warnings[0], "the timestamps jump, first at offset 3384")
	}
}

func TestCodecChangeIsRefused(t *testing.T) {
	changed := buildTransportStream(0x24, 0, 3)
	binary.BigEndian.PutUint32(changed[188+22:], 0x3f71ecba) // the PMT's checksum
	source := slices.Concat(buildTransportStream(0x1b, 0, 3), changed)
	_, err := openBytes(source)
	require.ErrorIs(t, err, ErrUnsupported)
	require.ErrorContains(t, err, "changes its PID or codec at offset 1692")
}

func TestProgramsThatWereNotRecordedAreIgnored(t *testing.T) {
	source := buildTransportStream(0x1b, 0, 3)
	source[7] += 4
	copy(source[17:], []byte{0, 2, 0xe0, 40})
	require.EqualValues(t, 13, storeBytes(t, source).getResource(t, "0/0.ts")[7], "the served PAT has one program")
	secondMap := bytes.Clone(source[188:][:188])
	secondMap[2] = 40
	_, err := openBytes(slices.Concat(source, secondMap))
	require.ErrorContains(t, err, "has 2 programs")
}

func TestRecoveryPointMayFollowOtherMessages(t *testing.T) {
	const idrSlice, recoveryPointAndSlice = "\x65\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff", "\x06\x01\x02\x10\x10\x06\x01\xc4\x80\x00\x00\x01\x41"
	source := bytes.ReplaceAll(buildTransportStream(0x1b, 0, 10), []byte(idrSlice), []byte(recoveryPointAndSlice))
	stored := storeBytes(t, source)
	require.Equal(t, []uint32{4000, 8000, 10000}, stored.listEndMillis(0))
	require.True(t, stored.HasDependentSegments)
}

func TestMovieStartsAtItsFirstKeyframe(t *testing.T) {
	source := patchBox(buildMP4(newVideoTrack(10), newAudioTrack(10)), "stss", 2, 51)
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, []string{`the 2.0 s before the first keyframe of video track 1 ("avc1") are stored but not served`}, stored.Warnings)
	for rendition := range 2 {
		require.Equal(t, []uint32{4000, 8000}, stored.listEndMillis(rendition))
	}
}

func TestOnlyAStillImageMayBeMissingFromPlayback(t *testing.T) {
	picture := testTrack{kind: track.Video, entryType: "mp4v", sampleCount: 1, sampleBytes: 100, sampleMillis: 40, perChunk: 1}
	source := buildMP4(picture, newAudioTrack(1))
	require.True(t, storeBytes(t, source).Renditions[0].IsAudioOnly)
	fragment := mp4.AppendFragmentHeader(nil, 1, 40, []track.Sample{{Duration: 40}})
	picture.sampleCount++
	for _, refused := range [][]byte{buildMP4(picture, newAudioTrack(1)), slices.Concat(source, fragment)} {
		_, err := openBytes(refused)
		require.ErrorContains(t, err, `("mp4v") cannot be served`)
	}
}

// buildRecording interleaves 6 s of video with 3 AAC frames in each PES packet. The audio starts at time 0, and the video at videoStartTime.
func buildRecording(videoStartTime int64, audioPacketCount int) []byte {
	const packetTicks, pictureTicks = 3 * 1920, 45000
	recording, pictures := buildStreamWithLateAudio()[:2*188], buildTransportStream(0x1b, videoStartTime, 6)[2*188:]
	frame := append([]byte{0xff, 0xf1, 0x4c, 0x80, 20 >> 3, 20&7<<5 | 31, 0xfc}, "audio content"...)
	for index := range audioPacketCount {
		time := index * packetTicks
		if time%pictureTicks < packetTicks && len(pictures) > 0 {
			recording, pictures = append(recording, pictures[:188]...), pictures[188:]
		}
		packet := buildVideoPacket(0, string(bytes.Repeat(frame, 3)))
		packet[2] = 34
		copy(packet[188-3*len(frame)-4:], []byte{byte(time >> 22), byte(time>>14) | 1, byte(time >> 7), byte(time<<1) | 1})
		recording = append(recording, packet...)
	}
	return recording
}

func TestConcatenationKeepsAudioThatOutlastsTheVideo(t *testing.T) {
	for _, audioPacketCount := range []int{98, 108, 140} { // 6.3 s, 6.9 s and 9 s
		for _, videoStartTime := range []int64{0, 45000} {
			first := buildStreamWithParameterSetsOnce(buildRecording(0, audioPacketCount)) // It needs a remux.
			source := slices.Concat(first, buildRecording(videoStartTime, 102))
			stored := storeBytes(t, source)
			stored.requireSource(t, source)
			frameCount := 0
			for _, sample := range stored.demuxRendition(t, 1).Samples {
				if sample.Size == uint32(len("audio content")) { // The others are silence.
					frameCount++
				}
			}
			require.Equal(t, 3*(audioPacketCount+102), frameCount, "audioPacketCount %d, videoStartTime %d", audioPacketCount, videoStartTime)
		}
	}
}

func TestConcatenationPausesBeforeTheFirstPicture(t *testing.T) {
	const pictureCount, pictureTicks = 12, 45000
	first := buildStreamWithParameterSetsOnce(buildRecording(0, 94)) // It needs a remux.
	samples := storeBytes(t, slices.Concat(first, buildRecording(pictureTicks, 102))).demuxRendition(t, 0).Samples
	require.Greater(t, samples[pictureCount-1].Duration, uint32(pictureTicks))
	require.EqualValues(t, pictureTicks, samples[pictureCount].Duration)
}

func TestLongDecodeLeadBesideAudioNeedsARemux(t *testing.T) {
	for delayFrameCount, expectedRenditionCount := range map[int]int{1: 1, 2: 2} {
		source, frameIndex := buildRecording(0, 94), 0
		for packet := range slices.Chunk(source, 188) {
			if packet[2] == 33 {
				picture := listPictures(shortSPS)[0]
				copy(packet, buildReorderedPacket(frameIndex+delayFrameCount-1, picture))
				copy(packet[183-len(picture):], buildVideoPacket(frameIndex, "")[183:]) // DTS
				frameIndex++
			}
		}
		require.Len(t, storeBytes(t, source).Renditions, expectedRenditionCount, "delayFrameCount %d", delayFrameCount)
	}
}

func TestConcatenationPausesBeforeTheFirstPictureIfItsAudioIsDistant(t *testing.T) {
	const pictureCount, pictureTicks, firstAudioOffset = 12, 45000, 3 * 188
	nullPacket := append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...)
	for name, second := range map[string][]byte{
		"5 MiB": slices.Insert(buildRecording(pictureTicks, 102), firstAudioOffset, bytes.Repeat(nullPacket, 5<<20/188)...),
		"4.2 s": buildRecording(378000, 160),
	} {
		first := buildStreamWithParameterSetsOnce(buildRecording(0, 94)) // It needs a remux.
		samples := storeBytes(t, slices.Concat(first, second)).demuxRendition(t, 0).Samples
		assert.Greater(t, samples[pictureCount-1].Duration, uint32(pictureTicks), name)
		assert.EqualValues(t, pictureTicks, samples[pictureCount].Duration, name)
	}
}

func TestConcatenationPausesBeforeAPictureWithoutAJump(t *testing.T) {
	const pictureCount, pictureTicks = 12, 45000
	first := buildStreamWithParameterSetsOnce(buildRecording(0, 94)) // It needs a remux.
	samples := storeBytes(t, slices.Concat(first, buildRecording(10*pictureTicks, 172))).demuxRendition(t, 0).Samples
	require.Greater(t, samples[pictureCount-1].Duration, uint32(pictureTicks))
	require.EqualValues(t, pictureTicks, samples[pictureCount].Duration)
}

func TestLostPacketsGetAWarning(t *testing.T) {
	const offset = 7 * 188
	stream := buildTransportStream(0x1b, 0, 10)
	corrupt, declaredGap := bytes.Clone(stream), buildVideoPacket(6, listPictures(shortSPS)[0])
	corrupt[offset+1] |= 0x80 // transport_error_indicator
	declaredGap[5] = 0x80     // discontinuity_indicator
	for name, test := range map[string]struct {
		source  []byte
		hasLoss bool
	}{
		"lost":      {slices.Concat(stream[:offset], stream[offset+188:]), true},
		"remuxed":   {buildStreamWithParameterSetsOnce(slices.Concat(stream[:offset], stream[offset+188:])), true},
		"corrupt":   {corrupt, true},
		"intact":    {stream, false},
		"duplicate": {slices.Concat(stream[:offset], stream[offset-188:]), false},
		"declared":  {slices.Concat(stream[:offset], declaredGap, stream[offset+2*188:]), false},
		"segments":  {slices.Concat(stream, buildTransportStream(0x1b, 900000, 10)), false},
	} {
		warnings := strings.Join(storeBytes(t, test.source).Warnings, "\n")
		assert.Equal(t, test.hasLoss, strings.Contains(warnings, "packets are missing"), "%s: %s", name, warnings)
	}
}

func TestConcatenationWithAPictureGapNeedsARemux(t *testing.T) {
	for gapTicks, expectedRenditionCount := range map[int64]int{0: 1, 45000: 2} {
		source := slices.Concat(buildRecording(0, 94), buildRecording(gapTicks, 102))
		require.Len(t, storeBytes(t, source).Renditions, expectedRenditionCount, "gapTicks %d", gapTicks)
	}
}
