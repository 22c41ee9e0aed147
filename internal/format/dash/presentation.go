package dash

import (
	"cmp"
	"errors"
	"fmt"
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

// noMPDWarningPrefix is stored in manifests, so it must not change.
const noMPDWarningPrefix = "only HLS players can play this package: "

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
	// hasAmbiguousCodec marks audio whose variant lists several audio codecs.
	hasAmbiguousCodec bool
}

// HasMPD reports whether m has an uploaded MPD, or playlists from which Render makes one. It stops at
// the first playlist that would need a disk read, and relies on ListOmissions for the rest.
func HasMPD(m *manifest.Manifest) bool {
	if m.Package == nil {
		return !slices.ContainsFunc(m.Renditions, func(r manifest.Rendition) bool { return r.Init.Length == 0 && !r.IsText })
	} else if m.Package.MPDPath != "" {
		return true
	} else if slices.ContainsFunc(m.Warnings, func(warning string) bool { return strings.HasPrefix(warning, noMPDWarningPrefix) }) {
		return false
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
	tracks, _ := omitAudioVariants(listTracks(multivariant))
	hasSeparateAudio := slices.ContainsFunc(tracks, func(t *playlistTrack) bool { return t.contentType == "audio" })
	if hasMuxedAlternative(multivariant) || hasSeparateAudio && slices.ContainsFunc(tracks, (*playlistTrack).isMuxed) {
		return nil, fmt.Errorf("%w: of its audio tracks, one is in the video's segments and another is not", ErrNoMPD)
	}
	for _, t := range tracks {
		resource, _ := hls.Resolve(m, t.Path)
		text, err := read(resource)
		if err == nil {
			err = t.readSegments(m, text)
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

func (t *playlistTrack) isMuxed() bool {
	video, audio, _ := splitCodecs(t.codecs)
	return len(video) > 0 && len(audio) > 0
}

// omitAudioVariants removes the audio-only variants beside muxed ones, which DASH players would play at the same time.
func omitAudioVariants(tracks []*playlistTrack) (kept, omitted []*playlistTrack) {
	hasMuxedVariant := slices.ContainsFunc(tracks, (*playlistTrack).isMuxed)
	for _, t := range tracks {
		if hasMuxedVariant && t.IsVariant && t.contentType == "audio" {
			omitted = append(omitted, t)
		} else {
			kept = append(kept, t)
		}
	}
	return kept, omitted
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
// If Render can make no MPD although HasMPD expects one, it returns the warning that corrects HasMPD.
func ListOmissions(m *manifest.Manifest, read ResourceReader) (warnings []string, err error) {
	if m.Format != manifest.FormatPackage || m.Package.MPDPath != "" || !HasMPD(m) {
		return nil, nil
	}
	if _, err := Render(m, read); errors.Is(err, ErrNoMPD) {
		return []string{noMPDWarningPrefix + err.Error()}, nil
	} else if err != nil {
		return nil, err
	}
	multivariant, _ := readPlaylist("", m.Package.Multivariant) // HasMPD has parsed it.
	_, omitted := omitAudioVariants(listTracks(multivariant))
	for _, t := range omitted {
		warnings = append(warnings, fmt.Sprintf("the audio-only variant %q is served only as HLS", t.Path))
	}
	for _, rendition := range multivariant.Renditions {
		name := rendition.GetAttribute("NAME")
		if _, otherTags := rendition.GetRoles(); rendition.GetAttribute("TYPE") == "VIDEO" && rendition.GetAttribute("DEFAULT") != "YES" && rendition.GetAttribute("URI") != "" {
			warnings = append(warnings, fmt.Sprintf("the alternative video %.64q is served only as HLS", name))
		} else if otherTags != nil {
			warnings = append(warnings, fmt.Sprintf("the generated MPD cannot express the characteristics %.200q of rendition %.64q", strings.Join(otherTags, ","), name))
		}
	}
	return warnings[:min(len(warnings), track.MaxTrackCount)], nil
}

// listTracks returns each media playlist once for each name and language, the first variant's first, with its share of the variant's codecs.
func listTracks(multivariant *hls.Playlist) (tracks []*playlistTrack) {
	type trackKey struct{ path, name, language string }
	tracksByKey := map[trackKey]*playlistTrack{}
	addTrack := func(reference hls.Reference, contentType string, codecs []string) *playlistTrack {
		variantKey := trackKey{path: reference.Path}
		key := variantKey
		if first := tracksByKey[variantKey]; !reference.IsVariant && (first == nil || !first.IsVariant) {
			key.name, key.language = reference.GetAttribute("NAME"), reference.GetAttribute("LANGUAGE")
		}
		if tracksByKey[key] == nil {
			tracksByKey[key] = &playlistTrack{Reference: reference, contentType: contentType, codecs: strings.Join(codecs, ",")}
			tracks, tracksByKey[variantKey] = append(tracks, tracksByKey[key]), tracksByKey[key]
		}
		return tracksByKey[key]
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
			addTrack(audio, "audio", audioCodecs[:min(len(audioCodecs), 1)]).hasAmbiguousCodec = len(audioCodecs) > 1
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

func (t *playlistTrack) readSegments(m *manifest.Manifest, text string) error {
	playlist, err := readPlaylist(t.Path, text)
	if err != nil {
		return err
	}
	for _, reference := range playlist.References {
		if reference.IsOptional && reference.Kind != hls.KindOther && !hasContent(m, reference) {
			return fmt.Errorf("%w: playlist %q has a gap without media at %.200q", ErrNoMPD, t.Path, reference.Path)
		}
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

// hasContent reports whether the file of reference exists and contains its byte range.
func hasContent(m *manifest.Manifest, reference hls.Reference) bool {
	resource, _ := hls.Resolve(m, reference.Path)
	return resource.Size() >= max(reference.Offset+reference.Length, 1)
}

func resolveReference(m *manifest.Manifest, reference hls.Reference) hls.Resource {
	resource, _ := hls.Resolve(m, reference.Path) // Ingest has checked every reference.
	if reference.Length > 0 {
		return resource.SelectRange(reference.Offset, reference.Length)
	}
	return resource
}
