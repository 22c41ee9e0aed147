package subtitle

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"strings"

	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// timingLineBytes is the least that a cue adds to a WebVTT file.
const timingLineBytes = 32

const maxSettingsBytes = 1024

var (
	assReplacer = strings.NewReplacer(`\N`, "\n", `\n`, " ", `\h`, "\u00a0")
	// assBlockPattern matches an escaped brace, a drawing, or a block of overrides and comments, which ends at the first closing brace.
	assBlockPattern = regexp.MustCompile(`\\([{}])|\{[^}]*\\[pP][1-9][^}]*\}[^{]*|\{[^}]*\}`)
)

// Converter makes one WebVTT file of the samples or segments of a text track.
type Converter struct {
	// OriginSeconds is the time of the track that becomes 0.
	OriginSeconds float64
	// RemainingBytes limits the samples.
	RemainingBytes int

	document
	firstOffsetSeconds *float64
}

// AddSamples reports false if the samples of t are unreadable or exceed RemainingBytes.
func (c *Converter) AddSamples(t *track.Track, source *track.Reader) bool {
	time := t.StartTime
	for index, sample := range t.Samples {
		if c.RemainingBytes -= max(int(sample.Size), 1); c.RemainingBytes < 0 {
			break
		}
		start := t.ToSeconds(time+int64(sample.CompositionOffset)) - c.OriginSeconds
		addCue := func(settings, payload string) {
			if source.IsLegacy && t.Codec != "wvtt" {
				settings = ""
			}
			c.cues = append(c.cues, cue{startSeconds: start, endSeconds: start + t.ToSeconds(int64(sample.Duration)), settings: settings, payload: payload})
			c.RemainingBytes -= timingLineBytes + max(len(settings)+len(payload)-int(sample.Size), 0)
		}
		switch data := source.Peek(sample.Offset, int(sample.Size)); t.Codec {
		case "S_TEXT/WEBVTT":
			payload, addition := decodeText(data), t.CueAdditions[index]
			settings, _, _ := strings.Cut(decodeText(source.Peek(addition.Offset, int(min(addition.Length, maxSettingsBytes)))), "\n")
			addCue(settings, payload)
		case "D_WEBVTT/SUBTITLES", "D_WEBVTT/CAPTIONS":
			if fields := strings.SplitN(decodeText(data), "\n", 3); len(fields) == 3 { // identifier, settings, payload
				addCue(fields[1], fields[2])
			} else {
				addCue("", fields[len(fields)-1])
			}
		case "wvtt":
			for settings, payload := range mp4.ListCues(data) {
				addCue(settings, newlineReplacer.Replace(payload))
			}
		default:
			addCue("", decodeSample(t.Codec, data, source.IsLegacy))
		}
		time += int64(sample.Duration)
	}
	return c.RemainingBytes >= 0 && source.Err() == nil
}

// AddFile is AddSamples for a WebVTT file or segment. OriginSeconds is a time of the first, and the
// X-TIMESTAMP-MAP of each other counts from that of the first.
func (c *Converter) AddFile(source *track.Reader) bool {
	if source.Size() > int64(c.RemainingBytes) {
		return false
	}
	c.RemainingBytes -= int(source.Size())
	text, cueCount := decodeText(source.Peek(0, int(source.Size()))), len(c.cues)
	offsetSeconds := FindTimestampOffset(text)
	c.firstOffsetSeconds = cmp.Or(c.firstOffsetSeconds, &offsetSeconds)
	c.addText(text)
	shiftOrigin(c.cues[cueCount:], c.OriginSeconds+*c.firstOffsetSeconds-offsetSeconds)
	return source.Err() == nil
}

// FormatFile returns the WebVTT file.
func (c *Converter) FormatFile() []byte { return formatCues(c.preamble.String(), c.cues) }

// decodeSample returns the payload of a cue.
func decodeSample(codec string, data []byte, isLegacy bool) string {
	switch codec {
	case "tx3g":
		if len(data) < 2 {
			return ""
		}
		data = data[2:min(len(data), 2+int(binary.BigEndian.Uint16(data)))]
	case "S_TEXT/ASS", "S_TEXT/SSA":
		fields := strings.SplitN(decodeText(data), ",", 9)
		text := fields[len(fields)-1]
		if !isLegacy {
			text = assBlockPattern.ReplaceAllString(text, "$1")
		}
		return escapeText(assReplacer.Replace(text))
	}
	return escapeText(decodeText(data))
}
