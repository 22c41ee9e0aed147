package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// listLostHides returns the patterns that markers hide in all versions, and that the catalog's deny list lacks.
func listLostHides(state *catalog.VideoState, evidence *videoEvidence) (patterns []string) {
	stored := cmp.Or(state.DenyList, &video.DenyList{})
	// A list of a later incarnation has not been derived from the marked one.
	if marked := evidence.denyList; marked != nil && (stored.Incarnation > marked.Incarnation || video.SelectLaterDenyList(stored, marked) == marked) {
		for _, entry := range marked.Entries {
			if !slices.ContainsFunc(stored.Entries, func(other video.DenyEntry) bool {
				return other.Pattern == entry.Pattern && slices.Equal(other.Exceptions, entry.Exceptions)
			}) {
				patterns = append(patterns, entry.Pattern)
			}
		}
	}
	for _, hiding := range evidence.hidings {
		if !hiding.IsApplied {
			patterns = append(patterns, hiding.Patterns...)
		}
	}
	slices.Sort(patterns)
	return slices.DeleteFunc(slices.Compact(patterns), func(pattern string) bool {
		extended := *stored
		return extended.Hide([]string{pattern}, true) == nil && extended.HasSameContent(stored)
	})
}

// restrictToMarkedPatterns returns the stored patterns of a version without the files that a later marker omits. It publishes none.
func restrictToMarkedPatterns(merged *mergedVersion) []string {
	stored, marked := merged.stored, mergePatterns(merged.stored, merged)
	if marked.Order <= stored.PatternOrder || slices.Equal(marked.Patterns, stored.Patterns) {
		return stored.Patterns
	}
	included, excluded := marked.Patterns, []string(nil)
	if index := slices.IndexFunc(included, func(pattern string) bool { return video.HasExclusions([]string{pattern}) }); index >= 0 {
		included, excluded = included[:index], included[index+1:]
	}
	allowed, err := video.ParseStoredPublicFiles(included)
	if err != nil {
		return []string{}
	}
	return video.ExcludePatterns(video.RestrictPatterns(stored.Patterns, allowed), excluded)
}

func (s *Salvage) restrictPatterns(ctx context.Context, write *LostWrite) error {
	return s.catalog.EditPublicPatterns(ctx, write.ID, video.Precondition{}, func(_ context.Context, versions []catalog.VersionPatterns) error {
		for index := range versions {
			if version := &versions[index]; version.Record.Version != write.Version {
				continue
			} else if !slices.Equal(version.Patterns, write.previousPatterns) {
				return errors.New("a client has changed the public files meanwhile")
			} else {
				version.Patterns = write.Patterns
			}
		}
		return nil
	})
}
