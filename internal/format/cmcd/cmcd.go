// Package cmcd reads the keys of Common Media Client Data (CTA-5004) that set a request's deadline, or explain a stall.
package cmcd

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

// maxBuffer caps reported durations, which come from untrusted players.
const maxBuffer = time.Hour

// maxSessionLength is the specification's.
const maxSessionLength = 64

// Data is a player's report about one request.
type Data struct {
	// Deadline is the time until the buffer is empty: the key dl or, without it, bl.
	Deadline    time.Duration
	HasDeadline bool
	// Startup is the key su: the object is needed for a start, a seek or the end of a stall.
	Startup bool
	// HasStarved is the key bs: the buffer has run out since the previous request.
	HasStarved bool
}

// Read returns the data in request's CMCD-Request header or CMCD query parameter.
func Read(request *http.Request) Data {
	data := Parse(readKeys(request, "Cmcd-Request"))
	if status := request.Header["Cmcd-Status"]; len(status) > 0 {
		data.HasStarved = Parse(status[0]).HasStarved
	}
	return data
}

// ReadSession returns a copy of the key sid, which has at most maxSessionLength bytes.
func ReadSession(request *http.Request) string {
	for text := readKeys(request, "Cmcd-Session"); text != ""; {
		var pair string
		pair, text = cutPair(text)
		if quoted, found := strings.CutPrefix(strings.TrimSpace(pair), "sid="); found {
			session := strings.NewReplacer(`\"`, `"`, `\\`, `\`).Replace(strings.TrimSuffix(strings.TrimPrefix(quoted, `"`), `"`))
			return strings.Clone(strings.ToValidUTF8(session[:min(len(session), maxSessionLength)], ""))
		}
	}
	return ""
}

func readKeys(request *http.Request, headerName string) string {
	if header := request.Header.Get(headerName); header != "" || request.URL.RawQuery == "" {
		return header
	}
	return request.URL.Query().Get("CMCD")
}

// Parse reads a comma-separated list of keys in the syntax of version 1 or 2. It ignores unknown
// keys and invalid values, as the specification requires of servers.
func Parse(text string) Data {
	var data Data
	hasDeadlineKey := false
	for text != "" {
		var pair string
		pair, text = cutPair(text)
		key, value, _ := strings.Cut(strings.TrimSpace(pair), "=")
		switch {
		case key == "su":
			data.Startup = value != "?0" && value != "false"
		case key == "bs":
			data.HasStarved = value != "?0" && value != "false"
		case key == "dl" || (key == "bl" && !hasDeadlineKey):
			if duration, valid := parseShortestDuration(value); valid {
				data.Deadline, data.HasDeadline = duration, true
				hasDeadlineKey = key == "dl"
			}
		}
	}
	return data
}

// cutPair splits text at the first comma that is outside a quoted string.
func cutPair(text string) (pair, rest string) {
	quoted := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && quoted:
			index++
		case character == '"':
			quoted = !quoted
		case character == ',' && !quoted:
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// parseShortestDuration reads milliseconds as "4000" or as a list such as "(4000;v 9000;a)".
func parseShortestDuration(value string) (shortest time.Duration, valid bool) {
	shortest = maxBuffer
	for item := range strings.FieldsSeq(strings.Trim(value, "()")) {
		number, _, _ := strings.Cut(item, ";")
		milliseconds, err := strconv.ParseUint(number, 10, 32)
		if err != nil {
			return 0, false
		}
		shortest, valid = min(shortest, time.Duration(milliseconds)*time.Millisecond), true
	}
	return shortest, valid
}
