package upload

import (
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/format/video"
)

// formatLiteralPattern returns the pattern in which only * is special, for an argument such as "poster [draft].jpg".
func formatLiteralPattern(pattern string) string {
	return strings.ReplaceAll(api.EscapePattern(pattern), `\*`, "*")
}

func isAmbiguousPattern(pattern string) bool { return formatLiteralPattern(pattern) != pattern }

// AddLiteralPatterns returns patterns and their literal forms, for a selection that must omit no file.
func AddLiteralPatterns(patterns []string) []string {
	result := slices.Clone(patterns)
	for _, pattern := range patterns {
		if !strings.ContainsAny(pattern, `[\`) { // A question mark matches itself.
			continue
		}
		literal := []string{formatLiteralPattern(pattern)}
		if _, err := video.ParsePublicFiles(literal); err == nil { // The escapes may exceed the length limit.
			result = append(result, literal...)
		}
	}
	return result
}

// ResolveLiteralPatterns replaces each of patterns with its literal form if that selects one of files.
func ResolveLiteralPatterns(patterns []string, files []api.UnreferencedFile) []string {
	result := slices.Clone(patterns)
	for index, pattern := range patterns {
		if literal := formatLiteralPattern(pattern); literal != pattern && selectsAnyFile([]string{literal}, files) {
			result[index] = literal
		}
	}
	return result
}

func selectsAnyFile(patterns []string, files []api.UnreferencedFile) bool {
	selected, err := video.ParsePublicFiles(patterns)
	return err == nil && slices.ContainsFunc(files, func(file api.UnreferencedFile) bool { return selected.Contains(file.Path) })
}

// resolveArchivePatterns is ResolveLiteralPatterns for the files of s. It returns patterns if s has no content or is no tar archive.
func (s *Source) resolveArchivePatterns(patterns []string) ([]string, error) {
	if s.content == nil || !slices.ContainsFunc(patterns, isAmbiguousPattern) {
		return patterns, nil
	}
	header := make([]byte, min(s.Size, media.HeaderBytes))
	if err := track.ReadFull(s.content, header, 0); err != nil || !hlspackage.HasSignature(header) {
		return patterns, err
	}
	members, err := hlspackage.ListFiles(s.content, s.Size)
	files := make([]api.UnreferencedFile, len(members))
	for index, member := range members {
		files[index].Path = member.Path
	}
	return ResolveLiteralPatterns(patterns, files), err
}
