package hls

import "strings"

// RewriteURIs returns playlist with each URI line and URI attribute replaced by rewrite(uri), except
// for the URIs of key servers.
func RewriteURIs(playlist string, rewrite func(uri string) string) string {
	var result strings.Builder
	result.Grow(2 * len(playlist))
	for line := range strings.Lines(playlist) {
		line = strings.TrimSpace(line)
		if start, end, found := findURI(line); found {
			line = line[:start] + rewrite(line[start:end]) + line[end:]
		}
		result.WriteString(line)
		result.WriteByte('\n')
	}
	return result.String()
}

// findURI returns the bounds of the URI in a trimmed line, unless it is that of a key server.
func findURI(line string) (start, end int, found bool) {
	if line != "" && line[0] != '#' {
		return 0, len(line), true
	}
	start, end, found = findAttribute(line, "URI")
	return start, end, found && !externalURIPattern.MatchString(line[start:end])
}

func getAttribute(line, name string) (value string, found bool) {
	start, end, found := findAttribute(line, name)
	return line[start:end], found
}

// findAttribute returns the bounds of an attribute's value in a tag line, without its quotes.
func findAttribute(line, name string) (start, end int, found bool) {
	position := strings.IndexByte(line, ':') + 1
	if position == 0 || !strings.HasPrefix(line, "#EXT-X-") {
		return 0, 0, false
	}
	for position < len(line) {
		key, rest, hasValue := strings.Cut(line[position:], "=")
		if !hasValue {
			break
		}
		start = position + len(key) + 1
		terminator := ","
		if strings.HasPrefix(rest, `"`) {
			start, terminator = start+1, `"`
		}
		value, _, _ := strings.Cut(line[start:], terminator)
		if strings.TrimLeft(key, ", ") == name {
			return start, start + len(value), true
		}
		position = start + len(value) + 1
	}
	return 0, 0, false
}
