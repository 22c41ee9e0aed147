package media

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// The builders write valid containers around random payloads, so these tests need no encoder.

var (
	avcConfig = []byte{1, 100, 0, 30, 0xff, 0xe0, 0}
	aacConfig = []byte{0x11, 0x90}
)

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

// testTrack has samples of equal size and duration.
type testTrack struct {
	kind                                                  track.Kind
	entryType                                             string
	sampleCount, sampleBytes, sampleMillis, gop, perChunk int
	extraEntry, editList                                  []byte
}

func newVideoTrack(seconds int) testTrack {
	return testTrack{kind: track.Video, entryType: "avc1", sampleCount: 25 * seconds, sampleBytes: 40, sampleMillis: 40, gop: 50, perChunk: 5}
}

func newAudioTrack(seconds int) testTrack {
	return testTrack{kind: track.Audio, entryType: "mp4a", sampleCount: 50 * seconds, sampleBytes: 10, sampleMillis: 20, gop: 1, perChunk: 10}
}

// buildMovieBox returns a moov box, and the size of the interleaved chunks that start at dataOffset.
func buildMovieBox(dataOffset int64, tracks ...testTrack) (moov []byte, dataBytes int64) {
	words, box := mp4.EncodeWords, mp4.BuildBox
	chunkOffsets := make([][]byte, len(tracks))
	for chunk, isDone := 0, false; !isDone; chunk++ {
		isDone = true
		for i, t := range tracks {
			if count := min(t.perChunk, t.sampleCount-chunk*t.perChunk); count > 0 {
				chunkOffsets[i] = binary.BigEndian.AppendUint64(chunkOffsets[i], uint64(dataOffset+dataBytes))
				dataBytes, isDone = dataBytes+int64(count*t.sampleBytes), false
			}
		}
	}
	children := box("mvhd", words(0, 0, 0, 1000, 0))
	for i, t := range tracks {
		handler, entry := "vide", box(t.entryType, make([]byte, 24), words(320<<16|240), make([]byte, 50), box("avcC", avcConfig))
		if t.kind == track.Audio {
			handler, entry = "soun", box(t.entryType, words(0, 1, 0, 0, 2<<16|16, 0, 48000<<16), box("esds", track.BuildESDS(track.ObjectTypeAAC, aacConfig)))
		}
		table := slices.Concat(box("stsd", words(0, 1), entry, t.extraEntry), box("stts", words(0, 1, uint32(t.sampleCount), uint32(t.sampleMillis))),
			box("stsz", words(0, uint32(t.sampleBytes), uint32(t.sampleCount))), box("stsc", words(0, 1, 1, uint32(t.perChunk), 1)),
			box("co64", words(0, uint32(len(chunkOffsets[i])/8)), chunkOffsets[i]))
		if t.gop > 1 {
			var numbers []uint32
			for index := 0; index < t.sampleCount; index += t.gop {
				numbers = append(numbers, uint32(index+1))
			}
			table = append(table, box("stss", words(0, uint32(len(numbers))), words(numbers...))...)
		}
		var edits []byte
		if t.editList != nil {
			edits = box("edts", box("elst", words(0, uint32(len(t.editList)/12)), t.editList))
		}
		children = append(children, box("trak", edits, box("tkhd", words(3, 0, 0, uint32(i+1)), make([]byte, 68)),
			box("mdia", box("mdhd", words(0, 0, 0, 1000, 0, 0)), box("hdlr", words(0, 0), []byte(handler)), box("minf", box("stbl", table))))...)
	}
	return box("moov", children), dataBytes
}

// buildMP4Header returns everything before the sample data: ftyp, moov and the header of an mdat box.
func buildMP4Header(tracks ...testTrack) (header []byte, dataBytes int64) {
	for range 2 { // The first pass finds the header's size.
		var moov []byte
		moov, dataBytes = buildMovieBox(int64(len(header)), tracks...)
		header = binary.BigEndian.AppendUint64(slices.Concat(mp4.BuildBox("ftyp", []byte("isom")), moov, []byte("\x00\x00\x00\x01mdat")), uint64(16+dataBytes))
	}
	return header, dataBytes
}

