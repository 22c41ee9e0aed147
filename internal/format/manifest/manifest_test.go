package manifest

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func listExamples() []*Manifest {
	objects := []Object{{700, 1}, {5000, 1 << 63}, {3000, 3}, {90, 4}}
	return []*Manifest{
		{Format: FormatSynthetic, Objects: objects, Renditions: []Rendition{{PeakBitrate: 10000, AverageBitrate: 4395}}},
		{
			Format: FormatMP4, Objects: objects, HasDependentSegments: true, Windows: []Window{{3, 9000}}, Warnings: []string{"w"},
			Renditions: []Rendition{
				{Codecs: "avc1", Width: 640, Height: 360, FrameRateMilli: 24000, Init: Slice{0, 0, 400}, Segments: []Segment{{1, 0, 4000, 4000}, {2, 0, 3000, 6500}}},
				{IsAudioOnly: true, Codecs: "opus", Language: "en", Name: "A", ChannelCount: 2, Prefix: []byte{7}, Init: Slice{0, 400, 300}, Segments: []Segment{{1, 4000, 1000, 7000}}},
			},
		},
		{Format: FormatPackage, Objects: objects, Windows: []Window{{3, 10240}}, Package: &Package{
			Multivariant: "#EXTM3U\n", DurationMillis: 6000, SegmentCount: 2,
			Files: NewFileList(
				File{Path: "v/empty", Kind: KindOther},
				File{Path: "v/media.mp4", Kind: KindSegment, Rendition: 1, Parts: []FilePart{{Slice{1, 0, 5000}, 0, 4000}, {Slice{2, 0, 3000}, 4000, 2000}}},
			),
		}},
		{Format: FormatPackage, Objects: []Object{{4, xxh3.HashString("init")}, {50, 2}, {30, 3}}, Package: &Package{
			IsCompact: true, InlineObjects: map[int]*InlineObject{0: NewInlineObject([]byte("init"))}, DurationMillis: 6000, SegmentCount: 2,
			Files: NewFileList(File{Path: "a", Kind: KindSegment, Parts: []FilePart{{Slice{2, 5, 20}, 4000, 2000}, {Slice{1, 0, 50}, 0, 4000}}}),
		}},
		{Format: FormatMatroska, Objects: objects[:1], Renditions: []Rendition{
			{Segments: []Segment{{0, 0, 600, 4000}}}, {IsText: true, Roles: RoleForced | RoleEnhancedSpeech, Segments: []Segment{{0, 600, 100, 4000}}},
		}},
	}
}

func TestDecodeInvertsEncode(t *testing.T) {
	durations := []time.Duration{16 * time.Second, 7 * time.Second, 6 * time.Second, 6 * time.Second, 4 * time.Second}
	segmentCounts := []int{4, 2, 2, 2, 1}
	for i, expected := range listExamples() {
		actual, err := Decode(Encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, durations[i], actual.Duration())
		require.Equal(t, segmentCounts[i], actual.SegmentCount())
	}
}

// Stored manifests outlive the code, so the bytes of version 1 must not change.
func TestStoredFormatIsStable(t *testing.T) {
	require.Equal(t, "01010104f80a0100000000000000984300000000000000809f1f0300000000000000bb2d0400000000000000020461766331000000008005e802c0bb0100000000009003020100a01fa01f0100b817c413046f70757302656e0141010701000000020000009003ac020101a01fe807d8360103a846010177", hex.EncodeToString(Encode(listExamples()[1])))
	require.Equal(t, "01040004f80a0100000000000000984300000000000000809f1f0300000000000000bb2d040000000000000000010380500008234558544d33550af02e02020007762f656d70747903000002096d656469612e6d70340201020100882700a01f0200b817a01fd00f", hex.EncodeToString(Encode(listExamples()[2])))
	require.Equal(t, "03020001f80a0100000000000000020000000000000000000000000000010000d804a01f00000000020000000000000000000100d80464a01f0000008201", hex.EncodeToString(Encode(listExamples()[4])))
	compact, _ := hex.DecodeString("02040003085343438f7523d2b75c020000000000000027030000000000000000000028b52ffd000001010000f02e020100016102000204c03e0505d00f01bf3e0000a01f010004696e6974")
	decoded, err := Decode(compact)
	require.NoError(t, err)
	require.Equal(t, listExamples()[3], decoded)
}

func TestSyntheticManifestIsCompact(t *testing.T) {
	const segmentCount = 1800
	m := &Manifest{Objects: make([]Object, segmentCount), Renditions: []Rendition{{}}}
	for i := range m.Objects {
		m.Objects[i] = Object{Size: 8192, Checksum: ^uint64(i)}
	}
	require.Less(t, len(Encode(m)), 10*segmentCount)
	require.InDelta(t, 16*segmentCount, m.EstimateMemory(), 500)
}

func TestDecodeRefusesDamage(t *testing.T) {
	for _, m := range listExamples() {
		encoded := Encode(m)
		for length := range encoded {
			_, err := Decode(encoded[:length])
			require.Error(t, err, "prefix of %d bytes", length)
		}
		_, err := Decode(append(encoded, 0))
		require.ErrorContains(t, err, "trailing")
	}
	_, err := Decode([]byte{4})
	require.ErrorContains(t, err, "format version 4, expected 1 to 3")
	m := listExamples()[1]
	m.Renditions[1].Segments[0].Length++
	_, err = Decode(Encode(m))
	require.ErrorContains(t, err, "slice length is 1001, expected at most 1000")
}

func FuzzDecode(f *testing.F) {
	for _, m := range listExamples() {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := Decode(encoded)
		if err != nil {
			return
		}
		again, err := Decode(Encode(m))
		require.NoError(t, err)
		require.Equal(t, m, again)
		require.GreaterOrEqual(t, m.Duration(), time.Duration(0))
	})
}
