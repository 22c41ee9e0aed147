package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
)

// Presentation is the tracks of one admitted stream: the variant with the highest bandwidth among
// those with the default audio, followed by its audio rendition if that is separate.
type Presentation struct {
	Tracks []Track
}

// Track is one media playlist.
type Track struct {
	IsAudio   bool // a separate audio rendition
	Bandwidth int  // of the variant, in bits per second
	// Init is the initialization section of an fMP4 track, and otherwise nil.
	Init *Segment
	// Segments omits those with EXT-X-GAP, so one may start after the end of the previous one.
	Segments []Segment
}

// Segment locates one segment.
type Segment struct {
	Path            string // absolute, and valid on every gateway
	Range           string // the value of the Range header; empty for the whole resource
	Start, Duration time.Duration
}

// FindSegment returns the index of the segment that contains position, or len(t.Segments).
func (t *Track) FindSegment(position time.Duration) int {
	index, _ := slices.BinarySearchFunc(t.Segments, position, func(segment Segment, position time.Duration) int {
		return cmp.Compare(segment.Start+segment.Duration, position+1)
	})
	return index
}

// FetchPlaylist returns the playlist at path, and its path after redirects.
type FetchPlaylist func(ctx context.Context, path string) (body []byte, finalPath string, err error)

// LoadPresentation starts a stream. The first call of fetch, for playbackPath, is subject to
// admission; the others load media playlists. Errors of fetch are returned unchanged.
func LoadPresentation(ctx context.Context, playbackPath string, fetch FetchPlaylist) (*Presentation, error) {
	body, finalPath, err := fetch(ctx, playbackPath)
	if err != nil {
		return nil, err
	}
	multivariant, err := parseWithOriginalURIs(body)
	if err != nil {
		return nil, fmt.Errorf("parse the multivariant playlist: %w", err)
	}
	variant, err := selectVariant(multivariant)
	if err != nil {
		return nil, err
	}
	uris := []string{variant.Path}
	if audioURI := selectAudio(multivariant, variant); audioURI != "" && audioURI != variant.Path {
		uris = append(uris, audioURI)
	}
	presentation := &Presentation{Tracks: make([]Track, len(uris))}
	for index, uri := range uris {
		presentation.Tracks[index] = Track{IsAudio: index > 0, Bandwidth: getBandwidth(variant)}
		path, err := resolveURI(finalPath, uri)
		if err != nil {
			return nil, err
		}
		body, path, err := fetch(ctx, path)
		if err != nil {
			return nil, err
		}
		if err := presentation.Tracks[index].parsePlaylist(body, path); err != nil {
			return nil, fmt.Errorf("parse media playlist %q: %w", uri, err)
		}
	}
	return presentation, nil
}

// parseWithOriginalURIs uses the gateway's parser, but leaves each URI, with its query, in Reference.Path.
func parseWithOriginalURIs(body []byte) (*hls.Playlist, error) {
	uriByPlaceholder := map[string]string{}
	playlist, err := hls.ParsePlaylist("", hls.RewriteURIs(string(body), func(uri string) string {
		placeholder := strconv.Itoa(len(uriByPlaceholder))
		uriByPlaceholder[placeholder] = uri
		return placeholder
	}), math.MaxInt)
	if err != nil {
		return nil, err
	}
	for index, reference := range playlist.References {
		playlist.References[index].Path = uriByPlaceholder[reference.Path]
	}
	return playlist, nil
}

func getBandwidth(variant hls.Reference) int {
	bandwidth, _ := strconv.Atoi(variant.GetAttribute("BANDWIDTH")) // 0 if it is absent.
	return bandwidth
}

// findAudio returns the default rendition of the variant's audio group, or else its first one, or nil.
func findAudio(renditions []hls.Reference, variant hls.Reference) (audio *hls.Reference, isDefault bool) {
	for index := range renditions {
		switch rendition := &renditions[index]; {
		case rendition.GetAttribute("TYPE") != "AUDIO" || rendition.GetAttribute("GROUP-ID") != variant.GetAttribute("AUDIO"):
		case rendition.GetAttribute("DEFAULT") == "YES":
			return rendition, true
		case audio == nil:
			audio = rendition
		}
	}
	return audio, false
}

func selectVariant(multivariant *hls.Playlist) (hls.Reference, error) {
	variants := slices.DeleteFunc(slices.Clone(multivariant.References), func(reference hls.Reference) bool { return !reference.IsVariant })
	if len(variants) == 0 {
		return hls.Reference{}, errors.New("the multivariant playlist has no variant")
	}
	preferred := slices.DeleteFunc(slices.Clone(variants), func(variant hls.Reference) bool {
		_, hasDefault := findAudio(multivariant.Renditions, variant)
		return variant.GetAttribute("AUDIO") != "" && !hasDefault
	})
	if len(preferred) > 0 {
		variants = preferred
	}
	return slices.MaxFunc(variants, func(a, b hls.Reference) int { return cmp.Compare(getBandwidth(a), getBandwidth(b)) }), nil
}

// selectAudio returns "" if the variant contains its audio.
func selectAudio(multivariant *hls.Playlist, variant hls.Reference) (uri string) {
	selected, _ := findAudio(multivariant.Renditions, variant)
	separate, _ := findAudio(multivariant.References, variant)
	if selected == nil || separate == nil || selected.GetAttribute("URI") == "" {
		return ""
	}
	return separate.Path
}

func (t *Track) parsePlaylist(body []byte, path string) error {
	media, err := parseWithOriginalURIs(body)
	if err != nil {
		return err
	} else if media.IsEncrypted || media.IsMultivariant {
		return fmt.Errorf("%w: it is encrypted or lists other playlists", errors.ErrUnsupported)
	}
	var position time.Duration
	for _, reference := range media.References {
		var segment Segment
		if segment.Path, err = resolveURI(path, reference.Path); err != nil {
			return err
		} else if reference.Length > 0 {
			segment.Range = fmt.Sprintf("bytes=%d-%d", reference.Offset, reference.Offset+reference.Length-1)
		}
		duration := time.Duration(math.Round(reference.Seconds * float64(time.Second)))
		switch {
		case reference.IsGap:
			position += duration
		case reference.Kind == hls.KindSegment:
			segment.Start, segment.Duration = position, duration
			t.Segments, position = append(t.Segments, segment), position+segment.Duration
		case reference.Kind != hls.KindInit || reference.IsOptional:
		case t.Init != nil && *t.Init != segment:
			return fmt.Errorf("%w: it has several initialization sections", errors.ErrUnsupported)
		default:
			t.Init = &segment
		}
	}
	return nil
}

func resolveURI(basePath, uri string) (string, error) {
	base, err := url.Parse(basePath)
	if err != nil {
		return "", err
	}
	resolved, err := base.Parse(uri)
	if err != nil || resolved.Host != "" || resolved.Scheme != "" {
		return "", fmt.Errorf("invalid playlist URI %q: expected a relative reference", uri)
	}
	return resolved.RequestURI(), nil
}