func buildMP4(tracks ...testTrack) []byte {
	header, dataBytes := buildMP4Header(tracks...)
	data := generateBytes(int(dataBytes))
	for i := range data {
		data[i] |= 0x84 // No byte is the header of a non-IDR slice.
	}
	return append(header, data...)
}

func buildFragmentedMP4(fragmentCount int) []byte {
	file := mp4.BuildInitSegment(&track.Track{Kind: track.Audio, Codec: "mp4a", Config: track.BuildESDS(track.ObjectTypeAAC, aacConfig), Timescale: 10})
	for i := range fragmentCount {
		file = mp4.AppendFragmentHeader(file, i+1, int64(i*30), []track.Sample{{Size: 7, Duration: 10}, {Size: 9, Duration: 20, CompositionOffset: 1}})
		file = append(file, generateBytes(16)...)
	}
	return file
}

func buildElement(id string, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return slices.Concat([]byte(id), mp4.EncodeWords(1<<28|uint32(len(payload))), payload)
}

// buildMatroska returns a file with one 48 kHz audio track in a cluster of unknown size.
func buildMatroska(codecID string, blocks ...[]byte) []byte {
	entry := buildElement("\xae", buildElement("\xd7", []byte{1}), buildElement("\x83", []byte{2}), buildElement("\x86", []byte(codecID)),
		buildElement("\x63\xa2", aacConfig), buildElement("\xe1", buildElement("\xb5", mp4.EncodeWords(0x473b8000))))
	cluster := []byte("\x1f\x43\xb6\x75\xff")
	for _, block := range blocks {
		cluster = append(cluster, buildElement("\xa3", block)...)
	}
	return slices.Concat(buildElement("\x1a\x45\xdf\xa3"), buildElement("\x18\x53\x80\x67", buildElement("\x16\x54\xae\x6b", entry), cluster))
}

// buildLacedMatroska has frames of 300, 2 and 5 bytes (Xiph), 3, 1 and 4 (EBML), 2 and 2 (fixed), and 6.
func buildLacedMatroska() []byte {
	return buildMatroska("A_AAC",
		append([]byte{0x81, 0, 0, 0x82, 2, 255, 45, 2}, generateBytes(307)...),
		append([]byte{0x81, 0, 64, 0x86, 2, 0x83, 0x80 | (63 - 2)}, generateBytes(8)...),
		append([]byte{0x81, 0, 128, 0x84, 1}, generateBytes(4)...),
		append([]byte{0x81, 0, 171, 0x80}, generateBytes(6)...))
}

// buildTransportStream returns one packet for each video frame, at 2 frames and 1 keyframe a second.
func buildTransportStream(streamType byte, startTime int64, seconds int) []byte {
	buildPacket := func(pid byte, payload ...byte) []byte {
		return slices.Concat([]byte{0x47, 0x40, pid, 0x10}, payload, bytes.Repeat([]byte{0xff}, 184-len(payload)))
	}
	file := slices.Concat(buildPacket(0, 0, 0, 0xb0, 13, 0, 1, 0xc1, 0, 0, 0, 1, 0xe0, 32),
		buildPacket(32, 0, 2, 0xb0, 18, 0, 1, 0xc1, 0, 0, 0xe0, 33, 0xf0, 0, streamType, 0xe0, 33, 0xf0, 0))
	for frame := range 2 * seconds {
		time := startTime + int64(frame)*45000
		payload := []byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21 | byte(time>>29)&14, byte(time >> 22), byte(time>>14) | 1, byte(time >> 7), byte(time<<1) | 1}
		if frame%2 == 0 {
			payload = append(payload, 0, 0, 1, 0x67, 100, 0, 30, 0x80, 0, 0, 1, 0x68, 0x80, 0, 0, 1, 0x65)
		} else {
			payload = append(payload, 0, 0, 1, 0x41)
		}
		packet := buildPacket(33, payload...)
		packet[3] |= byte(frame & 15) // continuity counter
		file = append(file, packet...)
	}
	return file
}

// addArrivalTimes converts to M2TS. Each arrival time starts with the sync byte.
func addArrivalTimes(stream []byte) (file []byte) {
	for packet := range slices.Chunk(stream, 188) {
		file = append(binary.BigEndian.AppendUint32(file, 0x47000000+uint32(len(file))*7), packet...)
	}
	return file
}

