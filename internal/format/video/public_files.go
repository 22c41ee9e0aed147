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
	maxPublicPatternBytes = 512 << 10
	maxPublicPatternCount = 128 << 10 // the longest list that v0.6.0 decodes
	// MaxWildcardPatternCount is the number of patterns of a list that may have wildcards.
	MaxWildcardPatternCount = 100
	maxPatternLength        = 400
	// exclusionSeparator, which is no valid pattern, precedes the stored patterns whose files are not public after all.
	exclusionSeparator = "/"
)

var (
	escapePattern         = regexp.MustCompile(`\\(.)`)
	firstCharacterPattern = regexp.MustCompile(`(?s)^\\?(.)`)
	// leadingClassPattern matches a character class of one escaped character.
	leadingClassPattern = regexp.MustCompile(`^\[(\\.)\]`)
	// escapeOrClassPattern matches an escaped character or a whole character class.
	escapeOrClassPattern = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^\\\]])+\]`)
)

// PublicFiles selects the files of a package that viewers may fetch although no playlist references
// them. A pattern has the syntax of path.Match, and selects a file or everything below a directory.
type PublicFiles struct {
	literals  map[string]bool
	wildcards []wildcard
	digests   string       // see BuildDigestPatterns
	excluded  *PublicFiles // nil without exclusions
	denied    *DenyMatcher
}

// ParsePublicFiles validates patterns.
func ParsePublicFiles(patterns []string) (*PublicFiles, error) {
	return parseLimitedPatterns(patterns, maxPublicPatternBytes)
}

// CheckNewPatterns refuses a character class such as [!s], which a shell negates, but which matches ! and s here.
// It accepts the patterns of stored, so that a client can send an existing list back.
func CheckNewPatterns(patterns, stored []string) error {
	for _, pattern := range patterns {
		if !strings.Contains(pattern, "[!") {
			continue
		}
		for _, class := range escapeOrClassPattern.FindAllString(pattern, -1) {
			if strings.HasPrefix(class, "[!") && class != "[!]" && !slices.Contains(stored, pattern) {
				return fmt.Errorf(`invalid file pattern %.200q: [! negates no character class; write [^ for that, or \[! for a name with these characters`, pattern)
			}
		}
	}
	return nil
}

func parseLimitedPatterns(patterns []string, maxBytes int) (*PublicFiles, error) {
	if len(patterns) > maxPublicPatternCount {
		return nil, fmt.Errorf("there are %d public file patterns, expected at most %d: name directories instead of files", len(patterns), maxPublicPatternCount)
	}
	files, err := parsePatterns(patterns)
	if err != nil {
		return nil, err
	}
	totalBytes := len(patterns)
	for _, pattern := range patterns {
		totalBytes += len(pattern)
	}
	if totalBytes > maxBytes || len(files.wildcards) > MaxWildcardPatternCount {
		return nil, fmt.Errorf("the %d public file patterns have %d bytes and %d have wildcards, expected at most %d and %d: name directories instead of files",
			len(patterns), totalBytes, len(files.wildcards), maxBytes, MaxWildcardPatternCount)
	}
	return files, nil
}

// ParseLongPublicFiles is ParsePublicFiles for patterns that are not stored as they are. It does not limit their total size.
func ParseLongPublicFiles(patterns []string) (*PublicFiles, error) {
	return parseLimitedPatterns(patterns, maxPublicPatternCount*(maxPatternLength+1))
}

// parsePatterns does not limit the size of the list.
func parsePatterns(patterns []string) (*PublicFiles, error) {
	for _, pattern := range patterns {
		trimmed := strings.TrimSuffix(pattern, "/")
		if _, err := path.Match(trimmed, ""); err != nil || !fs.ValidPath(trimmed) || trimmed == "." || len(pattern) > maxPatternLength {
			return nil, fmt.Errorf("invalid public file pattern %.200q: expected a relative path of at most %d bytes, such as poster.jpg, thumbnails or *.vtt", pattern, maxPatternLength)
		}
	}
	return newPatternSet(patterns), nil
}

// newPatternSet takes valid patterns.
func newPatternSet(patterns []string) *PublicFiles {
	files := &PublicFiles{literals: map[string]bool{}}
	for _, pattern := range patterns {
		if pattern = strings.TrimSuffix(pattern, "/"); hasWildcard(pattern) {
			files.wildcards = append(files.wildcards, newWildcard(pattern))
		} else {
			files.literals[unescapePattern(pattern)] = true
		}
	}
	return files
}

// ParseServedFiles returns the files that viewers may fetch: those of a version's stored patterns, except those of denyList.
func ParseServedFiles(patterns []string, denyList *DenyList) (*PublicFiles, error) {
	files, err := ParseStoredPublicFiles(patterns)
	if err == nil && len(patterns) > 0 {
		files.denied = denyList.NewMatcher()
	}
	return files, err
}

// ParseStoredPublicFiles is ParsePublicFiles for the patterns of a version, which may be a result of ExcludePatterns.
// v0.6.0 has stored lists that exceed the limits.
func ParseStoredPublicFiles(patterns []string) (*PublicFiles, error) {
	included, excluded := splitExclusions(patterns)
	var digests string
	if HasDigests(included) {
		digests, included = included[0][len(digestPrefix):], included[1:]
	}
	files, err := parsePatterns(included)
	if err != nil {
		return nil, err
	}
	if files.digests = digests; len(excluded) > 0 {
		files.excluded, err = parsePatterns(excluded)
	}
	return files, err
}

// ListCoveringPatterns returns valid patterns that select at least the files of stored.
func ListCoveringPatterns(stored []string) []string {
	if HasDigests(stored) {
		return []string{"*"}
	}
	included, _ := splitExclusions(stored)
	return included
}

func splitExclusions(patterns []string) (included, excluded []string) {
	if index := slices.Index(patterns, exclusionSeparator); index >= 0 {
		return patterns[:index], patterns[index+1:]
	}
	return patterns, nil
}

// ExcludePatterns returns stored patterns that select the files of stored except those of hidden, without knowing
// the files. It is idempotent. Any number of exclusions may have wildcards. If together they exceed the size limits
// of a list, which keep a version's patterns within one catalog transaction, no file stays public.
func ExcludePatterns(stored, hidden []string) []string {
	if len(stored) == 0 || len(hidden) == 0 {
		return stored
	}
	included, excluded := splitExclusions(stored)
	excluded = slices.Compact(slices.Sorted(slices.Values(slices.Concat(excluded, hidden))))
	if _, err := parsePatterns(excluded); err != nil || len(TruncatePatterns(excluded)) < len(excluded) {
		return []string{}
	}
	return slices.Concat(included, []string{exclusionSeparator}, excluded)
}

// RestrictPatterns returns stored patterns that select only files of both stored and allowed, without knowing the files.
// It drops each pattern that allowed, which must have no exclusions, does not certainly cover.
// An exact path that allowed does not list becomes an equivalent wildcard, for which HasLiteral is false, if the limits permit.
func RestrictPatterns(stored []string, allowed *PublicFiles) []string {
	included, excluded := splitExclusions(stored)
	var unlistedPaths []string
	covered := slices.DeleteFunc(slices.Clone(included), func(pattern string) bool {
		pattern = strings.TrimSuffix(pattern, "/")
		if strings.HasPrefix(pattern, digestPrefix) || !allowed.coversPattern(pattern) {
			return true
		} else if hasWildcard(pattern) || allowed.HasLiteral(unescapePattern(pattern)) {
			return false
		}
		unlistedPaths = append(unlistedPaths, pattern)
		return true
	})
	wildcardCount, totalBytes := 0, 0
	for _, pattern := range covered {
		if totalBytes += len(pattern) + 1; hasWildcard(pattern) {
			wildcardCount++
		}
	}
	for _, pattern := range unlistedPaths[:min(len(unlistedPaths), max(0, MaxWildcardPatternCount-wildcardCount))] {
		wildcard := firstCharacterPattern.ReplaceAllString(pattern, `[\$1]`)
		if totalBytes += len(wildcard) + 1; totalBytes <= maxPublicPatternBytes && len(wildcard) <= maxPatternLength {
			covered = append(covered, wildcard)
		}
	}
	return ExcludePatterns(covered, excluded)
}

// coversPattern reports whether f certainly contains every file of pattern.
func (f *PublicFiles) coversPattern(pattern string) bool {
	if slices.ContainsFunc(f.wildcards, func(other wildcard) bool { return other.pattern == pattern || other.pattern == "*" }) {
		return true
	}
	for pattern = leadingClassPattern.ReplaceAllString(pattern, "$1"); hasWildcard(pattern); {
		pattern = path.Dir(pattern)
	}
	return f.Contains(unescapePattern(pattern))
}

// TruncatePatterns returns the shortest patterns that fit the size limits of a list.
func TruncatePatterns(patterns []string) []string {
	sorted := slices.SortedStableFunc(slices.Values(patterns), func(x, y string) int { return len(x) - len(y) })
	totalBytes := 0
	for index, pattern := range sorted {
		if totalBytes += len(pattern) + 1; totalBytes > maxPublicPatternBytes || index == maxPublicPatternCount || len(pattern) > maxPatternLength {
			return sorted[:index]
		}
	}
	return patterns
}

// HasLiteral reports whether filePath is selected by its own name, rather than only by a directory or a wildcard.
func (f *PublicFiles) HasLiteral(filePath string) bool {
	return (f.literals[filePath] || f.hasDigest(filePath)) && f.Contains(filePath)
}

// HasExclusions reports whether stored patterns are a result of ExcludePatterns, which ParsePublicFiles refuses.
func HasExclusions(patterns []string) bool { return slices.Contains(patterns, exclusionSeparator) }

// CountPatterns returns the number of patterns.
func (f *PublicFiles) CountPatterns() int {
	if f == nil {
		return 0
	}
	return len(f.literals) + len(f.wildcards) + len(f.digests)/digestLength + f.excluded.CountPatterns()
}

// Contains reports whether a pattern selects filePath, which is relative to the root of the package.
func (f *PublicFiles) Contains(filePath string) bool {
	if f.excluded != nil && slices.ContainsFunc(listPathForms(filePath), f.excluded.Contains) || f.denied.Hides(filePath) {
		return false
	} else if f.hasDigest(filePath) {
		return true
	}
	for ; filePath != "." && filePath != "/"; filePath = path.Dir(filePath) {
		if f.literals[filePath] || slices.ContainsFunc(f.wildcards, func(other wildcard) bool { return other.matches(filePath) }) {
			return true
		}
	}
	return false
}
