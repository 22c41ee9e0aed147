package hlspackage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// Directory is a validated package: every URI that a player can reach names a file in it.
type Directory struct {
	// Files are in archive order.
	Files []*File
	// Multivariant is the entry playlist, with URIs relative to the root.
	Multivariant string
	// MultivariantFile is nil if Multivariant was generated for a single media playlist.
	MultivariantFile *File
	// DurationMillis and SegmentCount describe the first variant.
	DurationMillis, SegmentCount int
	Warnings                     []string
	MPDPath                      string
}

type validator struct {
	Directory
	source                        io.ReaderAt
	filesByPath                   map[string]*File
	playlistBytes                 int64
	referenceCount, playlistCount int
	hasInternalKey                bool
	media                         mediaReader
	// mediaStartSeconds is the first decode time of the first variant, if that is fragmented MP4.
	mediaStartSeconds *float64
	subtitlePlaylists []subtitlePlaylist
}

func newValidator(source io.ReaderAt, files []*File) *validator {
	v := &validator{Directory: Directory{Files: files}, source: source, filesByPath: make(map[string]*File, len(files))}
	v.media = mediaReader{source: source, remainingBytes: maxTotalPlaylistBytes}
	for _, file := range files {
		v.filesByPath[file.Path] = file
		v.media.remainingBytes += maxMediaPassCount * file.Size
	}
	return v
}

// Open validates the files of an archive, and serves the playlist or MPD at entryPath. If that is empty, the entry must be unambiguous.
func Open(source io.ReaderAt, files []*File, entryPath string) (*Directory, error) {
	return newValidator(source, files).openDirectory(entryPath)
}

func (v *validator) openDirectory(entryPath string) (*Directory, error) {
	entry, err := v.addEntries(entryPath)
	if err == nil {
		v.prepareSubtitles()
		err = v.checkCompression()
	}
	if err = cmp.Or(v.media.err, err); err != nil {
		return nil, err
	}
	if v.hasInternalKey {
		v.Warnings = append(v.Warnings, "segments are encrypted with a key that is in the directory, so every viewer can read the key")
	}
	if unreferenced := slices.DeleteFunc(slices.Clone(v.Files), func(file *File) bool { return file.isReferenced }); len(unreferenced) > 0 {
		v.Warnings = append(v.Warnings, fmt.Sprintf("%d files, such as %q, are stored but not reachable from the entry playlist %q, so viewers can fetch them only if they are marked public", len(unreferenced), unreferenced[0].Path, entry.Path))
	}
	return &v.Directory, nil
}

// addEntries adds the entry playlist and the MPD, of which one may be missing, and returns the first.
func (v *validator) addEntries(entryPath string) (*File, error) {
	entry, mpd, isMultivariant, err := v.selectEntries(entryPath)
	switch {
	case err != nil:
	case entry == mpd:
		return mpd, v.addMPD(mpd)
	case isMultivariant:
		v.MultivariantFile, err = entry, v.addMultivariant(entry)
	default:
		err = v.addOnlyMediaPlaylist(entry)
	}
	if err == nil && mpd != nil && v.isOtherTitle(entry, mpd) {
		v.Warnings = append(v.Warnings, fmt.Sprintf("the MPD %q is stored but not served: it has other segments and another duration than %q", mpd.Path, entry.Path))
	} else if err == nil && mpd != nil {
		err = v.addOptionalMPD(mpd)
	}
	return entry, err
}

func (v *validator) readPlaylist(file *File) (string, error) {
	if v.playlistBytes += file.Size; file.Size > MaxPlaylistBytes || v.playlistBytes > maxTotalPlaylistBytes {
		return "", newTooLargeError("playlist %q has %d bytes, expected at most %d, and %d in all playlists", file.Path, file.Size, MaxPlaylistBytes, maxTotalPlaylistBytes)
	}
	data := make([]byte, file.Size)
	err := track.ReadFull(v.source, data, file.Offset)
	return string(data), err
}

// peekText is readPlaylist without a charge to playlistBytes.
func (v *validator) peekText(file *File) (string, error) {
	defer func(byteCount int64) { v.playlistBytes = byteCount }(v.playlistBytes)
	return v.readPlaylist(file)
}

// peekPlaylist marks no file. It returns nil after an error, which parsePlaylist reports.
func (v *validator) peekPlaylist(file *File) *hls.Playlist {
	if text, err := v.peekText(file); err == nil {
		if playlist, err := hls.ParsePlaylist(file.Path, text, maxReferenceCount); err == nil {
			return playlist
		}
	}
	return nil
}

// parsePlaylist also checks that each referenced file exists and contains its byte range.
func (v *validator) parsePlaylist(file *File) (playlist *hls.Playlist, text string, err error) {
	file.Kind, file.isReferenced = hls.KindPlaylist, true
	if text, err = v.readPlaylist(file); err != nil {
		return nil, "", err
	}
	playlist, err = hls.ParsePlaylist(file.Path, text, maxReferenceCount-v.referenceCount)
	if err != nil {
		return nil, "", describeParseError(file, err)
	}
	if err := v.checkReferences(file, playlist.References); err != nil {
		return nil, "", err
	}
	v.referenceCount += len(playlist.References)
	v.hasInternalKey = v.hasInternalKey || playlist.HasInternalKey
	for _, reference := range playlist.References {
		if v.containsRange(reference) {
			v.filesByPath[reference.Path].isReferenced = true
		}
	}
	return playlist, text, nil
}

func describeParseError(file *File, err error) error {
	if errors.Is(err, hls.ErrTooManyReferences) {
		return newTooLargeError("the playlists have more than %d URIs", maxReferenceCount)
	}
	return newInvalidError("playlist %q: %v", file.Path, err)
}

