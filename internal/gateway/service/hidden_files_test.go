package service

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

// editedVideo runs the edits of public files on a catalog, with the files of each version in memory.
type editedVideo struct {
	*testing.T
	store  *catalog.Catalog
	lister *fileLister
	// isUpgrading makes the edits, and the reads, those of a cluster with a gateway of v0.7.0.
	isUpgrading bool
}

func newEditedVideo(t *testing.T) *editedVideo {
	return &editedVideo{T: t, store: memoryetcd.Start(t, 1).Connect(), lister: &fileLister{filesByVersion: map[video.Version]*packageFiles{}}}
}

func (v *editedVideo) uploadVersion(paths []string, patterns ...string) *video.Record {
	record, files := catalogtest.NewRecord("film", 1), &packageFiles{}
	for _, filePath := range slices.Sorted(slices.Values(paths)) {
		files.unreferenced = append(files.unreferenced, api.UnreferencedFile{Path: filePath})
	}
	require.NoError(v, v.store.BeginUpload(v.Context(), record.Reference(), record.Homes[:]))
	_, err := v.store.CommitUploadWithOptions(v.Context(), record, catalog.CommitOptions{PublicPatterns: patterns, RetainReplacedFor: time.Hour})
	require.NoError(v, err)
	v.lister.filesByVersion[record.Version] = files
	return record
}

func (v *editedVideo) runEdit(run func(context.Context, *fileEditor) error) error {
	return v.store.EditFiles(v.Context(), "film", video.Precondition{}, func(ctx context.Context, edit *catalog.FileEdit) error {
		edit.CanExtendDenyList = !v.isUpgrading
		return run(ctx, &fileEditor{v.lister, edit})
	})
}

func (v *editedVideo) hideFiles(patterns ...string) error {
	return v.runEdit(func(ctx context.Context, editor *fileEditor) error {
		_, err := editor.hideCheckedPatterns(ctx, patterns)
		return err
	})
}

func (v *editedVideo) updateFiles(update api.PublicFilesUpdate) {
	selected, err := video.ParsePublicFiles(update.Patterns)
	require.NoError(v, err)
	require.NoError(v, v.runEdit(func(ctx context.Context, editor *fileEditor) error {
		return editor.applyUpdate(ctx, &update, selected, false)
	}))
}

