package service

import (
	"context"
	"fmt"
	"regexp"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// unreferencedWarningPattern matches the warning of a manifest about its unreferenced files, and captures the text after their description.
var unreferencedWarningPattern = regexp.MustCompile(`^\d+ files, such as "(?:\\.|[^\\"])*"(, .* only if they are marked public)$`)

// updateFileWarnings makes the warnings of an upload name only the files that its patterns have not
// published, and those that were hidden before. They stay unchanged if the files cannot be listed.
func (s *Service) updateFileWarnings(ctx context.Context, record *api.Video) {
	ctx, cancel := context.WithTimeout(ctx, warningsTimeout)
	defer cancel()
	placement, stored, err := s.Catalog.GetCurrentPatterns(ctx, record.ID)
	if err != nil || len(stored.Patterns)+len(stored.GetDenyList().Entries) == 0 || placement.GetPublicVersion().String() != record.Version {
		return
	}
	files, err := s.readMarkedFiles(ctx, placement, stored)
	selected, parseErr := video.ParseStoredPublicFiles(stored.Patterns)
	if err != nil || parseErr != nil {
		return
	}
	warnings := slices.Clone(record.Warnings)
	addWarning := func(files []api.UnreferencedFile, isOmitted func(api.UnreferencedFile) bool, text string) {
		if files = slices.DeleteFunc(slices.Clone(files), isOmitted); len(files) > 0 {
			warnings = append(warnings, fmt.Sprintf("%d files, such as %q%s", len(files), files[0].Path, text))
		}
	}
	if index := slices.IndexFunc(warnings, unreferencedWarningPattern.MatchString); index >= 0 {
		text := unreferencedWarningPattern.FindStringSubmatch(warnings[index])[1]
		warnings = slices.Delete(warnings, index, index+1)
		addWarning(files.unreferenced, func(file api.UnreferencedFile) bool { return selected.Contains(file.Path) }, text)
	}
	isNotDenied := func(file api.UnreferencedFile) bool { return !file.Denied }
	addWarning(files.listSelected(selected), isNotDenied, ", are selected as public, but were hidden in this video before, so they stay hidden until they are published")
	addWarning(files.referenced, isNotDenied, ", were hidden in this video before, but a playlist references them, so every stream can fetch them")
	record.Warnings = warnings
}
