package video

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	maxPublicPatternBytes   = 512 << 10
	maxWildcardPatternCount = 100
	maxPatternLength        = 400
)

var escapePattern = regexp.MustCompile(`\\(.)`)

// PublicFiles selects the files of a package that viewers may fetch although no playlist references
// them. A pattern has the syntax of path.Match, and selects a file or everything below a directory.
type PublicFiles struct {
	literals  map[string]bool
	wildcards []string
}

// ParsePublicFiles validates patterns.
func ParsePublicFiles(patterns []string) (*PublicFiles, error) {
	files, totalBytes := &PublicFiles{literals: map[string]bool{}}, 0
	for _, pattern := range patterns {
		trimmed := strings.TrimSuffix(pattern, "/")
		if _, err := path.Match(trimmed, ""); err != nil || !fs.ValidPath(trimmed) || trimmed == "." || len(pattern) > maxPatternLength {
			return nil, fmt.Errorf("invalid public file pattern %.200q: expected a relative path of at most %d bytes, such as poster.jpg, thumbnails or *.vtt", pattern, maxPatternLength)
		}
		if totalBytes += len(pattern) + 1; strings.ContainsAny(escapePattern.ReplaceAllString(trimmed, ""), "*?[") {
			files.wildcards = append(files.wildcards, trimmed)
		} else {
			files.literals[escapePattern.ReplaceAllString(trimmed, "$1")] = true
		}
	}
	if totalBytes > maxPublicPatternBytes || len(files.wildcards) > maxWildcardPatternCount {
		return nil, fmt.Errorf("the public file patterns have %d bytes and %d have wildcards, expected at most %d and %d: name directories instead of files",
			totalBytes, len(files.wildcards), maxPublicPatternBytes, maxWildcardPatternCount)
	}
	return files, nil
}

// CountPatterns returns the number of patterns.
func (f *PublicFiles) CountPatterns() int { return len(f.literals) + len(f.wildcards) }

// Contains reports whether a pattern selects filePath, which is relative to the root of the package.
func (f *PublicFiles) Contains(filePath string) bool {
	for ; filePath != "." && filePath != "/"; filePath = path.Dir(filePath) {
		if f.literals[filePath] || slices.ContainsFunc(f.wildcards, func(pattern string) bool {
			isMatch, _ := path.Match(pattern, filePath) // ParsePublicFiles has checked the syntax.
			return isMatch
		}) {
			return true
		}
	}
	return false
}
