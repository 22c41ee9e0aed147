package discovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrMayBeMixed is wrapped by the result of Title.CheckOverwrite.
var ErrMayBeMixed = errors.New("it may be a mixture of two encodings, so its video was kept")

func (w *walker) setOverwriteCheck(title *Title) {
	if len(title.Members) < 2 || w.isMarkedComplete(title) {
		return
	}
	title.CheckOverwrite = func(ctx context.Context, importedAt time.Time, wasImported func(string) bool) error {
		if err := checkOneEncoding(title.Members, importedAt, wasImported); err != nil || !slices.ContainsFunc(title.Members, func(member Member) bool { return isRecent(member.File) }) {
			return err
		}
		directory := getDirectory(title.Name)
		_, err := w.writeChecks.GetOrLoad(directory, func() ([]string, error) { return w.observeWrites(ctx, directory) })
		if errors.Is(err, ErrMayBeIncomplete) {
			return fmt.Errorf("%w: its directory is being written", ErrMayBeMixed)
		}
		return err
	}
}

// checkOneEncoding fails if some of the served media files were overwritten after importedAt, and others were not.
// An added rendition overwrites none. No age tells a corrected segment from an encoder that has stopped.
func checkOneEncoding(members []Member, importedAt time.Time, wasImported func(name string) bool) error {
	hasReferences := slices.ContainsFunc(members, func(member Member) bool { return member.IsReferenced })
	var earlier, later []string
	isEarlierSeries, hasOverwrittenPlaylist := map[string]bool{}, map[string]bool{}
	for _, member := range members {
		switch isLater := member.IsLaterThan(importedAt); {
		case hasReferences && !member.IsReferenced:
		case IsPlaylist(member.Name):
			if isLater && wasImported(member.Name) {
				hasOverwrittenPlaylist[getDirectory(member.Name)] = true
			}
		case !HasVideoExtension(member.Name) && !hasExtension(member.Name, segmentExtensions...):
		case isLater:
			later = append(later, member.Name)
		default:
			earlier, isEarlierSeries[FormatSeriesName(member.Name)] = append(earlier, member.Name), true
		}
	}
	index := slices.IndexFunc(later, func(name string) bool {
		if HasVideoExtension(name) {
			return wasImported(name)
		}
		// wasImported knows only playlists and video files.
		series := FormatSeriesName(name)
		return series != "" && isEarlierSeries[series] || hasOverwrittenPlaylist[getDirectory(name)]
	})
	if index < 0 || len(earlier) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %q was overwritten after its import, but %q was not", ErrMayBeMixed, later[index], earlier[0])
}
