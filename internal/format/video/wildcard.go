package video

import (
	"path"
	"slices"
	"strings"
)

func unescapePattern(pattern string) string {
	if !strings.Contains(pattern, `\`) {
		return pattern
	}
	return escapePattern.ReplaceAllString(pattern, "$1")
}

func countWildcards(patterns []string) (count int) {
	for _, pattern := range patterns {
		if hasWildcard(pattern) {
			count++
		}
	}
	return count
}

func hasWildcard(pattern string) bool {
	return strings.ContainsAny(pattern, "*?[") && strings.ContainsAny(escapePattern.ReplaceAllString(pattern, ""), "*?[")
}

// wildcard is a valid pattern with its literal parts, which reject most names faster than path.Match.
type wildcard struct {
	pattern, prefix, suffix string
	// infixes are the literal parts between those.
	infixes []string
	// slashCount is that of each matching name, or -1 if a character class may match a slash.
	slashCount int
}

func newWildcard(pattern string) wildcard {
	parts := strings.Split(strings.ReplaceAll(escapeOrClassPattern.ReplaceAllString(pattern, "*"), "?", "*"), "*")
	parsed := wildcard{pattern: pattern, prefix: parts[0], suffix: parts[len(parts)-1], slashCount: strings.Count(pattern, "/")}
	parsed.infixes = slices.DeleteFunc(parts[1:len(parts)-1], func(part string) bool { return part == "" })
	if strings.Contains(pattern, "[") {
		parsed.slashCount = -1
	}
	return parsed
}

func (w *wildcard) matches(name string) bool {
	if !strings.HasPrefix(name, w.prefix) || !strings.HasSuffix(name, w.suffix) {
		return false
	}
	for _, infix := range w.infixes {
		if !strings.Contains(name, infix) {
			return false
		}
	}
	isMatch, _ := path.Match(w.pattern, name)
	return isMatch
}
