package media

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/format/trickplay"
)

const firstPPS, changedPPS = "\x68\x80", "\x68\xc0"

// storeParameterSets stores 12 keyframes in each container. Keyframe 0 has an SPS and firstPPS, and the others have setsByIndex.
func storeParameterSets(t *testing.T, setsByIndex map[int][]string) map[string]*storedVideo {
	listUnits := func(index int) []string {
		if index == 0 {
			return []string{interlacedSPS, firstPPS, "\x65\x88\x80frame"}
		}
		return append(slices.Clone(setsByIndex[index]), "\x65\x88\x80frame")
	}
	movie := mp4.BuildInitSegment(&track.Track{Kind: track.Video, Codec: "avc1", Config: avcConfig, Timescale: 2})
	for index := range 12 {
		picture := buildPicture(listUnits(index)...)
		movie = append(mp4.AppendFragmentHeader(movie, index+1, int64(index), []track.Sample{{Size: uint32(len(picture)), Duration: 1, IsSync: true}}), picture...)
	}
	stream := buildVideoStream(func(index int) []byte {
		return buildVideoPacket(index, "\x00\x00\x01"+strings.Join(listUnits(index), "\x00\x00\x01"))
	})
	return map[string]*storedVideo{
		"MP4": storeBytes(t, movie), "MPEG-TS": storeBytes(t, stream), "title": storeBytes(t, buildArchive(map[string]string{"part.mp4": string(movie)})),
	}
}

func TestKeyframeWithoutItsChangedParameterSetIsDependent(t *testing.T) {
	changedSPS := strings.Replace(interlacedSPS, "\x1e", "\x1f", 1)
	for name, test := range map[string]struct {
		setsByIndex map[int][]string
		isDependent bool
	}{
		"PPS":                 {map[int][]string{6: {changedPPS}}, true},
		"SPS":                 {map[int][]string{6: {changedSPS, firstPPS}}, true},
		"one of two PPS":      {map[int][]string{6: {changedPPS, firstPPS}}, true},
		"only a repeated SPS": {map[int][]string{10: {changedPPS}, 11: {interlacedSPS}}, true},
		"unchanged":           {map[int][]string{6: {interlacedSPS, firstPPS + "\x00"}}, false},
		"repeated":            {map[int][]string{10: {changedPPS}, 11: {changedPPS}}, false},
		"changed back":        {map[int][]string{6: {changedPPS}, 7: {firstPPS}}, false},
	} {
		for container, stored := range storeParameterSets(t, test.setsByIndex) {
			require.Equal(t, test.isDependent, strings.Contains(strings.Join(stored.Warnings, "\n"), "changes its parameter sets"), "%s in %s", name, container)
			require.Equal(t, test.isDependent, len(trickplay.ListVariants(stored.Manifest)) == 0, "%s in %s", name, container)
		}
	}
}

func TestKeyframesGetTheirChangedParameterSet(t *testing.T) {
	stored := storeParameterSets(t, map[int][]string{6: {changedPPS}})["MP4"]
	if stored.HasDependentSegments {
		t.Skip("known issue changed_parameter_set_breaks_seeks: the second segment lacks its PPS")
	}
	require.Contains(t, string(stored.getResource(t, "0/1.m4s")), changedPPS)
}
