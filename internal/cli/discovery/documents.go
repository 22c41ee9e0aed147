package discovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// document is a playlist, an MPD, or a chapter or asset list.
type document struct {
	path  string
	parse hls.LinkParser
	// links has the referenced paths that exist, with the parser of each that is a document.
	links map[string]hls.LinkParser
	// mediaPlaylists are the paths of a multivariant playlist's renditions.
	mediaPlaylists []string
	// variants are the result of hlspackage.ListMainVariants.
	variants []string
	// trackKeys identify the segment lists of a media playlist or an MPD, except for subtitles.
	trackKeys []string
	// mainTrackKeys omits an MPD's tracks that other titles may share: audio beside video, and shorter periods such as an intro.
	mainTrackKeys []string
	// segmentPaths are the files that hold one segment of several, or an initialization section.
	segmentPaths []string
	// isAuxiliary marks a playlist of subtitles, images or I-frames, which is no title by itself.
	isAuxiliary     bool
	isMediaPlaylist bool
	isEncrypted     bool
	// headerPath is the file of a media playlist that declares its tracks: the first init segment or segment.
	headerPath string
	// seconds is the duration of a media playlist.
	seconds float64
	err     error
}

// documentSet has the documents of a tree by path.
type documentSet map[string]*document

// readDocuments fails if any document is unreadable, because the files that it references would pass for other titles.
func readDocuments(ctx context.Context, source Source, t *tree) (documentSet, error) {
	documents := documentSet{}
	var queue []*document
	addDocument := func(filePath string, parse hls.LinkParser) {
		if parse != nil && documents[filePath] == nil {
			documents[filePath] = &document{path: filePath, parse: parse, links: map[string]hls.LinkParser{}}
			queue = append(queue, documents[filePath])
		}
	}
	for _, member := range t.members {
		if IsPlaylist(member.Path) {
			addDocument(member.Path, hls.VisitLinks)
		}
	}
	for len(queue) > 0 {
		batch := queue
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentRequests)
		for _, d := range batch {
			group.Go(func() error {
				data, err := source.ReadStart(ctx, t.files[d.path], hlspackage.MaxPlaylistBytes)
				if err == nil {
					d.parseText(string(data), t)
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		queue = nil
		for _, d := range batch {
			for target, parse := range d.links {
				addDocument(target, parse)
			}
		}
	}
	return documents, nil
}

func (d *document) parseText(text string, t *tree) {
	var err error
	if hasExtension(d.path, ".mpd") {
		err = d.parseMPD(text, t)
	} else if d.parse(text, func(uri string, parse hls.LinkParser) { d.addLink(uri, parse, t) }); IsPlaylist(d.path) {
		err = d.parsePlaylist(text, t)
	}
	if err != nil {
		d.err = fmt.Errorf("playlist %q: %w", d.path, err)
	}
}

// addLink matches the end of an absolute URL, which makes its playlist invalid, so that its targets fail with it.
func (d *document) addLink(uri string, parse hls.LinkParser, t *tree) {
	target, err := hls.ResolveURI(d.path, uri)
	for start := 1; err != nil && start < len(uri) && !t.hasFile(target); start++ {
		if uri[start-1] == '/' && len(uri)-start <= 4*hlspackage.MaxPathBytes {
			target, _ = hls.ResolveURI(d.path, uri[start:])
		}
	}
	if t.hasFile(target) {
		d.links[target] = parse
	}
}

func (d *document) parsePlaylist(text string, t *tree) error {
	playlist, err := hls.ParsePlaylist(d.path, text, maxTreeFileCount)
	if err != nil {
		return err
	}
	d.isMediaPlaylist, d.isEncrypted = !playlist.IsMultivariant, playlist.IsEncrypted
	playlist.References = slices.DeleteFunc(playlist.References, func(reference hls.Reference) bool { return reference.IsOptional && !t.hasFile(reference.Path) })
	for _, reference := range playlist.References {
		if d.seconds += reference.Seconds; !t.hasFile(reference.Path) {
			return fmt.Errorf("it lists %.200q, which is missing", reference.Path)
		} else if reference.Kind == hls.KindPlaylist {
			d.mediaPlaylists, d.links[reference.Path] = append(d.mediaPlaylists, reference.Path), hls.VisitLinks
		} else if d.headerPath == "" && (reference.Kind == hls.KindInit || reference.Kind == hls.KindSegment) {
			d.headerPath = reference.Path
		}
	}
	d.variants = hlspackage.ListMainVariants(playlist)
	d.addTrack(playlist.References, true, t)
	d.isAuxiliary = playlist.IsIFramesOnly || len(playlist.References) > 0 && !playlist.IsMultivariant && d.trackKeys == nil
	if d.isMediaPlaylist && !playlist.HasEndList {
		return errors.New("it has no EXT-X-ENDLIST, so it may still be written")
	}
	return nil
}

func (d *document) parseMPD(text string, t *tree) error {
	tracks, err := dash.ListReferences(d.path, text, t.hasFile, maxTreeFileCount)
	isVideo := func(track *dash.Representation) bool { return !track.IsAudioOnly && !track.IsText && !track.IsPreview }
	hasVideo, longestSeconds := false, 0.0
	for index := range tracks {
		track := &tracks[index]
		hasVideo, longestSeconds = hasVideo || isVideo(track), max(longestSeconds, track.EndSeconds-track.StartSeconds)
	}
	for index := range tracks {
		track := &tracks[index]
		d.addTrack(track.References, isVideo(track) == hasVideo && track.EndSeconds-track.StartSeconds >= longestSeconds, t)
		for _, reference := range track.References {
			d.links[reference.Path] = nil
		}
	}
	return err
}

// isMediaSegment reports whether reference is a segment of video or audio.
func isMediaSegment(reference hls.Reference) bool {
	return reference.Kind == hls.KindSegment && !hasExtension(reference.Path, ".vtt", ".webvtt", ".jpg", ".jpeg", ".png")
}

func (d *document) addTrack(references []hls.Reference, isMain bool, t *tree) {
	var paths, wholePaths []string
	var ranges [][2]int64
	var rangeBytes, fileBytes int64
	for _, reference := range references {
		switch {
		case reference.Kind == hls.KindInit && reference.Length == 0:
			d.segmentPaths = append(d.segmentPaths, reference.Path)
		case !isMediaSegment(reference):
		case reference.Length == 0:
			paths, wholePaths = append(paths, reference.Path), append(wholePaths, reference.Path)
		default:
			if len(paths) == 0 || paths[len(paths)-1] != reference.Path {
				fileBytes += t.files[reference.Path].Size
			}
			paths, ranges = append(paths, reference.Path), append(ranges, [2]int64{reference.Offset, reference.Length})
			rangeBytes += reference.Length
		}
	}
	if len(wholePaths) > 1 {
		d.segmentPaths = append(d.segmentPaths, wholePaths...)
	}
	if paths == nil {
		return
	}
	// Ranges tell clips of one recording apart. Those that omit only headers and indexes equal a reference to the file.
	if isWhole := 10*rangeBytes >= 9*fileBytes; isWhole {
		ranges = nil
	}
	key := fmt.Sprint("\x00", xxh3.Hash128(fmt.Appendf(nil, "%q %d", slices.Compact(paths), ranges)))
	if d.trackKeys = append(d.trackKeys, key); isMain {
		d.mainTrackKeys = append(d.mainTrackKeys, key)
	}
}

// addReachablePaths adds filePath and everything that it references, directly or not, to paths.
func (s documentSet) addReachablePaths(paths map[string]bool, filePath string) {
	for queue := []string{filePath}; len(queue) > 0; queue = queue[1:] {
		if d := s[queue[0]]; d != nil && !paths[d.path] {
			for target := range d.links {
				queue = append(queue, target)
			}
		}
		paths[queue[0]] = true
	}
}

// findError returns the error of entry or of one of its media playlists.
func (s documentSet) findError(entry *document) error {
	for _, filePath := range append([]string{entry.path}, entry.mediaPlaylists...) {
		if s[filePath].err != nil {
			return s[filePath].err
		}
	}
	return nil
}

func (t *tree) checkPaths(paths iter.Seq[string]) error {
	for filePath := range paths {
		if t.ambiguousPaths[filePath] {
			return fmt.Errorf("keys with different content have the path %q once empty segments and dot segments are removed", filePath)
		}
	}
	return nil
}
