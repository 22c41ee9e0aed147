// Package subtitle converts text subtitles to WebVTT.
package subtitle

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxBytes limits one subtitle file or track.
	MaxBytes   = 8 << 20
	timeSyntax = `(\d{1,3}:\d\d?:\d\d?(?:[,.]\d+)?)`
)

var (
	timingPattern = regexp.MustCompile(`(?m)^(?:[ \t]*\d+[ \t]*\n|\n\d+\n\n)?[ \t]*` + timeSyntax + `[ \t]*-->[ \t]*` + timeSyntax + `(?:[ \t].*)?$`)
	// timingLikePattern matches a line that was meant as a timing line.
	timingLikePattern = regexp.MustCompile(`^[\s-]*\d+:\d[\d:,.\s]*-+ ?>[\s-]*\d+:`)
	// stylePattern matches ASS drawings and overrides, and the tags that have no equivalent without a style sheet.
	stylePattern           = regexp.MustCompile(`(?i)\{[^{}]*\\p[1-9][^{}]*\}[^{]*|\{\\[^{}]*\}|</?font[^<>]*>`)
	formatCharacterPattern = regexp.MustCompile(`\p{Cf}`)
	counterPattern         = regexp.MustCompile(`^\s*\d+\s*$`)
	escapedTagPattern      = regexp.MustCompile(`(?i)&lt;/?[biu]&gt;`)
	textEscaper            = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")
	newlineReplacer        = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n", "\x00", "", "\x1a", "", "\ufeff", "")
)

// ConvertFile returns an SRT or WebVTT file as WebVTT.
func ConvertFile(data []byte) ([]byte, error) { return convertFile(data, false) }

// ConvertLegacyFile is ConvertFile by the rules of v0.6.0.
func ConvertLegacyFile(data []byte) ([]byte, error) { return convertFile(data, true) }

func convertFile(data []byte, isLegacy bool) ([]byte, error) {
	text := decodeText(data)
	if !isLegacy {
		text = removeTimingMarks(text)
	}
	if !utf8.ValidString(text) || isUnmarkedUTF16(data) {
		return nil, errors.New("the subtitles are neither UTF-8 nor UTF-16 with a byte order mark; convert them from their encoding, for example with: iconv -f CP1252 -t UTF-8")
	} else if strings.HasPrefix(text, "WEBVTT") {
		return normalizeWebVTT(text, isLegacy)
	}
	if err := checkTimingLines(text, timingPattern); err != nil {
		return nil, err
	}
	matches := timingPattern.FindAllStringSubmatchIndex(text, -1)
	if matches == nil {
		return nil, errors.New("the subtitles are neither SRT nor WebVTT")
	}
	cues := make([]cue, len(matches))
	for index, match := range matches {
		end := len(text)
		if index+1 < len(matches) {
			end = matches[index+1][0]
		}
		cues[index] = cue{startSeconds: parseTimestamp(text[match[2]:match[3]]), endSeconds: parseTimestamp(text[match[4]:match[5]]), payload: escapeText(text[match[1]:end])}
	}
	return formatCues("", cues), nil
}

// removeTimingMarks removes invisible characters, such as directional marks, from timing lines and their counters.
func removeTimingMarks(text string) string {
	var result strings.Builder
	var previous string
	for line := range strings.Lines(text) {
		if visible := formatCharacterPattern.ReplaceAllString(line, ""); timingLikePattern.MatchString(visible) {
			line = visible
			if counter := formatCharacterPattern.ReplaceAllString(previous, ""); counterPattern.MatchString(counter) {
				previous = counter
			}
		}
		result.WriteString(previous)
		previous = line
	}
	return result.String() + previous
}

// isUnmarkedUTF16 relies on the first character being ASCII. Such a file can pass as UTF-8 with wrong letters.
func isUnmarkedUTF16(data []byte) bool { return len(data) > 1 && (data[0] == 0 || data[1] == 0) }

// checkTimingLines keeps a cue with invalid times from being dropped, or shown as text of the previous cue.
func checkTimingLines(text string, validPattern *regexp.Regexp) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		if lineNumber++; timingLikePattern.MatchString(line) && !validPattern.MatchString(strings.TrimSpace(line)) {
			return fmt.Errorf("line %d of the subtitles is %.80q, expected times such as 00:01:02,500 --> 00:01:04,000", lineNumber, strings.TrimSpace(line))
		}
	}
	return nil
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
