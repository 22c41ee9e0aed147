package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// maxPatternsBodyBytes holds the JSON of 100,000 patterns of the greatest length.
const maxPatternsBodyBytes = 40 << 20

func (g *gateway) getPublicFiles(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, stored, err := g.catalog.GetCurrentPatterns(request.Context(), id)
	if err != nil {
		return err
	}
	files, err := g.readPackageFiles(request.Context(), placement)
	if err == nil {
		err = files.applyPatterns(stored.Patterns)
	}
	if err != nil {
		return err
	}
	list := api.PublicFiles{
		VideoID: id, Version: placement.GetPublicVersion().String(), Revision: formatPatternRevision(stored),
		Patterns: append([]string{}, stored.Patterns...), Unreferenced: files.unreferenced,
		// Neither v0.6.0 nor a marker distinguishes a track edit from the upload of a title over another version.
		MayBeInherited: files.isTitle && !placement.CreatedAt.Equal(placement.FirstCreatedAt),
		HasPredecessor: !placement.CreatedAt.Equal(placement.FirstCreatedAt),
	}
	if video.HasExclusions(stored.Patterns) || video.HasDigests(stored.Patterns) { // The API has no syntax for these.
		list.Patterns = files.buildPatterns()
	}
	return writeJSON(writer, http.StatusOK, list)
}

func formatPatternRevision(version *catalog.VersionPatterns) string {
	return strconv.FormatInt(version.GetRevision(), 10)
}

// readPatterns decodes the request into body, of which patterns is a field.
func readPatterns(writer http.ResponseWriter, request *http.Request, body any, patterns *[]string, parse func([]string) (*video.PublicFiles, error)) (*video.PublicFiles, error) {
	if err := readLimitedJSON(writer, request, maxPatternsBodyBytes, body); err != nil {
		return nil, err
	}
	if *patterns == nil {
		return nil, api.NewProblem(http.StatusBadRequest, "patterns is missing, expected a list, which may be empty")
	}
	selected, err := parse(*patterns)
	if err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return selected, nil
}

func (g *gateway) putPublicFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	var update api.PublicFilesUpdate
	selected, err := readPatterns(writer, request, &update, &update.Patterns, video.ParseLongPublicFiles)
	if err != nil {
		return err
	}
	timeout := optionalListingTimeout
	_, sizeErr := video.ParsePublicFiles(update.Patterns)
	if update.Additive || sizeErr != nil {
		timeout = fileListingTimeout
	}
	lister, err := g.newFileLister(request.Context(), timeout)
	if err != nil {
		return err
	}
	editVersions := func(ctx context.Context, versions []catalog.VersionPatterns) error {
		if revision := formatPatternRevision(&versions[0]); update.IfRevision != "" && update.IfRevision != revision {
			return fmt.Errorf("%w: if_revision is %.40q, but the public files of video %q have revision %q", video.ErrPreconditionFailed, update.IfRevision, id, revision)
		} else if err := video.CheckNewPatterns(update.Patterns, versions[0].Patterns); err != nil {
			return api.NewProblem(http.StatusBadRequest, "%s", err)
		} else if update.Additive {
			return addPublicFiles(ctx, lister, &versions[0], selected)
		}
		err := withdrawFromRetained(ctx, lister, versions, selected)
		versions[0].Patterns, versions[0].IsExplicit = update.Patterns, true
		if err == nil && sizeErr != nil { // The list is stored as the files that it selects.
			versions[0].Patterns = []string{}
			return addPublicFiles(ctx, lister, &versions[0], selected)
		}
		return err
	}
	if update.Additive {
		err = g.catalog.EditPublicPatterns(request.Context(), id, precondition, editVersions)
	} else {
		err = g.catalog.RestrictFiles(request.Context(), id, precondition, update.Patterns, editVersions)
	}
	if err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func addPublicFiles(ctx context.Context, lister *fileLister, version *catalog.VersionPatterns, selected *video.PublicFiles) error {
	files, err := lister.listFiles(ctx, version)
	if err != nil || files.publishFiles(selected) == 0 {
		return err
	}
	var isExact bool
	if version.Patterns, isExact = lister.encodePublicFiles(files); !isExact {
		return api.NewProblem(http.StatusBadRequest, "the paths of the public files of video %q would exceed the limits of a list: publish whole directories", version.Record.ID)
	}
	return nil
}

// withdrawFromRetained hides in the retained versions what public, the next list of the current version, omits.
// A file that the current version neither has nor selected stays public, unless public is empty.
func withdrawFromRetained(ctx context.Context, lister *fileLister, versions []catalog.VersionPatterns, public *video.PublicFiles) error {
	previous, err := video.ParseStoredPublicFiles(versions[0].Patterns)
	if err != nil || len(versions) == 1 {
		return err
	}
	current, err := lister.listFilesForTakedown(ctx, &versions[0])
	coversAllPaths, isCurrent := err != nil || public.CountPatterns() == 0, map[string]bool{}
	if !coversAllPaths {
		for _, file := range slices.Concat(current.unreferenced, current.referenced) {
			isCurrent[file.Path] = true
		}
	}
	withdrawFiles := func(files []api.UnreferencedFile, isListed func(filePath string) bool) (changedCount int) {
		return setPublic(files, func(filePath string) bool {
			return (coversAllPaths || isCurrent[filePath] || previous.Contains(filePath)) && !isListed(filePath)
		}, false)
	}
	for index := 1; index < len(versions); index++ {
		version := &versions[index]
		if version.IsExplicit = true; len(version.Patterns) == 0 {
			continue
		}
		if files, err := lister.listFilesForTakedown(ctx, version); err != nil || !coversAllPaths && files.exceedsMatchLimit(versions[0].Patterns) {
			version.Patterns = video.RestrictPatterns(version.Patterns, public)
		} else if withdrawFiles(files.unreferenced, public.Contains)+withdrawFiles(files.referenced, public.HasLiteral) > 0 {
			version.Patterns, _ = lister.encodePublicFiles(files) // Inexact patterns hide more files.
		}
	}
	return nil
}
