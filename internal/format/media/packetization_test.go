package media

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// listPictures returns access units with a keyframe every 2. Only the first has parameter sets, which needs a remux.
func listPictures(sps string) (pictures []string) {
	for index := range 12 {
		header := "\x00\x00\x00\x01\x09\xf0"
		if index == 0 {
			header += "\x00\x00\x01" + sps + "\x00\x00\x01\x68\x80"
		}
		pictures = append(pictures, fmt.Sprintf("%s\x00\x00\x01%s\x88picture %d", header, []string{"\x65", "\x41"}[index%2], index))
	}
	return pictures
}

const (
	shortSPS = "\x67\x64\x00\x1e\x80"
	// interlacedSPS describes 720x576 pixels of the shape 64:45, and frame_num of 4 bits.
	interlacedSPS = "\x67\x64\x00\x1e\xac\xe8\x0b\x42\x4d\xff\x80\x20\x00\x16\x88\x00\x00\x03\x00\x08\x00\x00\x03\x01\x90\xf8\xa1\x55"
	noTimestamp   = -1
)

// buildVideoPacket returns a PES packet in one transport packet, for the picture at frameIndex of 2 a second.
func buildVideoPacket(frameIndex int, payload string) []byte {
	header := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0}
	if time := frameIndex * 45000; frameIndex != noTimestamp {
		header = append(header[:7], 0x80, 5, 0x21, byte(time>>22), byte(time>>14)|1, byte(time>>7), byte(time<<1)|1)
	}
	fieldBytes := 183 - len(header) - len(payload)
	return slices.Concat([]byte{0x47, 0x40, 33, 0x30, byte(fieldBytes)}, make([]byte, fieldBytes), header, []byte(payload))
}

func buildVideoStream(buildPackets func(frameIndex int) []byte) []byte {
	stream := buildTransportStream(0x1b, 0, 0)
	for frameIndex := range 12 {
		stream = append(stream, buildPackets(frameIndex)...)
	}
	return stream
}

