package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// maxStoredHiddenBytes bounds the list of hidden files in a receipt.
const maxStoredHiddenBytes = 64 << 10

func (g *gateway) postHiddenFiles(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	patterns, selected, err := readPatterns(writer, request)
	if err != nil {
		return err
	}
	ctx, hider := request.Context(), g.newFileHider()
	result, unlisted := api.HiddenFiles{}, api.HiddenFiles{Hidden: []api.UnreferencedFile{}, Unlisted: true}
	err = g.catalog.EditPublicPatterns(ctx, id, precondition, func(ctx context.Context, versions []catalog.VersionPatterns) (err error) {
		result.Hidden, err = hider.hideFiles(ctx, versions, selected.Contains)
		if encoded, _ := json.Marshal(result); len(encoded) <= maxStoredHiddenBytes {
			setStoredBody(ctx, result)
		} else {
			setStoredBody(ctx, unlisted)
		}
		return err
	})
	if errors.Is(err, catalog.ErrRebuilding) && precondition == (video.Precondition{}) {
		if result, err = unlisted, g.catalog.HideDuringRebuild(ctx, id, patterns); err == nil {
			setStoredBody(ctx, result)
			err = g.catalog.RecordResponse(ctx, id)
		}
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, result)
}

// fileHider reads the files of each version once, however often an edit starts again.
type fileHider struct {
	*gateway
	filesByVersion map[video.Version][]api.UnreferencedFile
}

func (g *gateway) newFileHider() *fileHider {
	return &fileHider{gateway: g, filesByVersion: map[video.Version][]api.UnreferencedFile{}}
}

// hideFiles replaces the patterns of versions so that they omit the selected files, and returns those that were public.
func (h *fileHider) hideFiles(ctx context.Context, versions []catalog.VersionPatterns, isSelected func(filePath string) bool) ([]api.UnreferencedFile, error) {
	hidden, isListed := []api.UnreferencedFile{}, map[string]bool{}
	for index := range versions {
		files, err := h.listFiles(ctx, &versions[index])
		if err != nil {
			return nil, err
		}
		isChanged := false
		for fileIndex := range files {
			if file := &files[fileIndex]; file.Public && isSelected(file.Path) {
				if file.Public, isChanged = false, true; !isListed[file.Path] {
					hidden, isListed[file.Path] = append(hidden, *file), true
				}
			}
		}
		if isChanged {
			versions[index].Patterns = api.BuildPublicPatterns(files)
		}
	}
	return hidden, nil
}

// listFiles returns no files for a version that has no patterns or has been removed.
func (h *fileHider) listFiles(ctx context.Context, version *catalog.VersionPatterns) ([]api.UnreferencedFile, error) {
	public, err := video.ParseStoredPublicFiles(version.Patterns)
	if err != nil || len(version.Patterns) == 0 {
		return nil, err
	}
	files, found := h.filesByVersion[version.Record.Version]
	if !found {
		placement, err := h.catalog.GetVersion(ctx, version.Record.Reference())
		if err == nil {
			files, err = h.listUnreferenced(ctx, placement, nil)
		}
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return nil, err
		}
		h.filesByVersion[version.Record.Version] = files
	}
	for index := range files {
		files[index].Public = public.Contains(files[index].Path)
	}
	return files, nil
}
