package dash

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// headerProbeBytes exceeds an ordinary init segment, and the boxes before a segment's first mdat.
const headerProbeBytes = 256 << 10

// readMovie parses the concatenation of the first maxBytes of each reference. movie is nil if they are invalid.
func readMovie(m *manifest.Manifest, read ResourceReader, maxBytes int64, references ...hls.Reference) (movie *track.Movie, reader *track.Reader, err error) {
	var data string
	for _, reference := range references {
		resource := resolveReference(m, reference)
		content, err := read(resource.SelectRange(0, min(resource.Size(), maxBytes)))
		if err != nil {
			return nil, nil, err
		}
		if resource.Size() > maxBytes {
			content = content[:mp4.MeasureCompleteBoxes(newTextReader(content))]
		}
		data += content
	}
	reader = newTextReader(data)
	if parsed, err := mp4.Demux(reader); err == nil {
		movie = parsed
	}
	return movie, reader, nil
}

func newTextReader(data string) *track.Reader {
	return track.NewReader(strings.NewReader(data), int64(len(data)))
}

// probeStart returns the media time at which t starts, which playlists do not state. It also sets missing codecs.
// It reads the whole first segment only if its first headerProbeBytes do not tell both.
func (t *playlistTrack) probeStart(m *manifest.Manifest, read ResourceReader) (millis uint64, err error) {
	var codecs []string
	isValid := false
	for _, maxBytes := range []int64{headerProbeBytes, track.MaxSegmentBytes} {
		movie, reader, err := readMovie(m, read, maxBytes, t.init, t.segments[0])
		if err != nil {
			return 0, err
		}
		if isValid = movie != nil; isValid {
			var isComplete bool
			if millis, codecs, isComplete = describeMovie(movie, reader); isComplete && (t.codecs != "" || !slices.Contains(codecs, "")) {
				break
			}
		}
	}
	if !isValid && t.codecs != "" { // Players tolerate more than the parser does.
		return 0, nil
	} else if !isValid {
		return 0, fmt.Errorf("%w: the first segment of playlist %q is not valid fragmented MP4", ErrNoMPD, t.Path)
	}
	t.codecs = cmp.Or(t.codecs, strings.Join(codecs, ","))
	if video, _, _ := splitCodecs(t.codecs); len(video) == 0 {
		t.contentType = "audio"
	}
	return millis, nil
}

// describeMovie returns the start time of the first track that has samples, and the codecs of all such tracks.
func describeMovie(movie *track.Movie, reader *track.Reader) (startMillis uint64, codecs []string, isComplete bool) {
	isComplete = true
	for _, probed := range slices.Backward(movie.Tracks) {
		isExpected := probed.IsServed() && probed.Kind != track.Subtitle
		if len(probed.Samples) > 0 {
			probed.ConfigureFromSamples(reader.Fork())
			codecs, startMillis = slices.Insert(codecs, 0, probed.CodecString), uint64(math.Round(1000*max(probed.ToSeconds(probed.StartTime), 0)))
		}
		isComplete = isComplete && (!isExpected || len(probed.Samples) > 0)
	}
	return startMillis, codecs, isComplete
}

// probeAudioCodec takes the codec from the init segment, if the parser knows it.
func (t *playlistTrack) probeAudioCodec(m *manifest.Manifest, read ResourceReader) error {
	movie, _, err := readMovie(m, read, headerProbeBytes, t.init)
	if movie != nil && len(movie.Tracks) == 1 {
		t.codecs = cmp.Or(movie.Tracks[0].CodecString, t.codecs)
	}
	return err
}
