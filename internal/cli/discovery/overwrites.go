package discovery

import (
	"cmp"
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

// FormatImportKey returns the argument of wasImported for a playlist or a media file, and "" for another file.
// The numbered segments of a series share one, unless they could be videos of their own.
func FormatImportKey(name string) string {
	switch {
	case IsPlaylist(name) || HasVideoExtension(name):
		return name
	case hasExtension(name, segmentExtensions...):
		return cmp.Or(FormatSeriesName(name), name)
	}
	return ""
}

// checkOneEncoding fails if some of the served media files were overwritten after importedAt, and others were not.
// An added rendition overwrites none. No age tells a corrected segment from an encoder that has stopped.
func checkOneEncoding(members []Member, importedAt time.Time, wasImported func(key string) bool) error {
	hasReferences := slices.ContainsFunc(members, func(member Member) bool { return member.IsReferenced })
	var earlier, later []string
	hasLaterPlaylist := false
	for _, member := range members {
		switch isLater := member.IsLaterThan(importedAt); {
		case hasReferences && !member.IsReferenced || FormatImportKey(member.Name) == "":
		case IsPlaylist(member.Name):
			hasLaterPlaylist = hasLaterPlaylist || isLater
		case isLater:
			later = append(later, member.Name)
		default:
			earlier = append(earlier, member.Name)
		}
	}
	// An unchanged playlist references no new file.
	index := slices.IndexFunc(later, func(name string) bool {
		return hasReferences && !hasLaterPlaylist || wasImported(FormatImportKey(name))
	})
	if index < 0 || len(earlier) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %q was overwritten after its import, but %q was not", ErrMayBeMixed, later[index], earlier[0])
}
