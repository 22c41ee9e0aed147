package discovery

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// maxTrackHeaderBytes exceeds an ordinary init segment.
	maxTrackHeaderBytes = 256 << 10
	maxCandidateCount   = 5
	// maxDurationDifferenceSeconds exceeds that of renditions with other frame rates.
	maxDurationDifferenceSeconds = 0.2
)

// checkTracks fails if p, which has only media playlists, lacks video or audio. Neither its name nor its age tells
// a silent film or a podcast from a rendition whose writer has paused (journal/bugs/import_stores_rendition_of_paused_encoder.md).
func (w *walker) checkTracks(ctx context.Context, t *tree, p *presentation, presentations []*presentation) error {
	entry := p.entries[0]
	if !w.RequiresBothTracks || entry.headerPath == "" {
		return nil
	}
	header, err := w.source.ReadStart(ctx, t.files[entry.headerPath], maxTrackHeaderBytes)
	if err != nil {
		return err
	}
	var defect string
	switch kinds := media.ListTrackKinds(header); {
	case kinds == nil && entry.isEncrypted && isRecent(t.files[entry.path]):
		defect = "is new, and whose tracks are encrypted"
	case kinds == nil:
		return nil
	case !slices.Contains(kinds, track.Video):
		defect = "has no video"
	case !slices.Contains(kinds, track.Audio):
		defect = "has no audio"
	case !p.isGeneric && isDirectoryName(p.name) && isRecent(t.files[entry.path]):
		defect = "is new, and would get the ID of its directory although it has another name"
	case isRecent(t.files[entry.path]) && isPartOfLadder(p, presentations):
		defect = "is new, and has the duration of all other such playlists"
	default:
		return nil
	}
	return newIncompleteError("no playlist references the media playlist %q, which %s%s", t.directory+entry.path, defect, formatCandidates(t, p, presentations))
}

// isPartOfLadder reports whether there are other media playlists that no playlist references, and all have the duration of p.
func isPartOfLadder(p *presentation, presentations []*presentation) (hasSibling bool) {
	for _, other := range presentations {
		if other == p || !other.hasOnlyMediaPlaylists() {
			continue
		} else if math.Abs(other.entries[0].seconds-p.entries[0].seconds) > maxDurationDifferenceSeconds {
			return false
		}
		hasSibling = true
	}
	return hasSibling
}

// formatCandidates names other media playlists that no playlist references.
func formatCandidates(t *tree, p *presentation, presentations []*presentation) string {
	var names []string
	for _, other := range presentations {
		if other != p && other.hasOnlyMediaPlaylists() {
			if names = append(names, t.directory+other.entries[0].path); len(names) == maxCandidateCount {
				break
			}
		}
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("; its other renditions may be %q", names)
}
