package video

import (
	"path"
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

// wildcard is a valid pattern with its literal prefix and suffix, which reject most names faster than path.Match.
type wildcard struct{ pattern, prefix, suffix string }

func newWildcard(pattern string) wildcard {
	return wildcard{pattern, pattern[:strings.IndexAny(pattern, `*?[\`)], pattern[strings.LastIndexAny(pattern, `*?]\`)+1:]}
}

func (w *wildcard) matches(name string) bool {
	if !strings.HasPrefix(name, w.prefix) || !strings.HasSuffix(name, w.suffix) {
		return false
	}
	isMatch, _ := path.Match(w.pattern, name)
	return isMatch
}
