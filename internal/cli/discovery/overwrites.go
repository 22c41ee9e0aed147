package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// ErrMayBeMixed is wrapped by the result of Title.CheckOverwrite.
var ErrMayBeMixed = errors.New("it may be a mixture of two encodings, so its video was kept")

func (w *walker) setOverwriteCheck(title *Title) {
	if len(title.Members) < 2 || w.isMarkedComplete(title) {
		return
	}
	title.CheckOverwrite = func(ctx context.Context, importedAt time.Time, importedKeyCount int, wasImported func(string) bool) error {
		listsSegments := func(member Member) (bool, error) {
			if hasExtension(member.Name, ".mpd") {
				return true, nil
			}
			data, err := w.source.ReadStart(ctx, member.File, hlspackage.MaxPlaylistBytes)
			return err == nil && listsMediaSegments(member.Path, string(data)), err
		}
		if err := checkOneEncoding(title.Members, importedAt, importedKeyCount, wasImported, listsSegments); err != nil || !slices.ContainsFunc(title.Members, func(member Member) bool { return isRecent(member.File) }) {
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

// listsMediaSegments reports whether text may be a media playlist of video or audio.
func listsMediaSegments(filePath, text string) bool {
	playlist, err := hls.ParsePlaylist(filePath, text, maxTreeFileCount)
	return err != nil || !playlist.IsIFramesOnly && slices.ContainsFunc(playlist.References, isMediaSegment)
}

// checkOneEncoding fails if a served media file or a list of segments was overwritten or exchanged after importedAt, and another media file was not.
// An added rendition removes and overwrites none, apart from an MPD. No age tells a correction from a writer that has stopped.
func checkOneEncoding(members []Member, importedAt time.Time, importedKeyCount int, wasImported func(key string) bool, listsSegments func(Member) (bool, error)) error {
	hasReferences := slices.ContainsFunc(members, func(member Member) bool { return member.IsReferenced })
	var earlier, later, laterPlaylists []Member
	isKeyKept := map[string]bool{}
	for _, member := range members {
		if key := FormatImportKey(member.Name); key != "" && wasImported(key) {
			isKeyKept[key] = true
		}
		switch isLater := member.IsLaterThan(importedAt); {
		case hasReferences && !member.IsReferenced:
		case isLater && IsPlaylist(member.Name):
			laterPlaylists = append(laterPlaylists, member)
		case isLater:
			later = append(later, member)
		case !IsPlaylist(member.Name) && FormatImportKey(member.Name) != "":
			earlier = append(earlier, member)
		}
	}
	if len(earlier) == 0 {
		return nil
	}
	newMixtureError := func(overwritten Member) error {
		return fmt.Errorf("%w: %q was overwritten after its import, but %q was not", ErrMayBeMixed, overwritten.Name, earlier[0].Name)
	}
	// A receipt of v0.8.0 has no key of a segment.
	hasUnknownKeys := slices.ContainsFunc(earlier, func(member Member) bool { return !wasImported(FormatImportKey(member.Name)) })
	for _, member := range later {
		// An unchanged playlist references no new file.
		if key := FormatImportKey(member.Name); key != "" && (hasReferences && len(laterPlaylists) == 0 || hasUnknownKeys || wasImported(key)) {
			return newMixtureError(member)
		}
	}
	for _, playlist := range laterPlaylists {
		if !wasImported(playlist.Name) || hasExtension(playlist.Name, ".mpd") && len(later) > 0 {
			continue
		} else if isMixed, err := listsSegments(playlist); err != nil {
			return err
		} else if isMixed {
			return newMixtureError(playlist)
		}
	}
	if index := slices.IndexFunc(later, func(member Member) bool { return FormatImportKey(member.Name) != "" }); index >= 0 && len(isKeyKept) < importedKeyCount {
		return fmt.Errorf("%w: %q has replaced other files after its import, but %q has remained", ErrMayBeMixed, later[index].Name, earlier[0].Name)
	}
	return nil
}
