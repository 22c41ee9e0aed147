package dash

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// ErrNoMPD is returned for a video whose segments an MPD cannot describe.
var ErrNoMPD = errors.New("the video has no MPD")

var (
	errNotInMemory = errors.New("the playlist is not in the manifest")

	audioCodecPattern = regexp.MustCompile(`(?i)^(mp4a|ac-[34]|ec-3|opus|flac|alac|dts|mh[am])`)
	textCodecPattern  = regexp.MustCompile(`^(wvtt|stpp)`)
)

// ResourceReader returns the content of a resource.
type ResourceReader func(hls.Resource) (string, error)

// playlistTrack is a media playlist.
type playlistTrack struct {
	hls.Reference
	contentType, codecs string
	init                hls.Reference
	segments            []hls.Reference
	// captions are the EXT-X-MEDIA tags of the closed captions in a variant.
	captions []hls.Reference
}

// HasMPD reports whether m has an uploaded MPD, or playlists from which Render makes one. It stops at
// the first playlist that would need a disk read.
func HasMPD(m *manifest.Manifest) bool {
	if m.Package == nil {
		return !slices.ContainsFunc(m.Renditions, func(r manifest.Rendition) bool { return r.Init.Length == 0 && !r.IsText })
	} else if m.Package.MPDPath != "" {
		return true
	}
	readCount := 0
	_, err := readTracks(m, func(resource hls.Resource) (string, error) {
		if len(resource.Slices) > 0 {
			return "", errNotInMemory
		}
		readCount++
		return string(resource.Body), nil
	})
	return readCount > 0 && !errors.Is(err, ErrNoMPD)
}

func readPlaylist(playlistPath, text string) (*hls.Playlist, error) {
	playlist, err := hls.ParsePlaylist(playlistPath, text, manifest.MaxObjectCount)
	if err != nil {
		return nil, fmt.Errorf("%w: playlist %q: %w", ErrNoMPD, playlistPath, err)
	}
	return playlist, nil
}

func readTracks(m *manifest.Manifest, read ResourceReader) ([]*playlistTrack, error) {
	multivariant, err := readPlaylist("", string(hls.RenderMultivariant(m, "")))
	if err != nil {
		return nil, err
	}
	if hasMuxedAlternative(multivariant) {
		return nil, fmt.Errorf("%w: of its audio tracks, one is in the video's segments and another is not", ErrNoMPD)
	}
	tracks := listTracks(multivariant)
	for _, t := range tracks {
		resource, _ := hls.Resolve(m, t.Path)
		text, err := read(resource)
		if err == nil {
			err = t.readSegments(text)
		}
		if err == nil && t.init.Path != "" {
			err = t.checkInitSegment(m)
		}
		if err != nil {
			return nil, err
		} else if t.codecs == "" && t.contentType != "text" && len(tracks) > 1 {
			return nil, fmt.Errorf("%w: no CODECS attribute describes playlist %q", ErrNoMPD, t.Path)
		}
	}
	return tracks, nil
}

// hasMuxedAlternative reports whether an audio group has renditions both with and without a playlist of their own.
func hasMuxedAlternative(multivariant *hls.Playlist) bool {
	hasURI := map[string]bool{}
	for _, rendition := range multivariant.Renditions {
		if rendition.GetAttribute("TYPE") != "AUDIO" {
			continue
		}
		group, isSeparate := rendition.GetAttribute("GROUP-ID"), rendition.GetAttribute("URI") != ""
		if previous, found := hasURI[group]; found && previous != isSeparate {
			return true
		}
		hasURI[group] = isSeparate
	}
	return false
}

// ListOmissions returns a warning for each track or characteristic of uploaded playlists that their generated MPD lacks.
func ListOmissions(m *manifest.Manifest) (warnings []string) {
	if m.Format != manifest.FormatPackage || m.Package.MPDPath != "" || !HasMPD(m) {
		return nil
	}
	multivariant, _ := readPlaylist("", m.Package.Multivariant) // HasMPD has parsed it.
	for _, rendition := range multivariant.Renditions {
		name := rendition.GetAttribute("NAME")
		if _, otherTags := rendition.GetRoles(); rendition.GetAttribute("TYPE") == "VIDEO" && rendition.GetAttribute("DEFAULT") != "YES" && rendition.GetAttribute("URI") != "" {
			warnings = append(warnings, fmt.Sprintf("the alternative video %.64q is served only as HLS", name))
		} else if otherTags != nil {
			warnings = append(warnings, fmt.Sprintf("the generated MPD cannot express the characteristics %.200q of rendition %.64q", strings.Join(otherTags, ","), name))
		}
	}
	return warnings[:min(len(warnings), track.MaxTrackCount)]
}

