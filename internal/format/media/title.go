package media

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	maxTitleFileCount = 200_000
	// hashConcurrency suffices for a ladder whose top rendition has a third of the bytes. Each hash holds one segment.
	hashConcurrency = 3
)

// titleBuilder packages separate video, audio and subtitle files as one ladder (journal/titles.md).
type titleBuilder struct {
	hlspackage.Directory
	// tracks are the served ones of allTracks, which keeps the order of the parts.
	tracks, allTracks []*titleTrack
	extentsByPart     map[*hlspackage.File]extentVisitor
	moviesByPart      map[*hlspackage.File]*parsedMovie
	// legacyParts get the conversions, the timing and the subtitle languages of v0.6.0, which stored them.
	legacyParts                map[*hlspackage.File]bool
	listedParts                []manifest.Part
	hasDependentSegments       bool
	sampleCount, subtitleBytes int
	// implicitStreamParts have a setting without a stream, which selects their only audio or subtitle track.
	implicitStreamParts []string
}

// partError is an error in one part of a title.
type partError struct {
	part *hlspackage.File
	err  error
}

func (e *partError) Error() string { return fmt.Sprintf("part %q: %v", e.part.Path, e.err) }
func (e *partError) Unwrap() error { return e.err }

// buildTitle takes the files of the archive, of which parts is a subset. The one at settingsPath, if any, has the settings.
func buildTitle(source io.ReaderAt, files, parts []*hlspackage.File, settingsPath string, legacyParts map[*hlspackage.File]bool) (_ *titleBuilder, err error) {
	if len(parts) > maxPartCount {
		return nil, fmt.Errorf("%w: the directory has %d media and subtitle files and no playlist, expected at most %d parts of one title", ErrTooLarge, len(parts), maxPartCount)
	}
	b := &titleBuilder{extentsByPart: map[*hlspackage.File]extentVisitor{}, moviesByPart: map[*hlspackage.File]*parsedMovie{}, legacyParts: legacyParts}
	for _, file := range parts {
		if err := b.parsePart(source, file); err != nil {
			return nil, &partError{file, err}
		}
	}
	b.findCopySources(parts)
	var settings TitleSettings
	for _, file := range files {
		if manifest.GetTrackHash(file.Path) != "" {
			return nil, fmt.Errorf("%w: the path %q is in the reserved directory %s", ErrInvalid, file.Path, manifest.TrackDirectory)
		} else if file.Path == settingsPath {
			if settings, err = ReadTitleSettings(io.NewSectionReader(source, file.Offset, file.Size), file.Path); err != nil {
				return nil, err
			}
		} else if !slices.Contains(parts, file) {
			b.Files = append(b.Files, file)
		} else if err := b.addPart(source, file); err != nil {
			return nil, &partError{file, err}
		} else {
			b.listedParts = append(b.listedParts, manifest.Part{Path: file.Path, Size: int(file.Size)})
		}
	}
	if len(b.Files) > 0 {
		b.Warnings = append(b.Warnings, fmt.Sprintf("%d files, such as %q, are no tracks, so viewers can fetch them only if they are marked public", len(b.Files), b.Files[0].Path))
	}
	if err := b.omitRepeatedAudio(settings); err != nil {
		return nil, err
	}
	if err := b.applySettings(settings); err != nil {
		return nil, err
	}
	b.orderTracks()
	if err := b.checkTracks(); err != nil {
		return nil, err
	}
	b.warnAboutEquivalentVideos()
	return b, b.hashTracks()
}

// layOutParts lays out an uploaded title. See OpenRestored for isRestored.
func layOutParts(source io.ReaderAt, files, parts []*hlspackage.File, isRestored bool) (_ layout, err error) {
	settingsPath := SettingsPath
	if !isRestored {
		if settingsPath, err = findSettingsPath(files, parts); err != nil {
			return layout{}, err
		}
	}
	b, err := buildTitle(source, files, parts, settingsPath, nil)
	if err != nil {
		return layout{}, err
	}
	b.resolveLanguageConflicts(nil)
	result, err := b.layOutTitle(source, files)
	result.refusal = b.checkNewParts(selectEveryPart)
	return result, err
}

func (b *titleBuilder) layOutTitle(source io.ReaderAt, files []*hlspackage.File) (layout, error) {
	if err := b.checkDurations(selectEveryPart, maxStoredSpreadSeconds); err != nil {
		return layout{}, err
	}
	if err := b.alignTrackEnds(); err != nil {
		return layout{}, err
	}
	presentation, playlistPaths := manifest.Manifest{HasDependentSegments: b.hasDependentSegments}, []string{}
	for index, t := range b.tracks {
		playlist, err := t.assignPaths(index, b.DurationMillis)
		if err != nil {
			return layout{}, err
		} else if !slices.Contains(playlistPaths, playlist.Path) {
			b.Files = append(b.Files, playlist)
		}
		// Tracks with equal files can differ in their playlists.
		if !slices.ContainsFunc(b.tracks[:index], func(other *titleTrack) bool { return other.hash == t.hash }) {
			b.Files = append(b.Files, t.files...)
		}
		if t.silence != nil && !slices.ContainsFunc(b.Files, func(file *hlspackage.File) bool { return file.Path == t.silence.Path }) {
			b.Files = append(b.Files, t.silence)
		}
		presentation.Renditions, playlistPaths = append(presentation.Renditions, t.Rendition), append(playlistPaths, playlist.Path)
	}
	b.Multivariant = string(hls.RenderLadder(&presentation, func(index int) string { return playlistPaths[index] }))
	result := layOutDirectory(source, &b.Directory)
	result.audioIdentities = b.listAudioIdentities()
	result.template.Format, result.template.Package.Parts = manifest.FormatTitle, b.listedParts
	result.visitExtents = func(visit func(extent) error) error { return b.visitExtents(files, result.template.Package, visit) }
	return result, nil
}