func TestRemuxIsIndependentOfPacketization(t *testing.T) {
	pictures := listPictures(shortSPS)
	expected := storeBytes(t, buildVideoStream(func(i int) []byte { return buildVideoPacket(i, pictures[i]) }))
	for name, buildPackets := range map[string]func(int) []byte{
		"continued": func(i int) []byte {
			return append(buildVideoPacket(i, pictures[i][:14]), buildVideoPacket(noTimestamp, pictures[i][14:])...)
		},
		"grouped": func(i int) []byte {
			if i%3 > 0 {
				return nil
			}
			return buildVideoPacket(i, strings.Join(pictures[i:i+3], ""))
		},
		"unaligned": func(i int) []byte {
			all := strings.Join(pictures[:i+1], "")
			start := max(len(all)-len(pictures[i])-3, 0)
			if i < len(pictures)-1 {
				all = all[:len(all)-3]
			}
			return buildVideoPacket(i, all[start:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := buildVideoStream(buildPackets)
			stored := storeBytes(t, source)
			stored.requireSource(t, source)
			require.Equal(t, expected.objects[:len(expected.objects)-1], stored.objects[:len(stored.objects)-1])
		})
	}
}

func TestFieldsOfOnePESPacketShareASample(t *testing.T) {
	const fieldHeader = "\x88\x86"
	pictures := listPictures(interlacedSPS)
	stored := storeBytes(t, buildVideoStream(func(i int) []byte {
		return buildVideoPacket(i, strings.Replace(pictures[i], "\x88pic", fieldHeader, 1)+"\x00\x00\x01\x41"+fieldHeader+"second")
	}))
	require.Equal(t, 2000, stored.Renditions[0].FrameRateMilli)
}

func TestFramesWithUnknownTimesAreRefused(t *testing.T) {
	_, err := openBytes(append(buildTransportStream(0x1b, 0, 0), buildVideoPacket(0, strings.Join(listPictures(shortSPS)[:2], ""))...))
	require.ErrorContains(t, err, "frames without a timestamp")
	source := slices.Concat(buildStreamWithLateAudio()[:2*188], buildVideoPacket(0, strings.Join(listPictures(shortSPS)[:2], "")))
	_, err = openBytes(source)
	require.ErrorContains(t, err, "frames without a timestamp")
}

func TestRemuxKeepsAspectRatio(t *testing.T) {
	stored := storeBytes(t, buildVideoStream(func(i int) []byte { return buildVideoPacket(i, listPictures(interlacedSPS)[i]) }))
	require.Contains(t, string(stored.getResource(t, "0/init.mp4")), string(mp4.BuildBox("pasp", mp4.EncodeWords(64, 45))))
}

func TestAudioOfALaterProgramMapIsServed(t *testing.T) {
	film := buildStreamWithLateAudio()
	programMap := film[188+5:][:26]
	copy(programMap[22:], mp4.EncodeWords(track.ComputeCRC(programMap[:22], ^uint32(0), 0x04c11db7)))
	source := append(buildTransportStream(0x1b, 0, 8), film...)
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Len(t, stored.Renditions, 2)
	require.Equal(t, stored.listEndMillis(0)[3], slices.Max(stored.listEndMillis(1)))
}

// buildReorderedPacket is buildVideoPacket with a presentation time one frame after the decode time.
func buildReorderedPacket(frameIndex int, payload string) []byte {
	packet := buildVideoPacket(frameIndex+1, string(buildVideoPacket(frameIndex, "")[183:])+payload)
	copy(packet[188-len(payload)-12:], []byte{0xc0, 10})
	return packet
}

func TestLostPESHeaderIsNoReasonForRefusal(t *testing.T) {
	const frameCount, damagedIndex = 100, 50
	pictures, source := listPictures(shortSPS), buildTransportStream(0x1b, 0, 0)
	for index := range frameCount {
		picture := pictures[min(index, 2+index%2)]
		if index == damagedIndex {
			source = append(source, buildVideoPacket(noTimestamp, picture)...)
		} else {
			source = append(source, buildReorderedPacket(index, picture)...)
		}
	}
	stored := storeBytes(t, source)
	require.Contains(t, strings.Join(stored.Warnings, "\n"), "1 frames without a timestamp")
	samples := stored.demuxRendition(t, 0).Samples
	require.Len(t, samples, frameCount)
	require.Equal(t, samples[0].CompositionOffset, samples[damagedIndex].CompositionOffset)
}

func TestSeveralFramesInEachPESPacketNeedARemux(t *testing.T) {
	const fieldHeader = "\x88\x86"
	frames := listPictures(shortSPS)
	stored := storeBytes(t, buildVideoStream(func(i int) []byte { return buildVideoPacket(i, frames[0]+frames[1]) }))
	require.Equal(t, manifest.FormatMP4, stored.Format)
	require.Len(t, stored.demuxRendition(t, 0).Samples, 24)

	fields := strings.Replace(listPictures(interlacedSPS)[0], "\x88pic", fieldHeader, 1) + "\x00\x00\x01\x41" + fieldHeader + "second"
	require.Equal(t, manifest.FormatMPEGTS, storeBytes(t, buildVideoStream(func(i int) []byte { return buildVideoPacket(i, fields) })).Format)
}

func TestCleanRandomAccessPictureMayRestartTheOrder(t *testing.T) {
	// Without an SPS, slice_pic_order_cnt_lsb has 4 bits.
	buildCRA := func(orderBits byte) []byte { return []byte{21 << 1, 1, 0xb0 | orderBits} }
	buildRASL := func(orderBits byte) []byte { return []byte{8 << 1, 1, 0xe1 | orderBits<<1} }
	var counter track.OrderCounter
	var orders []int64
	for _, orderBits := range []byte{2, 6, 4, 8, 8} {
		keyframeOrder, _ := counter.ReadOrder(track.HEVC, nil, buildCRA(orderBits))
		leadingOrder, _ := counter.ReadOrder(track.HEVC, nil, buildRASL(orderBits-1))
		orders = append(orders, leadingOrder, keyframeOrder)
	}
	require.IsIncreasing(t, orders)
}
