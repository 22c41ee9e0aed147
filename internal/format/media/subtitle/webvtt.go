package subtitle

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	transportTimescale = 90_000
	header             = "WEBVTT\n"
	timestampSyntax    = `((?:\d{1,3}:)?\d\d?:\d\d?(?:[,.]\d+)?)`
)

var (
	cueTimingPattern    = regexp.MustCompile(`^\s*` + timestampSyntax + `\s*-->\s*` + timestampSyntax + `(\s.*)?$`)
	strictTimingPattern = regexp.MustCompile(`^(\d+:)?\d\d:\d\d\.\d{3}[ \t]+-->[ \t]+(\d+:)?\d\d:\d\d\.\d{3}(\s|$)`)
	timestampTagPattern = regexp.MustCompile(`<` + timestampSyntax + `>`)
	timestampMapPattern = regexp.MustCompile(`(?m)^X-TIMESTAMP-MAP=(?:\s*MPEGTS:(\d+),?|\s*LOCAL:` + timestampSyntax + `,?)*`)
	numberPattern       = regexp.MustCompile(`\d+`)
	blankLinesPattern   = regexp.MustCompile(`\n\n+`)
)

type cue struct {
	startSeconds, endSeconds      float64
	identifier, settings, payload string
}

// parseTimestamp takes a match of timestampSyntax, or "" for 0.
func parseTimestamp(text string) (seconds float64) {
	for field := range strings.SplitSeq(strings.Replace(text, ",", ".", 1), ":") {
		value, _ := strconv.ParseFloat(field, 64)
		seconds = 60*seconds + value
	}
	return seconds
}

func formatTimestamp(seconds float64) string {
	millis := int64(math.Round(1000 * max(seconds, 0)))
	return fmt.Sprintf("%02d:%02d:%02d.%03d", millis/3_600_000, millis/60_000%60, millis/1000%60, millis%1000)
}

// FindTimestampOffset returns what the X-TIMESTAMP-MAP of a WebVTT segment adds to a cue's time to get the media's, or 0.
func FindTimestampOffset(text string) (seconds float64) {
	if match := timestampMapPattern.FindStringSubmatch(text); match != nil {
		seconds = parseTimestamp(match[1])/transportTimescale - parseTimestamp(match[2])
	}
	return seconds
}

// AddTimestampMap ties the time 0 of a Converter's file to a media time.
func AddTimestampMap(file []byte, mediaSeconds float64) []byte {
	if mediaSeconds == 0 {
		return file
	}
	return fmt.Appendf(nil, "%sX-TIMESTAMP-MAP=MPEGTS:%.0f,LOCAL:00:00:00.000\n%s", header, transportTimescale*mediaSeconds, file[len(header):])
}

func compareStarts(x, y cue) int { return cmp.Compare(x.startSeconds, y.startSeconds) }

// formatCues returns a WebVTT file. It sorts the cues, because dash.js drops one that precedes its predecessor.
func formatCues(preamble string, cues []cue) []byte {
	slices.SortStableFunc(cues, compareStarts)
	output := []byte(header + preamble)
	for _, current := range slices.Compact(cues) {
		output = appendCue(output, current)
	}
	return output
}

// appendCue removes the empty lines and arrows of the payload, which would end the cue.
func appendCue(output []byte, c cue) []byte {
	if strings.TrimSpace(c.payload) == "" || c.endSeconds <= max(c.startSeconds, 0) {
		return output
	}
	escapeLine := func(line string) string {
		return strings.ReplaceAll(strings.ToValidUTF8(line, "\ufffd"), "-->", "--&gt;")
	}
	if c.identifier != "" {
		output = append(append(output, '\n'), escapeLine(c.identifier)...)
	}
	timing := append([]string{formatTimestamp(c.startSeconds), "-->", formatTimestamp(c.endSeconds)}, strings.Fields(escapeLine(c.settings))...)
	output = fmt.Appendf(output, "\n%s\n", strings.Join(timing, " "))
	for line := range strings.Lines(c.payload) {
		if line = strings.TrimSpace(line); line != "" {
			output = append(append(output, escapeLine(line)...), '\n')
		}
	}
	return output
}

