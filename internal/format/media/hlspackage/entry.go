package hlspackage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// CheckEntry returns the error of Open if that cannot select an entry. It reads only playlists.
func CheckEntry(source io.ReaderAt, files []*File, entryPath string) error {
	_, _, _, err := newValidator(source, files).selectEntries(entryPath)
	return err
}

// selectEntries returns the MPD as entry too if the package has no playlist of the same title.
func (v *validator) selectEntries(entryPath string) (entry, mpd *File, isMultivariant bool, err error) {
	if entryPath != "" {
		return v.selectNamedEntries(entryPath)
	}
	entry, isMultivariant, err = v.findEntry()
	mpd = v.findMPD(entry)
	if mpd != nil && (errors.Is(err, track.ErrUnsupported) || errors.Is(err, track.ErrInvalid) || err == nil && v.isAuxiliaryPlaylist(entry, mpd)) {
		entry, isMultivariant, err = mpd, false, nil
	}
	if err == nil {
		err = v.checkAmbiguity(entry)
	}
	return entry, mpd, isMultivariant, err
}

// findEntry returns the multivariant playlist nearest to the root or, without one, the only media playlist.
// An interstitial is the entry only if no other playlist qualifies that is as near to the root.
func (v *validator) findEntry() (entry *File, isMultivariant bool, err error) {
	var multivariant, media, withInterstitials []*File
	for _, file := range v.Files {
		if !file.HasExtension(".m3u8", ".m3u") || file.IsExcludedAsEntry {
			continue
		}
		text, err := v.readPlaylist(file)
		if err != nil {
			return nil, false, err
		}
		if strings.Contains(text, "\n#EXT-X-STREAM-INF:") {
			multivariant = append(multivariant, file)
		} else {
			media = append(media, file)
		}
		if strings.Contains(text, "X-ASSET-") {
			withInterstitials = append(withInterstitials, file)
		}
	}
	v.playlistBytes = 0
	entry, isMultivariant, err = v.selectPlaylist(multivariant, media)
	isLinked := v.findLinkedPlaylists(withInterstitials)
	if !isLinked[entry] {
		return entry, isMultivariant, err
	}
	isExcluded := func(file *File) bool { return isLinked[file] }
	primary, isPrimaryMultivariant, err := v.selectPlaylist(slices.DeleteFunc(multivariant, isExcluded), slices.DeleteFunc(media, isExcluded))
	if err == nil && primary.GetDepth() <= entry.GetDepth() {
		entry, isMultivariant = primary, isPrimaryMultivariant
	}
	return entry, isMultivariant, nil
}

func (v *validator) selectPlaylist(multivariant, media []*File) (entry *File, isMultivariant bool, err error) {
	if len(multivariant) > 0 {
		entry = v.preferMasterPlaylist(v.findNearestToRoot(multivariant), multivariant)
		if enclosing := v.findEnclosingTitle(entry, multivariant, media); enclosing != nil {
			return enclosing, false, nil
		}
		return entry, true, nil
	}
	if len(media) == 0 {
		return nil, false, track.NewUnsupportedError(track.PackageCommand, "the tar archive has no .m3u8 playlist, MPD or MP4 file among its %d files", len(v.Files))
	}
	if len(media) > 1 {
		candidates := make([]string, len(media))
		for index, file := range media {
			candidates[index] = strconv.Quote(file.Path)
		}
		return nil, false, fmt.Errorf("%w; there are %d media playlists and no multivariant playlist", newAmbiguityError(candidates), len(media))
	}
	return media[0], false, nil
}