func (v *editedVideo) listServedPaths(record *video.Record) (paths []string) {
	served, err := v.store.GetServedFiles(v.Context(), record.Reference())
	if v.isUpgrading {
		patterns, _ := v.store.GetPublicPatterns(v.Context(), record.Reference())
		served, err = video.ParseStoredPublicFiles(patterns)
	}
	require.NoError(v, err)
	for _, file := range v.lister.filesByVersion[record.Version].unreferenced {
		if served.Contains(file.Path) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// The model has the access of each file of each version, and the paths that no upload may publish.
func TestEditsOfPublicFilesFollowTheModel(t *testing.T) {
	allPaths := []string{"a.jpg", "b.jpg", "c.vtt", "cafe\u0301.jpg", "s/1.jpg", "s/[2].jpg", "s/t/3.jpg"}
	allPatterns := []string{"a.jpg", "b.jpg", "c.vtt", "cafe\u0301.jpg", "s/1.jpg", `s/\[2].jpg`, "s", "s/t/", "*.jpg", "s/*.jpg", "*"}
	for seed := range uint64(200) {
		random, v := rand.New(rand.NewPCG(seed, 0)), newEditedVideo(t)
		v.isUpgrading = seed%4 == 0
		drawSubset := func(items []string, probability float64) []string {
			return slices.DeleteFunc(slices.Clone(items), func(string) bool { return random.Float64() > probability })
		}
		var current *video.Record
		var steps []string
		isPublic, isDenied, mayBeDenied := map[*video.Record]map[string]bool{}, map[string]bool{}, map[string]bool{}
		var records []*video.Record
		for len(steps) < 25 {
			patterns, kind := drawSubset(allPatterns, 0.15), random.IntN(6)
			selected, err := video.ParsePublicFiles(patterns)
			require.NoError(t, err)
			steps = append(steps, fmt.Sprintf("%s %q", []string{"upload", "hide", "publish", "set", "rollback", "keep"}[kind], patterns))
			switch {
			case kind == 0 || current == nil:
				paths := drawSubset(allPaths, 0.7)
				current = v.uploadVersion(paths, patterns...)
				records, isPublic[current] = append(records, current), map[string]bool{}
				for _, filePath := range paths {
					isPublic[current][filePath] = selected.Contains(filePath) && !isDenied[filePath] && (!mayBeDenied[filePath] || slices.Contains(v.listServedPaths(current), filePath))
				}
			case kind == 1:
				composed := make([]string, len(patterns))
				for index, pattern := range patterns {
					composed[index] = norm.NFC.String(pattern)
				}
				if err := v.hideFiles(composed...); err != nil {
					require.Equal(t, http.StatusUnprocessableEntity, ToProblem(err).Status)
					break
				}
				for _, filePath := range slices.DeleteFunc(slices.Clone(allPaths), func(filePath string) bool { return !selected.Contains(filePath) }) {
					isDenied[filePath] = !v.isUpgrading
					for _, files := range isPublic {
						if files[filePath] {
							files[filePath] = false
						}
					}
				}
			case kind == 4:
				current = records[random.IntN(len(records))]
				_, _, err := v.store.RollBack(t.Context(), current.Reference(), video.Precondition{}, time.Hour)
				require.NoError(t, err)
			default:
				v.updateFiles(api.PublicFilesUpdate{Patterns: patterns, Additive: kind != 3, KeepHidden: kind == 5})
				for _, filePath := range allPaths {
					_, isCurrent := isPublic[current][filePath]
					switch isSelected := selected.Contains(filePath); {
					case isSelected && isCurrent && kind == 5:
						isServed := !mayBeDenied[filePath] || slices.Contains(v.listServedPaths(current), filePath)
						isPublic[current][filePath] = isPublic[current][filePath] || !isDenied[filePath] && isServed
					case isSelected && isCurrent:
						isPublic[current][filePath], isDenied[filePath], mayBeDenied[filePath] = true, false, false
					case isSelected && kind != 5 && isDenied[filePath]:
						isDenied[filePath], mayBeDenied[filePath] = false, true // That depends on the entry which hides it.
					case !isSelected && kind == 3:
						for record, files := range isPublic {
							// Another file is withdrawn if the previous list of the current version selected it.
							if files[filePath] && (isCurrent || len(patterns) == 0 || !slices.Contains(v.listServedPaths(record), filePath)) {
								files[filePath], isDenied[filePath] = false, !v.isUpgrading
							}
						}
					}
				}
			}
			for index, record := range records {
				expected := slices.DeleteFunc(slices.Sorted(maps.Keys(isPublic[record])), func(filePath string) bool { return !isPublic[record][filePath] })
				require.ElementsMatch(t, expected, v.listServedPaths(record), "seed %d, version %d, after %v", seed, index, steps)
			}
		}
	}
}

func TestHideOfUnmatchedPatternChangesNothing(t *testing.T) {
	v := newEditedVideo(t)
	v.uploadVersion([]string{"old.jpg"})
	record := v.uploadVersion([]string{"poster.jpg"}, "*")
	require.Equal(t, []string{"*.png", "cover.jpg"}, ToProblem(v.hideFiles("poster.jpg", "cover.jpg", "old.jpg", "*.png")).Unmatched)
	require.Equal(t, []string{"poster.jpg"}, v.listServedPaths(record))
}

func TestRepeatedHideChecksThePatternsOfAHideDuringARebuild(t *testing.T) {
	v := newEditedVideo(t)
	record := v.uploadVersion([]string{"cafe\u0301.jpg", "poster.jpg"}, "*")
	require.NoError(t, v.store.HideDuringRebuild(t.Context(), "film", []string{"caf\u00e9.jpg", "postr.jpg"}))
	require.Equal(t, []string{"poster.jpg"}, v.listServedPaths(record))
	require.Equal(t, []string{"postr.jpg"}, ToProblem(v.hideFiles("caf\u00e9.jpg", "postr.jpg")).Unmatched)
}

func TestTakedownsStayExactWithManyStoredExclusions(t *testing.T) {
	var paths, excluded []string
	for index := range 10_000 {
		if excluded = append(excluded, fmt.Sprintf("still-%d.*", index)); index <= 100 {
			paths = append(paths, fmt.Sprintf("%03d.jpg", index))
		}
	}
	v, stored := newEditedVideo(t), video.ExcludePatterns([]string{"*"}, excluded)
	retained := v.uploadVersion(append(paths, "still-7.jpg"), stored...)
	v.uploadVersion(paths, stored...)
	require.Equal(t, []string{"000.jpeg"}, ToProblem(v.hideFiles("000.jpeg")).Unmatched)
	v.updateFiles(api.PublicFilesUpdate{Patterns: []string{"000.jpg"}})
	require.Equal(t, []string{"000.jpg"}, v.listServedPaths(retained))
}

func TestDenyListOfManyFiles(t *testing.T) {
	paths := []string{"poster.jpg"}
	for index := range 30_000 {
		paths = append(paths, fmt.Sprintf("thumbnails/%020d.jpg", index))
	}
	v := newEditedVideo(t)
	record := v.uploadVersion(paths, "*")
	require.NoError(t, v.hideFiles(paths[1:14_001]...))
	require.ErrorIs(t, v.hideFiles(paths[14_001:16_001]...), video.ErrDenyListFull)
	require.Len(t, v.listServedPaths(record), len(paths)-14_000)
	v.updateFiles(api.PublicFilesUpdate{Patterns: []string{}})
	next := v.uploadVersion(append(paths, "cast.jpg"), "*")
	require.Equal(t, []string{"cast.jpg"}, v.listServedPaths(next))
	v.updateFiles(api.PublicFilesUpdate{Patterns: []string{"thumbnails"}, Additive: true})
	require.Len(t, v.listServedPaths(next), len(paths))
	require.Empty(t, v.listServedPaths(record))
}
