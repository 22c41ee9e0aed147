package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/references"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// maxPatternsBodyBytes holds the JSON of the longest valid list of patterns.
	maxPatternsBodyBytes = 4 << 20
	fileListingTimeout   = time.Minute
)

func (g *gateway) getPublicFiles(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := g.catalog.GetVideo(request.Context(), id)
	if err != nil {
		return err
	}
	patterns, err := g.catalog.GetPublicPatterns(request.Context(), placement.Reference())
	if err != nil {
		return err
	}
	list := api.PublicFiles{VideoID: id, Version: placement.GetPublicVersion().String(), Patterns: append([]string{}, patterns...)}
	if list.Unreferenced, err = g.listUnreferenced(request.Context(), placement, patterns); err != nil {
		return err
	}
	if video.HasExclusions(patterns) { // Clients get only patterns that they can send back.
		list.Patterns = api.BuildPublicPatterns(list.Unreferenced)
	}
	return writeJSON(writer, http.StatusOK, list)
}

// listUnreferenced may be called for every stored video, so it reads behind playback and bypasses
// the table of open versions.
func (g *gateway) listUnreferenced(ctx context.Context, placement *video.Placement, patterns []string) ([]api.UnreferencedFile, error) {
	public, err := video.ParseStoredPublicFiles(patterns)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fileListingTimeout)
	defer cancel()
	priority := fetch.Priority{Background: true, Download: true}
	layout, err := g.reader.ReadManifest(ctx, placement, priority)
	if err != nil {
		return nil, err
	}
	unreferenced, err := references.FindUnreferenced(layout.Manifest, references.NewResourceReader(func(index int) (*buffer.Buffer, error) {
		return g.reader.ReadObject(ctx, placement, layout, index, priority)
	}))
	files := make([]api.UnreferencedFile, 0, len(unreferenced))
	if len(unreferenced) == 0 {
		return files, err
	}
	for _, file := range layout.Manifest.Package.Files {
		if unreferenced[file.Path] {
			resource, _ := hls.Resolve(layout.Manifest, file.Path)
			files = append(files, api.UnreferencedFile{Path: file.Path, Size: resource.Size(), Public: public.Contains(file.Path)})
		}
	}
	return files, nil
}

func readPatterns(writer http.ResponseWriter, request *http.Request) ([]string, *video.PublicFiles, error) {
	var body api.PublicPatterns
	if err := readLimitedJSON(writer, request, maxPatternsBodyBytes, &body); err != nil {
		return nil, nil, err
	}
	if body.Patterns == nil {
		return nil, nil, api.NewProblem(http.StatusBadRequest, "patterns is missing, expected a list, which may be empty")
	}
	selected, err := video.ParsePublicFiles(body.Patterns)
	if err != nil {
		return nil, nil, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	return body.Patterns, selected, nil
}

func (g *gateway) putPublicFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	patterns, public, err := readPatterns(writer, request)
	if err != nil {
		return err
	}
	hider := g.newFileHider()
	err = g.catalog.EditPublicPatterns(request.Context(), id, precondition, func(ctx context.Context, versions []catalog.VersionPatterns) error {
		previousPatterns := versions[0].Patterns
		if versions[0].Patterns = patterns; len(previousPatterns) == 0 || len(versions) == 1 {
			return nil
		}
		previous, err := video.ParseStoredPublicFiles(previousPatterns)
		if err == nil { // What the current version withdraws is hidden in the retained ones.
			_, err = hider.hideFiles(ctx, versions[1:], func(filePath string) bool { return previous.Contains(filePath) && !public.Contains(filePath) })
		}
		return err
	})
	if err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
