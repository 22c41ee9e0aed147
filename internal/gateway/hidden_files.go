package gateway

import (
	"context"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// maxHidingPassCount bounds the passes over a video's versions while other writes publish the same files.
const maxHidingPassCount = 5

func (g *gateway) postHiddenFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	patterns, selected, err := readPatterns(writer, request)
	if err != nil {
		return err
	}
	hidden, err := g.hideFiles(request, id, precondition, selected.Contains)
	if errors.Is(err, catalog.ErrRebuilding) && precondition == (video.Precondition{}) {
		if err = g.catalog.HideDuringRebuild(request.Context(), id, patterns); err == nil {
			return writeJSON(writer, http.StatusOK, api.HiddenFiles{Hidden: []api.UnreferencedFile{}, Unlisted: true})
		}
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, api.HiddenFiles{Hidden: hidden})
}

// hideWithdrawnFiles hides, in every version, what the current version's patterns select and next does not.
func (g *gateway) hideWithdrawnFiles(request *http.Request, id string, precondition video.Precondition, next *video.PublicFiles) error {
	current, retained, err := g.catalog.ListVersions(request.Context(), id)
	if err != nil || current == nil || len(retained) == 0 {
		return err
	}
	patterns, err := g.catalog.GetPublicPatterns(request.Context(), current.Reference())
	if err != nil || len(patterns) == 0 {
		return err
	}
	previous, err := video.ParseStoredPublicFiles(patterns)
	if err == nil {
		_, err = g.hideFiles(request, id, precondition, func(filePath string) bool { return previous.Contains(filePath) && !next.Contains(filePath) })
	}
	return err
}

// hideFiles hides the selected files in every version that streams can reach, and returns those that were public.
func (g *gateway) hideFiles(request *http.Request, id string, precondition video.Precondition, isSelected func(filePath string) bool) (hidden []api.UnreferencedFile, err error) {
	err = g.catalog.RunRepeatableWrite(request.Context(), id, func(ctx context.Context) (err error) {
		hidden, err = g.hideInAllVersions(request.WithContext(ctx), id, precondition, isSelected)
		return err
	})
	return hidden, err
}

// hideInAllVersions ends with a pass that changes nothing, because a concurrent conversion copies patterns.
func (g *gateway) hideInAllVersions(request *http.Request, id string, precondition video.Precondition, isSelected func(filePath string) bool) ([]api.UnreferencedFile, error) {
	hidden, isListed := []api.UnreferencedFile{}, map[string]bool{}
	for range maxHidingPassCount {
		current, records, err := g.findVersions(request, id)
		if err != nil {
			return nil, err
		} else if err := precondition.Check(current); err != nil {
			return nil, err
		} else if current != nil {
			records = append(records, *current) // It is last, so that a retry of hideWithdrawnFiles selects the same files.
		}
		isChanged := false
		for index := range records {
			files, err := g.hideInVersion(request.Context(), &records[index], isSelected)
			if err != nil {
				return nil, err
			}
			for _, file := range files {
				if isChanged = true; !isListed[file.Path] {
					hidden, isListed[file.Path] = append(hidden, file), true
				}
			}
		}
		if !isChanged {
			return hidden, nil
		}
	}
	return nil, api.NewProblem(http.StatusServiceUnavailable, "concurrent writes keep publishing the files of video %q", id)
}

func (g *gateway) hideInVersion(ctx context.Context, record *video.Record, isSelected func(filePath string) bool) (hidden []api.UnreferencedFile, err error) {
	patterns, err := g.catalog.GetPublicPatterns(ctx, record.Reference())
	if err != nil || len(patterns) == 0 {
		return nil, err
	}
	placement, err := g.catalog.GetVersion(ctx, record.Reference())
	if errors.Is(err, catalog.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	files, err := g.listUnreferenced(ctx, placement, patterns)
	for index := range files {
		if file := &files[index]; file.Public && isSelected(file.Path) {
			file.Public = false
			hidden = append(hidden, *file)
		}
	}
	if err != nil || len(hidden) == 0 {
		return nil, err
	}
	return hidden, g.catalog.SwapPublicPatterns(ctx, record, patterns, api.BuildPublicPatterns(files))
}
