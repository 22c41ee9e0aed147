package media

import (
	"bytes"
	"regexp"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// packedAudioPattern matches the ID3 tag with which a segment of packed audio starts (RFC 8216, section 3.4).
var packedAudioPattern = regexp.MustCompile(`^ID3[\x02-\x04]\x00`)

// ListTrackKinds returns the kinds of the tracks that header declares, or nil if its format is unknown.
// header is the start of the first segment or the init segment of a media playlist.
func ListTrackKinds(header []byte) (kinds []track.Kind) {
	if packedAudioPattern.Match(header) {
		return []track.Kind{track.Audio}
	} else if mp4.HasSignature(header) {
		source := bytes.NewReader(header)
		if movie, _ := mp4.Demux(track.NewReader(source, mp4.MeasureCompleteBoxes(track.NewReader(source, source.Size())))); movie != nil { // The samples may be missing.
			for _, declared := range movie.Tracks {
				kinds = append(kinds, declared.Kind)
			}
		}
	} else if framing, found := mpegts.DetectFraming(header[:min(len(header), HeaderBytes)]); found {
		return mpegts.ListTrackKinds(header, framing)
	}
	return kinds
}