// buildUnfinishedMatroska has a Segment of unknown size with blockCount blocks of 11 bytes.
func buildUnfinishedMatroska(blockCount int) []byte {
	file := buildMatroska("A_AAC", slices.Repeat([][]byte{{0x81, 0, 0, 0x80, 1, 2}}, blockCount)...)
	copy(file[bytes.Index(file, []byte("\x18\x53\x80\x67"))+4:], "\x1f\xff\xff\xff")
	return file
}

func listPackageFiles() map[string]string {
	return map[string]string{
		"film/master.m3u8": "#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,URI=\"../text.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS=\"avc1\"\nlow.m3u8\n" +
			"#EXT-X-STREAM-INF:BANDWIDTH=2,CODECS=\"avc1\"\nhigh.m3u8\n#EXT-X-I-FRAME-STREAM-INF:URI=\"frames.m3u8\"\n",
		"film/low.m3u8":    "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXTINF:2.5,\n1.ts\n#EXT-X-ENDLIST\n",
		"film/high.m3u8":   "#EXTM3U\n#EXT-X-MAP:URI=\"all.mp4\",BYTERANGE=\"10@0\"\n#EXTINF:4,\n#EXT-X-BYTERANGE:50@20\nall.mp4\n#EXTINF:2.5,\n#EXT-X-BYTERANGE:30\nall.mp4\n#EXT-X-ENDLIST\n",
		"film/frames.m3u8": "#EXTM3U\n#EXT-X-I-FRAMES-ONLY\n#EXTINF:4,\n#EXT-X-BYTERANGE:5@22\nall.mp4\n#EXT-X-ENDLIST\n",
		"text.m3u8":        "#EXTM3U\n#EXTINF:6.5,\na%20b.vtt\n#EXT-X-ENDLIST\n",
		"film/0.ts":        string(generateBytes(70)), "film/1.ts": string(generateBytes(71)), "film/all.mp4": string(generateBytes(110)),
		"a b.vtt": "WEBVTT\n", "empty": "",
	}
}

func buildArchive(files map[string]string) []byte {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		_ = writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(files[name]))})
		_, _ = writer.Write([]byte(files[name]))
	}
	_ = writer.Close()
	return archive.Bytes()
}

// buildStreamWithParameterSetsOnce turns each later SPS of stream into filler data.
func buildStreamWithParameterSetsOnce(stream []byte) []byte {
	const header = "\x00\x00\x01\x67"
	first, rest, _ := bytes.Cut(stream, []byte(header))
	return slices.Concat(first, []byte(header), bytes.ReplaceAll(rest, []byte(header), []byte("\x00\x00\x01\x0c")))
}

// buildStreamWithLateAudio has 6 s of video, and two AAC frames of 78 bytes at 3 s.
func buildStreamWithLateAudio() []byte {
	stream := buildTransportStream(0x1b, 0, 6)
	stream[188+7] += 5
	copy(stream[188+22:], []byte{0x0f, 0xe0, 34, 0xf0, 0})
	audio := bytes.Clone(stream[8*188:][:188])
	audio[2] = 34
	copy(audio[18:], bytes.Repeat(append([]byte{0xff, 0xf1, 0x4c, 0x80, 85 >> 3, 85&7<<5 | 31, 0xfc}, generateBytes(78)...), 2))
	return slices.Insert(stream, 9*188, audio...)
}

// buildVideoMatroska has one keyframe and a track entry with children.
func buildVideoMatroska(frame string, children ...[]byte) []byte {
	entry := buildElement("\xae", buildElement("\xd7", []byte{1}), buildElement("\x83", []byte{1}), slices.Concat(children...))
	return slices.Concat(buildElement("\x1a\x45\xdf\xa3"), buildElement("\x16\x54\xae\x6b", entry), buildElement("\xa3", []byte{0x81, 0, 0, 0x80}, []byte(frame)))
}

func buildMatroskaWithStartCodes() []byte {
	return buildVideoMatroska("\x00\x00\x00\x01\x67\x42\x00\x1e\x80\x00\x00\x01\x68\x80\x00\x00\x00\x01\x65\x88", buildElement("\x86", []byte("V_MPEG4/ISO/AVC")))
}
