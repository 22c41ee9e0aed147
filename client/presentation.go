package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
)

var (
	mapTagPattern     = regexp.MustCompile(`(?m)^#EXT-X-MAP:.*`)
	encryptionPattern = regexp.MustCompile(`(?m)^#EXT-X-KEY:.*METHOD=(AES|SAMPLE)`)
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
	Init     *Segment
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
	var multivariant playlist.Multivariant
	if err := multivariant.Unmarshal(body); err != nil {
		return nil, fmt.Errorf("parse the multivariant playlist: %w", err)
	}
	variant := selectVariant(&multivariant)
	uris := []string{variant.URI}
	if audioURI := selectAudio(&multivariant, variant); audioURI != "" && audioURI != variant.URI {
		uris = append(uris, audioURI)
	}
	presentation := &Presentation{Tracks: make([]Track, len(uris))}
	for index, uri := range uris {
		presentation.Tracks[index] = Track{IsAudio: index > 0, Bandwidth: variant.Bandwidth}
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

func selectVariant(multivariant *playlist.Multivariant) *playlist.MultivariantVariant {
	variants := slices.DeleteFunc(slices.Clone(multivariant.Variants), func(variant *playlist.MultivariantVariant) bool {
		return variant.Audio != "" && !slices.ContainsFunc(multivariant.Renditions, func(rendition *playlist.MultivariantRendition) bool {
			return rendition.Default && rendition.GroupID == variant.Audio
		})
	})
	if len(variants) == 0 {
		variants = multivariant.Variants
	}
	return slices.MaxFunc(variants, func(a, b *playlist.MultivariantVariant) int { return cmp.Compare(a.Bandwidth, b.Bandwidth) })
}

func selectAudio(multivariant *playlist.Multivariant, variant *playlist.MultivariantVariant) (uri string) {
	for _, rendition := range multivariant.Renditions {
		inGroup := rendition.Type == playlist.MultivariantRenditionTypeAudio && rendition.GroupID == variant.Audio
		if inGroup && rendition.URI != nil && (uri == "" || rendition.Default) {
			uri = *rendition.URI
		}
	}
	return uri
}

func (t *Track) parsePlaylist(body []byte, path string) error {
	var media playlist.Media
	if err := media.Unmarshal(body); err != nil {
		return err
	}
	// A Track has no field for these, and its segments would be undecodable without them.
	sections := mapTagPattern.FindAll(body, -1)
	if len(slices.CompactFunc(sections, bytes.Equal)) > 1 || encryptionPattern.Match(body) {
		return fmt.Errorf("%w: it is encrypted or has several initialization sections", errors.ErrUnsupported)
	}
	var rangeEnd uint64 // A byte range without an offset follows the previous one.
	locate := func(uri string, start, length *uint64) (segment Segment, err error) {
		if length != nil {
			first := *cmp.Or(start, &rangeEnd)
			rangeEnd = first + *length
			segment.Range = fmt.Sprintf("bytes=%d-%d", first, rangeEnd-1)
		}
		segment.Path, err = resolveURI(path, uri)
		return segment, err
	}
	if media.Map != nil {
		initSegment, err := locate(media.Map.URI, media.Map.ByteRangeStart, media.Map.ByteRangeLength)
		if err != nil {
			return err
		}
		t.Init = &initSegment
	}
	t.Segments = make([]Segment, len(media.Segments))
	var position time.Duration
	for index, entry := range media.Segments {
		segment, err := locate(entry.URI, entry.ByteRangeStart, entry.ByteRangeLength)
		if err != nil {
			return err
		}
		segment.Start, segment.Duration = position, entry.Duration
		t.Segments[index], position = segment, position+entry.Duration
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