// listTracks returns each media playlist once, the first variant's first, with its share of the variant's codecs.
func listTracks(multivariant *hls.Playlist) (tracks []*playlistTrack) {
	tracksByPath := map[string]*playlistTrack{}
	addTrack := func(reference hls.Reference, contentType string, codecs []string) *playlistTrack {
		if tracksByPath[reference.Path] == nil {
			tracksByPath[reference.Path] = &playlistTrack{Reference: reference, contentType: contentType, codecs: strings.Join(codecs, ",")}
			tracks = append(tracks, tracksByPath[reference.Path])
		}
		return tracksByPath[reference.Path]
	}
	captions := map[string][]hls.Reference{}
	for _, rendition := range multivariant.Renditions {
		if group := rendition.GetAttribute("GROUP-ID"); rendition.GetAttribute("TYPE") == "CLOSED-CAPTIONS" {
			captions[group] = append(captions[group], rendition)
		}
	}
	groups := map[[2]string][]hls.Reference{}
	for _, reference := range multivariant.References {
		if key := [2]string{reference.GetAttribute("TYPE"), reference.GetAttribute("GROUP-ID")}; !reference.IsVariant {
			groups[key] = append(groups[key], reference)
		}
	}
	for _, variant := range multivariant.References {
		if !variant.IsVariant {
			continue
		}
		videoCodecs, audioCodecs, textCodecs := splitCodecs(variant.GetAttribute("CODECS"))
		audioGroup := groups[[2]string{"AUDIO", variant.GetAttribute("AUDIO")}]
		isAudioOnly := len(videoCodecs) == 0 && len(audioCodecs) > 0
		if len(audioGroup) == 0 {
			videoCodecs = append(videoCodecs, audioCodecs...)
		}
		if !isAudioOnly {
			addTrack(variant, "video", videoCodecs).captions = captions[variant.GetAttribute("CLOSED-CAPTIONS")]
		}
		for _, audio := range audioGroup {
			addTrack(audio, "audio", audioCodecs[:min(len(audioCodecs), 1)])
		}
		addTrack(variant, "audio", audioCodecs)
		for _, text := range groups[[2]string{"SUBTITLES", variant.GetAttribute("SUBTITLES")}] {
			addTrack(text, "text", textCodecs)
		}
	}
	return tracks
}

func splitCodecs(list string) (video, audio, text []string) {
	for codec := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		switch {
		case audioCodecPattern.MatchString(codec):
			audio = append(audio, codec)
		case textCodecPattern.MatchString(codec):
			text = append(text, codec)
		default:
			video = append(video, codec)
		}
	}
	return video, audio, text
}

func (t *playlistTrack) readSegments(text string) error {
	playlist, err := readPlaylist(t.Path, text)
	if err != nil {
		return err
	}
	for _, reference := range playlist.References {
		switch reference.Kind {
		case hls.KindSegment:
			t.segments = append(t.segments, reference)
		case hls.KindInit:
			t.init = cmp.Or(t.init, reference)
			playlist.HasDiscontinuity = playlist.HasDiscontinuity || t.init != reference
		}
	}
	switch {
	case t.init.Path == "" && t.contentType != "text" || len(t.segments) == 0:
		return fmt.Errorf("%w: the segments of playlist %q are not fragmented MP4", ErrNoMPD, t.Path)
	case playlist.IsEncrypted || playlist.HasDiscontinuity:
		return fmt.Errorf("%w: playlist %q is encrypted or has discontinuities; upload the package with its own MPD", ErrNoMPD, t.Path)
	}
	return nil
}

// checkInitSegment examines only the bytes in the manifest, so that HasMPD and Render agree.
func (t *playlistTrack) checkInitSegment(m *manifest.Manifest) error {
	if start := resolveReference(m, t.init).Body; len(start) > 0 && !mp4.HasSignature(start) {
		return fmt.Errorf("%w: the init segment of playlist %q is not MP4", ErrNoMPD, t.Path)
	}
	return nil
}

// probeStart returns the media time at which t starts, which playlists do not state. It also sets missing codecs.
func (t *playlistTrack) probeStart(m *manifest.Manifest, read ResourceReader) (millis uint64, err error) {
	var data string
	for _, reference := range []hls.Reference{t.init, t.segments[0]} {
		resource := resolveReference(m, reference)
		content, err := read(resource.SelectRange(0, min(resource.Size(), track.MaxSegmentBytes)))
		if err != nil {
			return 0, err
		}
		data += content
	}
	reader := track.NewReader(strings.NewReader(data), int64(len(data)))
	movie, err := mp4.Demux(reader)
	if err != nil && t.codecs != "" { // Players tolerate more than the parser does.
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("%w: the first segment of playlist %q is not valid fragmented MP4", ErrNoMPD, t.Path)
	}
	var codecs []string
	for _, probed := range slices.Backward(movie.Tracks) {
		if len(probed.Samples) > 0 {
			probed.ConfigureFromSamples(reader)
			codecs, millis = slices.Insert(codecs, 0, probed.CodecString), uint64(math.Round(1000*max(probed.ToSeconds(probed.StartTime), 0)))
		}
	}
	t.codecs = cmp.Or(t.codecs, strings.Join(codecs, ","))
	if video, _, _ := splitCodecs(t.codecs); len(video) == 0 {
		t.contentType = "audio"
	}
	return millis, nil
}

func resolveReference(m *manifest.Manifest, reference hls.Reference) hls.Resource {
	resource, _ := hls.Resolve(m, reference.Path) // Ingest has checked every reference.
	if reference.Length > 0 {
		return resource.SelectRange(reference.Offset, reference.Length)
	}
	return resource
}