func (v *validator) containsRange(reference hls.Reference) bool {
	target := v.filesByPath[reference.Path]
	return target != nil && max(reference.Offset+reference.Length, 1) <= target.Size
}

// checkReferences accepts a URI without content if players do not load it.
func (v *validator) checkReferences(file *File, references []hls.Reference) error {
	for _, reference := range references {
		switch target := v.filesByPath[reference.Path]; {
		case reference.IsOptional || v.containsRange(reference):
		case target == nil:
			return newInvalidError("playlist %q lists %.200q, which is missing", file.Path, reference.Path)
		default:
			return newInvalidError("%q is truncated: it has %d bytes, but playlist %q needs %d", target.Path, target.Size, file.Path, max(reference.Offset+reference.Length, 1))
		}
	}
	return nil
}

func (v *validator) addMultivariant(entry *File) error {
	if entry.Size > maxMultivariantBytes {
		return newTooLargeError("the multivariant playlist %q has %d bytes, expected at most %d", entry.Path, entry.Size, maxMultivariantBytes)
	}
	playlist, text, err := v.parsePlaylist(entry)
	if err != nil {
		return err
	}
	if playlist.LacksCodecs {
		v.Warnings = append(v.Warnings, fmt.Sprintf("a variant in %q has no CODECS attribute, so players cannot skip it if they lack its codec", entry.Path))
	}
	// Variants come first, so that rendition 0 is the first variant.
	for _, isVariant := range []bool{true, false} {
		for _, reference := range playlist.References {
			target := v.filesByPath[reference.Path]
			if target == entry {
				return newInvalidError("the multivariant playlist %q lists itself", entry.Path)
			}
			if reference.Kind == hls.KindPlaylist && reference.IsVariant == isVariant && target.Kind != hls.KindPlaylist {
				if _, err := v.addMediaPlaylist(target); err != nil {
					return err
				}
			}
		}
	}
	v.Multivariant = hls.RewriteURIs(text, func(uri string) string {
		resolved, _ := hls.ResolveURI(entry.Path, uri) // ParsePlaylist has checked every URI.
		return hls.EscapePath(resolved)
	})
	return nil
}

func (v *validator) addOnlyMediaPlaylist(file *File) error {
	segments, err := v.addMediaPlaylist(file)
	peakBitrate, _ := hls.ComputeBitrates(segments)
	v.Multivariant = fmt.Sprintf("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s\n", peakBitrate, hls.EscapePath(file.Path))
	return err
}

func (v *validator) addMediaPlaylist(file *File) (segments []hls.SegmentSize, err error) {
	playlist, _, err := v.parsePlaylist(file)
	if err != nil {
		return nil, err
	}
	if playlist.IsMultivariant || !playlist.HasEndList {
		return nil, newInvalidError("%q is not a complete media playlist that ends with EXT-X-ENDLIST", file.Path)
	}
	if playlist.EmptySegmentError != nil {
		return nil, describeParseError(file, playlist.EmptySegmentError)
	}
	file.Rendition = v.playlistCount
	segments, err = v.addRendition(file, playlist.References, 0, playlist.IsIFramesOnly)
	playlist.References = slices.DeleteFunc(playlist.References, func(reference hls.Reference) bool { return reference.IsOptional && !v.containsRange(reference) })
	if hasContent := slices.ContainsFunc(playlist.References, isSegment); err == nil && (len(segments) == 0 || !hasContent && file.Rendition == 0) {
		err = newInvalidError("playlist %q has no segments other than gaps", file.Path)
	} else if err == nil && hasContent {
		v.inspectPlaylist(file, playlist)
	}
	if file.Rendition == 0 {
		v.SegmentCount = len(segments)
		for _, segment := range segments {
			v.DurationMillis += int(segment.Duration.Milliseconds())
		}
	}
	return segments, err
}

// addRendition marks the segments that file lists from seconds on. If isSecondary, it skips the files of earlier
// renditions: an I-frame playlist addresses parts of segments, which must not split the segments' objects.
func (v *validator) addRendition(file *File, references []hls.Reference, seconds float64, isSecondary bool) (segments []hls.SegmentSize, err error) {
	rendition := v.playlistCount
	v.playlistCount++
	for _, reference := range references {
		if reference.Kind != hls.KindSegment && reference.Kind != hls.KindInit {
			continue
		}
		target := v.filesByPath[reference.Path]
		if reference.IsOptional && !v.containsRange(reference) {
			target, reference.Length = &File{}, 0 // A gap has only a duration.
		}
		listed := Range{Offset: reference.Offset, Length: cmp.Or(reference.Length, target.Size), Kind: reference.Kind}
		if reference.Kind == hls.KindSegment {
			listed.StartMillis = uint32(math.Round(1000 * seconds))
			if seconds += reference.Seconds; seconds > track.MaxDuration.Seconds() {
				return nil, track.NewTooLargeError(track.SplitCommand, "playlist %q is longer than %.0f s", file.Path, track.MaxDuration.Seconds())
			}
			listed.DurationMillis = uint32(math.Round(1000*seconds)) - listed.StartMillis
			segments = append(segments, hls.SegmentSize{ByteCount: listed.Length, Duration: time.Duration(listed.DurationMillis) * time.Millisecond})
		}
		target.isReferenced = true
		if target.Kind == hls.KindPlaylist || (isSecondary && target.Kind != hls.KindOther && target.Rendition != rendition) {
			continue
		}
		if target.Kind != hls.KindSegment {
			target.Kind, target.Rendition = reference.Kind, rendition
		}
		target.Ranges = append(target.Ranges, listed)
	}
	return segments, nil
}
