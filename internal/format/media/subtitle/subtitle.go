// Package subtitle converts text subtitles to WebVTT.
package subtitle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// MaxBytes limits one subtitle file or track.
	MaxBytes   = 8 << 20
	header     = "WEBVTT\n"
	timeSyntax = `(\d{1,3}):(\d\d?):(\d\d?(?:[,.]\d+)?)`
)

var (
	timingPattern = regexp.MustCompile(`(?m)^(?:[ \t]*\d+[ \t]*\n|\n\d+\n\n)?[ \t]*` + timeSyntax + `[ \t]*-->[ \t]*` + timeSyntax + `(?:[ \t].*)?$`)
	// timingLikePattern matches a line that was meant as a timing line.
	timingLikePattern = regexp.MustCompile(`^[\s-]*\d+:\d[\d:,.\s]*-+ ?>[\s-]*\d+:`)
	// stylePattern matches ASS drawings and overrides, and the tags that have no equivalent without a style sheet.
	stylePattern      = regexp.MustCompile(`(?i)\{[^{}]*\\p[1-9][^{}]*\}[^{]*|\{\\[^{}]*\}|</?font[^<>]*>`)
	escapedTagPattern = regexp.MustCompile(`(?i)&lt;/?[biu]&gt;`)
	textEscaper       = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")
	newlineReplacer   = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n", "\x00", "", "\x1a", "", "\ufeff", "")
	assReplacer       = strings.NewReplacer(`\N`, "\n", `\n`, " ", `\h`, "\u00a0")
)

// ConvertFile returns an SRT or WebVTT file as WebVTT.
func ConvertFile(data []byte) ([]byte, error) {
	text := decodeText(data)
	if !utf8.ValidString(text) || isUnmarkedUTF16(data) {
		return nil, errors.New("the subtitles are neither UTF-8 nor UTF-16 with a byte order mark; convert them from their encoding, for example with: iconv -f CP1252 -t UTF-8")
	} else if strings.HasPrefix(text, "WEBVTT") {
		return []byte(text), nil
	}
	if err := checkTimingLines(text); err != nil {
		return nil, err
	}
	matches := timingPattern.FindAllStringSubmatchIndex(text, -1)
	if matches == nil {
		return nil, errors.New("the subtitles are neither SRT nor WebVTT")
	}
	output := []byte(header)
	for index, match := range matches {
		var times [2]float64
		for field := range 6 {
			value, _ := strconv.ParseFloat(strings.Replace(text[match[2*field+2]:match[2*field+3]], ",", ".", 1), 64)
			times[field/3] = 60*times[field/3] + value
		}
		end := len(text)
		if index+1 < len(matches) {
			end = matches[index+1][0]
		}
		output = appendCue(output, times[0], times[1], escapeText(text[match[1]:end]))
	}
	return output, nil
}

// isUnmarkedUTF16 relies on the first character being ASCII. Such a file can pass as UTF-8 with wrong letters.
func isUnmarkedUTF16(data []byte) bool { return len(data) > 1 && (data[0] == 0 || data[1] == 0) }

// checkTimingLines keeps a cue with invalid times from being dropped, or shown as text of the previous cue.
func checkTimingLines(text string) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		if lineNumber++; timingLikePattern.MatchString(line) && !timingPattern.MatchString(line) {
			return fmt.Errorf("line %d of the subtitles is %.80q, expected times such as 00:01:02,500 --> 00:01:04,000", lineNumber, strings.TrimSpace(line))
		}
	}
	return nil
}

// ConvertTrack returns the samples of t as WebVTT whose times count from originSeconds, or nil if that exceeds maxBytes.
func ConvertTrack(t *track.Track, source *track.Reader, originSeconds float64, maxBytes int) []byte {
	output, time := []byte(header), t.StartTime
	for _, sample := range t.Samples {
		if maxBytes -= int(sample.Size); maxBytes < 0 || len(output) > MaxBytes {
			return nil
		}
		start := t.ToSeconds(time+int64(sample.CompositionOffset)) - originSeconds
		output = appendCue(output, start, start+t.ToSeconds(int64(sample.Duration)), decodeSample(t.Codec, source.Peek(sample.Offset, int(sample.Size))))
		time += int64(sample.Duration)
	}
	return output
}

// decodeSample returns the payload of a cue.
func decodeSample(codec string, data []byte) string {
	getLastField := func(separator string, count int) string {
		fields := strings.SplitN(decodeText(data), separator, count)
		return fields[len(fields)-1]
	}
	switch codec {
	case "tx3g":
		if len(data) < 2 {
			return ""
		}
		data = data[2:min(len(data), 2+int(binary.BigEndian.Uint16(data)))]
	case "S_TEXT/ASS", "S_TEXT/SSA":
		return escapeText(assReplacer.Replace(getLastField(",", 9)))
	case "S_TEXT/WEBVTT":
		return decodeText(data)
	case "D_WEBVTT/SUBTITLES", "D_WEBVTT/CAPTIONS":
		return getLastField("\n", 3) // It follows the identifier and the settings.
	}
	return escapeText(decodeText(data))
}

// decodeText applies a byte order mark and normalizes line breaks.
func decodeText(data []byte) string {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // The decoders replace invalid input.
	return newlineReplacer.Replace(string(decoded))
}

// escapeText keeps bold, italic and underline tags.
func escapeText(text string) string {
	return escapedTagPattern.ReplaceAllStringFunc(textEscaper.Replace(stylePattern.ReplaceAllString(text, "")), func(tag string) string {
		return "<" + strings.ToLower(tag[len("&lt;"):len(tag)-len("&gt;")]) + ">"
	})
}

// appendCue removes the empty lines and arrows of payload, which would end the cue.
func appendCue(output []byte, startSeconds, endSeconds float64, payload string) []byte {
	if strings.TrimSpace(payload) == "" || endSeconds <= max(startSeconds, 0) {
		return output
	}
	output = fmt.Appendf(output, "\n%s --> %s\n", formatTime(startSeconds), formatTime(endSeconds))
	for line := range strings.Lines(strings.ToValidUTF8(payload, "\ufffd")) {
		if line = strings.TrimSpace(line); line != "" {
			output = append(append(output, strings.ReplaceAll(line, "-->", "--&gt;")...), '\n')
		}
	}
	return output
}

func formatTime(seconds float64) string {
	millis := int64(math.Round(1000 * max(seconds, 0)))
	return fmt.Sprintf("%02d:%02d:%02d.%03d", millis/3_600_000, millis/60_000%60, millis/1000%60, millis%1000)
}
