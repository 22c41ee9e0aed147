package service

import (
	"slices"
	"unicode/utf8"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// buildPrefixPatterns selects exactly the public ones of files, which are sorted by path. The largest groups
// that share a prefix with no hidden file get one wildcard each, so a range of numbered files needs few patterns.
func buildPrefixPatterns(files []api.UnreferencedFile) []string {
	var prefixes []string
	pathsByPrefix := map[string][]string{}
	previousHidden, nextHiddenIndex := "", 0
	for index, file := range files {
		if !file.Public {
			previousHidden = file.Path
			continue
		}
		for nextHiddenIndex = max(nextHiddenIndex, index); nextHiddenIndex < len(files) && files[nextHiddenIndex].Public; {
			nextHiddenIndex++
		}
		length := measureDistinctPrefix(file.Path, previousHidden)
		if nextHiddenIndex < len(files) {
			length = max(length, measureDistinctPrefix(file.Path, files[nextHiddenIndex].Path))
		}
		pattern := api.EscapePattern(file.Path)
		if length <= len(file.Path) {
			pattern = api.EscapePattern(file.Path[:length]) + "*"
		}
		if pathsByPrefix[pattern] == nil {
			prefixes = append(prefixes, pattern)
		}
		pathsByPrefix[pattern] = append(pathsByPrefix[pattern], api.EscapePattern(file.Path))
	}
	slices.SortStableFunc(prefixes, func(x, y string) int { return len(pathsByPrefix[y]) - len(pathsByPrefix[x]) })
	patterns := []string{}
	for index, prefix := range prefixes {
		if paths := pathsByPrefix[prefix]; index < video.MaxWildcardPatternCount && len(paths) > 1 {
			patterns = append(patterns, prefix)
		} else {
			patterns = append(patterns, paths...)
		}
	}
	return patterns
}

// measureDistinctPrefix returns the length of the shortest prefix of filePath that other lacks, or len(filePath)+1 if there is none.
func measureDistinctPrefix(filePath, other string) int {
	length := 0
	for length < min(len(filePath), len(other)) && filePath[length] == other[length] {
		length++
	}
	for length++; length < len(filePath) && !utf8.RuneStart(filePath[length]); {
		length++
	}
	return length
}
