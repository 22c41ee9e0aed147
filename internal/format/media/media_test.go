package media

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/matroska"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// storedVideo is the result of an upload, after a round trip through the manifest codec.
type storedVideo struct {
	*manifest.Manifest
	objects   [][]byte
	readCount int
}

func openBytes(source []byte) (*Asset, error) {
	return Open(bytes.NewReader(source), int64(len(source)))
}

func storeAsset(t testing.TB, asset *Asset) *storedVideo {
	t.Helper()
	stored := &storedVideo{}
	require.NoError(t, asset.CompleteTemplate())
	m, err := asset.Emit(t.Context(), func(object []byte) error {
		require.NotEmpty(t, object)
		stored.objects = append(stored.objects, bytes.Clone(object))
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, manifest.Validate(manifest.Encode(m)))
	stored.Manifest, err = manifest.Decode(manifest.Encode(m))
	require.NoError(t, err)
	return stored
}

func storeBytes(t testing.TB, source []byte) *storedVideo {
	t.Helper()
	asset, err := openBytes(source)
	require.NoError(t, err)
	return storeAsset(t, asset)
}

func (s *storedVideo) openSource() io.ReadSeeker {
	return NewSourceReader(s.Manifest, CacheObjects(s.Objects, func(index int, evicted []byte) ([]byte, error) {
		s.readCount++
		clear(evicted) // The reader must not use it again.
		return bytes.Clone(s.objects[index]), nil
	}))
}

func (s *storedVideo) getResource(t testing.TB, path string) []byte {
	t.Helper()
	resource, found := hls.Resolve(s.Manifest, path)
	require.True(t, found, path)
	return s.readResource(resource)
}

func (s *storedVideo) readResource(resource hls.Resource) []byte {
	body := bytes.Clone(resource.Body)
	for _, slice := range resource.Slices {
		body = append(body, s.objects[slice.Object][slice.Offset:][:slice.Length]...)
	}
	return body
}

func (s *storedVideo) listEndMillis(rendition int) (ends []uint32) {
	for _, segment := range s.Renditions[rendition].Segments {
		ends = append(ends, segment.EndMillis)
	}
	return ends
}

func (s *storedVideo) requireSource(t testing.TB, expected []byte) {
	t.Helper()
	actual, err := io.ReadAll(s.openSource())
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the download differs from the source")
}

func listSmallSources() map[string][]byte {
	return map[string][]byte{
		"mp4": buildMP4(newAudioTrack(9), newVideoTrack(9)), "fragmented": buildFragmentedMP4(4), "matroska": buildLacedMatroska(),
		"m2ts": addArrivalTimes(buildTransportStream(0x1b, 0, 6))[:2600], "discontinuity": bytes.Repeat(buildTransportStream(0x1b, 0, 3), 2),
		"parameter sets once": buildStreamWithParameterSetsOnce(buildTransportStream(0x1b, 0, 6)), "start codes": buildMatroskaWithStartCodes(),
		"padded video": buildMP4(newVideoTrack(1), newAudioTrack(6)), "padded audio": buildMP4(newVideoTrack(6), newAudioTrack(1)), "late audio": buildStreamWithLateAudio(),
		"unfinished matroska": buildUnfinishedMatroska(3), "mpegts": buildTransportStream(0x1b, 0, 6), "package": buildArchive(listPackageFiles()),
	}
}

func TestSourceReaderReturnsEveryRange(t *testing.T) {
	sources := listSmallSources()
	sources["demo"] = GenerateDemo()
	sources["large residual"] = slices.Concat(sources["mp4"], mp4.BuildBox("free", generateBytes(3*recipeTargetBytes)), []byte("camera trailer"))
	for name, source := range sources {
		t.Run(name, func(t *testing.T) {
			asset, err := openBytes(source)
			require.NoError(t, err)
			stored := storeAsset(t, asset)
			require.Equal(t, stored, storeAsset(t, asset), "Emit is repeatable")
			stored.requireSource(t, source)
			reader, random := stored.openSource(), rand.New(rand.NewPCG(1, 2))
			for range 40 {
				offset := random.IntN(len(source))
				actual := make([]byte, random.IntN(min(len(source)-offset, 100_000)+1))
				_, err := reader.Seek(int64(offset), io.SeekStart)
				require.NoError(t, err)
				_, err = io.ReadFull(reader, actual)
				require.NoError(t, err)
				require.True(t, bytes.Equal(source[offset:][:len(actual)], actual), "%d bytes at offset %d", len(actual), offset)
			}
		})
	}
}

func TestSourceReaderReadsFewObjects(t *testing.T) {
	video, audio := newVideoTrack(200), newAudioTrack(200)
	video.sampleBytes = 2000
	for _, isInterleaved := range []bool{true, false} {
		readsPerObject := 1
		if !isInterleaved {
			video.perChunk, audio.perChunk, readsPerObject = video.sampleCount, audio.sampleCount, 2
		}
		source := buildMP4(video, audio)
		stored := storeBytes(t, source)
		require.Less(t, len(slices.Concat(stored.objects...)), len(source)*101/100, "samples are stored once")
		stored.requireSource(t, source)
		require.LessOrEqual(t, stored.readCount, readsPerObject*len(stored.objects)+4)

		stored.readCount = 0
		reader := stored.openSource()
		_, err := reader.Seek(-100, io.SeekEnd)
		require.NoError(t, err)
		_, err = reader.Read(make([]byte, 50))
		require.NoError(t, err)
		require.Equal(t, 2, stored.readCount, "a small range needs its recipe and one segment")
	}
}

func TestSegmentBoundaries(t *testing.T) {
	shortEnding := newVideoTrack(8)
	shortEnding.sampleCount += 5
	longGOP := newVideoTrack(30)
	longGOP.gop = 500
	for name, test := range map[string]struct {
		source   []byte
		expected [][]uint32
	}{
		"video is the first rendition":      {buildMP4(newAudioTrack(9), newVideoTrack(9)), [][]uint32{{4000, 8000, 9000}, {4000, 8000, 9000}}},
		"a short ending is merged":          {buildMP4(shortEnding), [][]uint32{{4000, 8200}}},
		"audio is cut after the video":      {buildMP4(newVideoTrack(6), newAudioTrack(9)), [][]uint32{{4000, 9000}, {4000, 7900, 9000}}},
		"audio ends early":                  {buildMP4(newVideoTrack(10), newAudioTrack(8)), [][]uint32{{4000, 8000, 10000}, {4000, 8000, 10000}}},
		"segments are at least a GOP":       {buildMP4(longGOP), [][]uint32{{20000, 30000}}},
		"fragments are cut anew":            {buildFragmentedMP4(3), [][]uint32{{4000, 9000}}},
		"a 33-bit timestamp wrap is no gap": {buildTransportStream(0x1b, 1<<33-5*90000, 10), [][]uint32{{4000, 8000, 10000}}},
	} {
		t.Run(name, func(t *testing.T) {
			stored := storeBytes(t, test.source)
			require.Len(t, stored.Renditions, len(test.expected))
			for rendition, expected := range test.expected {
				require.Equal(t, expected, stored.listEndMillis(rendition))
			}
		})
	}
}

func TestEditListsBecomeDecodeTimes(t *testing.T) {
	const emptyEdit, unitRate = 1<<32 - 1, 1 << 16
	video, audio := newVideoTrack(4), newAudioTrack(4)
	video.editList = mp4.EncodeWords(1000, 200, unitRate, 1000, 3000, unitRate)
	audio.editList = mp4.EncodeWords(700, emptyEdit, unitRate, 3980, 20, unitRate)
	stored := storeBytes(t, buildMP4(video, audio))
	require.Len(t, stored.Warnings, 1)
	require.Contains(t, stored.Warnings[0], "has 2 edits")
	for rendition, expected := range []int64{0, 200 + 700 - 20} {
		require.NotContains(t, string(stored.objects[0]), "elst")
		served := stored.demuxRendition(t, rendition)
		served.Samples = served.Samples[:slices.IndexFunc(served.Samples, func(sample track.Sample) bool { return int(sample.Size) >= audio.sampleBytes })]
		require.Equal(t, expected, served.StartTime+served.SumDurations(), "the time of the first sample after any silence")
	}
}

func TestLargeGOPIsCutBySize(t *testing.T) {
	video := newVideoTrack(4)
	video.sampleBytes, video.gop = 1<<20, 1000
	asset, err := Open(newPatternFile(video))
	require.NoError(t, err)
	require.Len(t, asset.objectSizes, 4)
	require.LessOrEqual(t, slices.Max(asset.objectSizes), uint32(track.MaxSegmentBytes))
	require.True(t, asset.template.HasDependentSegments)
	require.Contains(t, asset.Warnings[0], "do not start with a keyframe")
}

func TestTransportStreamSegmentsStartWithTables(t *testing.T) {
	source := buildTransportStream(0x1b, 0, 8)
	require.Equal(t, slices.Concat(source[:2*188], source[10*188:]), storeBytes(t, source).getResource(t, "0/1.ts"))
}

func TestMatroskaLacing(t *testing.T) {
	source := buildLacedMatroska()
	movie, err := matroska.Demux(track.NewReader(bytes.NewReader(source), int64(len(source))))
	require.NoError(t, err)
	var sizes []uint32
	for _, sample := range movie.Tracks[0].Samples {
		sizes = append(sizes, sample.Size)
		require.EqualValues(t, 1024, sample.Duration, "timestamps rounded to 1 ms are restored")
	}
	require.Equal(t, []uint32{300, 2, 5, 3, 1, 4, 2, 2, 6}, sizes)
}

func TestPackageServesEveryFileUnchanged(t *testing.T) {
	files := listPackageFiles()
	stored := storeBytes(t, buildArchive(files))
	for path, expected := range files {
		require.Equal(t, expected, string(stored.getResource(t, path)), path)
	}
	require.Equal(t, 6500*time.Millisecond, stored.Duration())
	require.Equal(t, 2, stored.SegmentCount())
	require.Equal(t, []string{`1 files, such as "empty", are stored but not reachable from the entry playlist "film/master.m3u8", so viewers can fetch them only if they are marked public`}, stored.Warnings)
	multivariant := string(hls.RenderMultivariant(stored.Manifest, "token/"))
	require.Contains(t, multivariant, "URI=\"token/text.m3u8\"\n")
	require.Contains(t, multivariant, "\ntoken/film/low.m3u8\n")

	file, _ := hls.Resolve(stored.Manifest, "film/all.mp4")
	first, second := file.SelectRange(20, 50), file.SelectRange(70, 30)
	require.Len(t, first.Slices, 1, "an I-frame playlist does not split a segment")
	require.Len(t, stored.objects[second.Slices[0].Object], 30)
	require.Equal(t, 4*time.Second, second.Start)
}

func TestSyntheticSegmentsAreServedUnchanged(t *testing.T) {
	source := generateBytes(2500)
	asset, err := OpenSynthetic(bytes.NewReader(source), 2500, 1000)
	require.NoError(t, err)
	stored := storeAsset(t, asset)
	stored.requireSource(t, source)
	require.Equal(t, 12*time.Second, stored.Duration())
	require.Equal(t, source[2000:], stored.getResource(t, "0/2.bin"))
	require.NotContains(t, string(stored.getResource(t, "0/index.m3u8")), "EXT-X-MAP")
	for _, test := range []struct {
		size, segmentBytes int64
		expected           error
	}{{0, 10, ErrInvalid}, {10, 0, ErrInvalid}, {10, manifest.MaxObjectBytes + 1, ErrInvalid}, {manifest.MaxObjectCount + 1, 1, ErrTooLarge}} {
		_, err := OpenSynthetic(nil, test.size, test.segmentBytes)
		require.ErrorIs(t, err, test.expected)
	}
}

func TestEmitFailsUnlessTheSourceReassembles(t *testing.T) {
	discard := func([]byte) error { return nil }
	asset, err := openBytes(buildMP4(newVideoTrack(9)))
	require.NoError(t, err)
	fillObject := asset.fillObject
	asset.fillObject = func(index int, object []byte) error {
		defer func() { object[len(object)-1]++ }()
		return fillObject(index, object)
	}
	_, err = asset.Emit(t.Context(), discard)
	require.ErrorContains(t, err, "differ from the source")

	asset.fillObject = fillObject
	emitted, err := asset.Emit(t.Context(), discard)
	require.NoError(t, err)
	verifier := newVerifier(asset)
	require.NoError(t, verifier.verifySource(t.Context()))
	for _, index := range []int{firstIntervalObject, len(emitted.Objects) - 1} {
		emitted.Objects[index].Checksum++
		require.ErrorContains(t, verifier.compareObjects(emitted.Objects), "was built with checksum")
		emitted.Objects[index].Checksum--
	}

	expected := errors.New("write failed")
	_, err = asset.Emit(t.Context(), func([]byte) error { return expected })
	require.ErrorIs(t, err, expected)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = asset.Emit(ctx, discard)
	require.ErrorIs(t, err, context.Canceled)
}
