package gateway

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
// published. They stay unchanged if the files cannot be listed.
func (g *gateway) updateFileWarnings(ctx context.Context, record *api.Video) {
	index := slices.IndexFunc(record.Warnings, unreferencedWarningPattern.MatchString)
	if index < 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, warningsTimeout)
	defer cancel()
	placement, stored, err := g.catalog.GetCurrentPatterns(ctx, record.ID)
	if err != nil || len(stored.Patterns) == 0 || placement.GetPublicVersion().String() != record.Version {
		return
	}
	files, err := g.readPackageFiles(ctx, placement)
	selected, parseErr := video.ParseStoredPublicFiles(stored.Patterns)
	if err != nil || parseErr != nil || files.applyPatterns(stored.Patterns, stored.GetDenyList()) != nil {
		return
	}
	var warnings []string
	addWarning := func(files []api.UnreferencedFile, text string) {
		if len(files) > 0 {
			warnings = append(warnings, fmt.Sprintf("%d files, such as %q%s", len(files), files[0].Path, text))
		}
	}
	addWarning(slices.DeleteFunc(files.listSelected(selected), func(file api.UnreferencedFile) bool { return file.Public }),
		", are selected as public, but were hidden in this video before, so they stay hidden until they are published")
	addWarning(slices.DeleteFunc(files.unreferenced, func(file api.UnreferencedFile) bool { return selected.Contains(file.Path) }),
		unreferencedWarningPattern.FindStringSubmatch(record.Warnings[index])[1])
	record.Warnings = slices.Concat(record.Warnings[:index], warnings, record.Warnings[index+1:])
}