// document is a parsed WebVTT file, or several concatenated ones.
type document struct {
	// preamble has the STYLE and REGION blocks.
	preamble strings.Builder
	cues     []cue
	// isMalformed means that a strict parser would drop a cue.
	isMalformed bool
	// isLegacy takes an identifier that follows no blank line for text, as v0.6.0 did.
	isLegacy bool
}

// normalizeWebVTT returns text unchanged if all players show it alike. Otherwise it sorts the cues, repairs their syntax and
// removes X-TIMESTAMP-MAP, which ties its LOCAL time to the start of a transport stream that the title does not have.
func normalizeWebVTT(text string, isLegacy bool) ([]byte, error) {
	if err := checkTimingLines(text, cueTimingPattern); err != nil {
		return nil, err
	}
	d := document{isLegacy: isLegacy}
	d.addText(text)
	timestampMap := timestampMapPattern.FindStringSubmatch(text)
	if timestampMap == nil && !d.isMalformed && slices.IsSortedFunc(d.cues, compareStarts) {
		return []byte(text), nil
	}
	if timestampMap != nil {
		// A LOCAL time that follows a cue is not the start.
		if origin := parseTimestamp(timestampMap[2]); !slices.ContainsFunc(d.cues, func(c cue) bool { return c.endSeconds <= origin }) {
			shiftOrigin(d.cues, origin)
		}
	}
	return formatCues(d.preamble.String(), d.cues), nil
}

func (d *document) addText(text string) {
	for _, block := range blankLinesPattern.Split(text, -1) {
		d.addBlock(block)
	}
}

func (d *document) addBlock(block string) {
	lines := strings.Split(strings.TrimSuffix(block, "\n"), "\n")
	index := slices.IndexFunc(lines, cueTimingPattern.MatchString)
	if index < 0 && len(d.cues) == 0 && (strings.HasPrefix(block, "STYLE") || strings.HasPrefix(block, "REGION")) {
		d.preamble.WriteString("\n" + strings.Join(lines, "\n") + "\n")
	}
	var identifier string
	if index == 1 && !strings.HasPrefix(block, "WEBVTT") {
		identifier = strings.TrimSpace(lines[0])
	} else if index > 0 {
		if d.isMalformed = true; !d.isLegacy && counterPattern.MatchString(lines[index-1]) {
			identifier = strings.TrimSpace(lines[index-1])
		}
	}
	for index >= 0 {
		var nextIdentifier string
		timing := cueTimingPattern.FindStringSubmatch(lines[index])
		lines = lines[index+1:]
		payload := lines
		if index = slices.IndexFunc(lines, cueTimingPattern.MatchString); index >= 0 {
			payload = lines[:index]
		}
		// Without a blank line, only its resemblance to this cue's identifier tells the next one from text.
		if index > 0 && identifier != "" && !d.isLegacy && numberPattern.ReplaceAllString(strings.TrimSpace(lines[index-1]), "0") == numberPattern.ReplaceAllString(identifier, "0") {
			payload, nextIdentifier = lines[:index-1], strings.TrimSpace(lines[index-1])
		}
		d.isMalformed = d.isMalformed || index >= 0 || !strictTimingPattern.MatchString(timing[0])
		d.cues = append(d.cues, cue{parseTimestamp(timing[1]), parseTimestamp(timing[2]), identifier, timing[3], strings.Join(payload, "\n")})
		identifier = nextIdentifier
	}
}

// ShiftFile makes the times of a WebVTT file from ConvertFile count from originSeconds.
func ShiftFile(file []byte, originSeconds float64) []byte {
	var d document
	d.addText(string(file))
	shiftOrigin(d.cues, originSeconds)
	return formatCues(d.preamble.String(), d.cues)
}

// shiftOrigin makes the times count from originSeconds.
func shiftOrigin(cues []cue, originSeconds float64) {
	for index := range cues {
		c := &cues[index]
		c.startSeconds, c.endSeconds = c.startSeconds-originSeconds, c.endSeconds-originSeconds
		c.payload = timestampTagPattern.ReplaceAllStringFunc(c.payload, func(tag string) string {
			return "<" + formatTimestamp(parseTimestamp(strings.Trim(tag, "<>"))-originSeconds) + ">"
		})
	}
}