// orderTracks sorts by rank, and the videos by bitrate.
func (b *titleBuilder) orderTracks() {
	slices.SortStableFunc(b.tracks, func(x, y *titleTrack) int {
		if x.IsVideo() && y.IsVideo() {
			return cmp.Compare(x.AverageBitrate, y.AverageBitrate)
		}
		if x.IsAudioOnly && y.IsAudioOnly { // Unless roles tell otherwise, the audio of a video file is the original and the default.
			return cmp.Or(compareFlags(x.isNotDefault, y.isNotDefault), min(x.Roles.GetRank(), x.maxRank)-min(y.Roles.GetRank(), y.maxRank), compareFlags(y.isMuxedAudio, x.isMuxedAudio))
		}
		return x.GetRank() - y.GetRank()
	})
}

func (b *titleBuilder) checkTracks() error {
	fileCount := 0
	if b.tracks[0].IsText {
		return fmt.Errorf("%w: the title has no video or audio file", ErrInvalid)
	}
	for _, t := range b.tracks {
		if fileCount += len(t.files); fileCount > maxTitleFileCount || len(b.tracks) > 2*maxPartCount {
			return fmt.Errorf("%w: the title has more than %d tracks or %d segments", ErrTooLarge, 2*maxPartCount, maxTitleFileCount)
		}
	}
	return nil
}

// checkNewParts applies the rules that parts which an earlier release has stored may break.
func (b *titleBuilder) checkNewParts(isNew func(*hlspackage.File) bool) error {
	for _, t := range b.allTracks {
		if parsed := b.moviesByPart[t.part]; parsed != nil && parsed.movie.Refusal != nil && isNew(t.part) {
			return &partError{t.part, parsed.movie.Refusal}
		}
	}
	return b.checkDurations(isNew, toleratedEarlyEndSeconds)
}

func selectEveryPart(*hlspackage.File) bool { return true }

func areEquivalentVideos(x, y *manifest.Rendition) bool {
	return x.Codecs == y.Codecs && x.Height == y.Height && max(x.AverageBitrate, y.AverageBitrate) < min(x.AverageBitrate, y.AverageBitrate)*5/4
}

// warnAboutEquivalentVideos finds what are more likely episodes of equal length than renditions. It follows orderTracks.
func (b *titleBuilder) warnAboutEquivalentVideos() {
	for index, t := range b.tracks[1:] {
		if lower := b.tracks[index]; t.IsVideo() && areEquivalentVideos(&t.Rendition, &lower.Rendition) {
			b.Warnings = append(b.Warnings, fmt.Sprintf("%q and %q have the same resolution and codec and a similar bitrate; players switch between them, so store them as separate videos if their content differs", lower.part.Path, t.part.Path))
			return
		}
	}
}

// hashTracks follows orderTracks, and starts the largest video before the others.
func (b *titleBuilder) hashTracks() error {
	var group errgroup.Group
	group.SetLimit(hashConcurrency)
	for _, t := range slices.Backward(b.tracks) {
		group.Go(t.computeHash)
	}
	return group.Wait()
}

func (t *titleTrack) computeHash() (err error) {
	if t.hash == "" {
		t.hash, err = hashFiles(t.files...)
	}
	return err
}

// assignPaths moves the files to a directory named by the hash of their content, and returns their playlist.
// Such a path means the same bytes in every version, so an edit of another track keeps its cache key.
func (t *titleTrack) assignPaths(rendition, titleMillis int) (*hlspackage.File, error) {
	files := t.listServedFiles()
	references := make([]hls.Reference, len(files))
	for index, file := range files {
		references[index] = hls.Reference{Path: file.Path, Kind: file.Kind, Seconds: float64(file.Ranges[0].DurationMillis) / 1000}
	}
	if t.IsText {
		references[0].Kind, references[0].Seconds = hls.KindSegment, float64(titleMillis)/1000
	}
	playlist := hlspackage.NewGeneratedFile("", hls.RenderReferences(references))
	playlistHash, err := hashFiles(playlist) // It can depend on the other tracks' duration.
	if err != nil {
		return nil, err
	}
	playlist.Kind, playlist.Path = hls.KindPlaylist, playlistHash[:16]+".m3u8"
	for _, file := range append([]*hlspackage.File{playlist}, files...) {
		file.Path, file.Rendition = manifest.TrackDirectory+t.hash+"/"+file.Path, rendition
	}
	return playlist, nil
}

func hashFiles(files ...*hlspackage.File) (string, error) {
	hash := sha256.New()
	var content []byte
	for _, file := range files {
		content = slices.Grow(content[:0], int(file.Size))[:file.Size]
		if err := track.ReadFull(file.Generated, content, 0); err != nil {
			return "", err
		}
		fmt.Fprintln(hash, file.Path, file.Size)
		hash.Write(content)
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil)), nil
}
