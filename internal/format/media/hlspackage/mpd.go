package hlspackage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// HasFile implements dash.Files.
func (v *validator) HasFile(path string) bool { return v.filesByPath[path] != nil }

// OpenRange implements dash.Files.
func (v *validator) OpenRange(reference hls.Reference) *track.Reader {
	file := v.filesByPath[reference.Path]
	length := max(min(cmp.Or(reference.Length, file.Size), file.Size-reference.Offset), 0)
	return track.NewReader(io.NewSectionReader(&v.media, file.Offset+reference.Offset, length), length)
}

// mediaReader bounds the work for an MPD that lists the same bytes many times. It retains a failure to read the source.
type mediaReader struct {
	source         io.ReaderAt
	remainingBytes int64
	err            error
}

func (r *mediaReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingBytes -= int64(len(buffer)); r.remainingBytes < 0 {
		r.err = newTooLargeError("the MPD lists the same media too many times")
	}
	if r.err == nil {
		r.err = track.ReadFull(r.source, buffer, offset)
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(buffer), nil
}

// findMPD returns the MPD nearest to the root, or nil. One that is deeper than the HLS entry is no entry.
func (v *validator) findMPD(hlsEntry *File) *File {
	candidates := slices.DeleteFunc(slices.Clone(v.Files), func(file *File) bool {
		return !file.HasExtension(".mpd") || file.IsExcludedAsEntry || hlsEntry != nil && file.GetDepth() > hlsEntry.GetDepth()
	})
	if len(candidates) == 0 {
		return nil
	}
	return v.findNearestToRoot(candidates)
}

// addMPD changes no file unless the MPD is valid.
func (v *validator) addMPD(file *File) error {
	text, err := v.readPlaylist(file)
	if err != nil {
		return err
	}
	representations, err := dash.Parse(file.Path, text, v, maxReferenceCount)
	if v.media.err != nil {
		return v.media.err
	} else if err != nil {
		return describeParseError(file, err)
	}
	slices.SortStableFunc(representations, func(x, y dash.Representation) int {
		if x.IsAudioOnly && y.IsAudioOnly {
			return cmp.Or(x.Roles.GetRank()-y.Roles.GetRank(), len(x.OtherRoles)-len(y.OtherRoles))
		}
		return x.GetRank() - y.GetRank()
	})
	var endSeconds float64
	segmentCount := 0
	for index := range representations {
		representation := &representations[index]
		if err := v.checkReferences(file, representation.References); err != nil {
			return err
		}
		seconds, count := representation.StartSeconds, 0
		for _, reference := range representation.References {
			if seconds += reference.Seconds; reference.Kind == hls.KindSegment {
				count++
			}
		}
		if endSeconds = max(endSeconds, seconds); segmentCount == 0 {
			segmentCount = count
		}
	}
	if segmentCount == 0 || math.IsNaN(endSeconds) || endSeconds > track.MaxDuration.Seconds() {
		return newInvalidError("%q lists %d segments that end at %.0f s, expected segments within %.0f s", file.Path, segmentCount, endSeconds, track.MaxDuration.Seconds())
	}
	file.Kind, file.isReferenced, v.MPDPath = hls.KindPlaylist, true, file.Path
	for index := range representations {
		if _, err := v.addRendition(file, representations[index].References, representations[index].StartSeconds, true); err != nil {
			return err
		}
	}
	if worst := slices.MaxFunc(representations, func(x, y dash.Representation) int { return cmp.Compare(x.DriftSeconds, y.DriftSeconds) }); worst.DriftSeconds > 0 {
		v.Warnings = append(v.Warnings, fmt.Sprintf("%q misstates the segment times of representation %.40q by up to %.1f s, so DASH players may stall or end early; package it with a SegmentTimeline, or with a keyframe at every segment boundary",
			file.Path, worst.ID, worst.DriftSeconds))
	}
	if v.Multivariant == "" {
		v.DurationMillis, v.SegmentCount = int(1000*endSeconds+0.5), segmentCount
		v.generatePlaylists(representations, endSeconds)
	}
	return nil
}

// addOptionalMPD is addMPD for a package that plays as HLS without it.
func (v *validator) addOptionalMPD(file *File) error {
	err := v.addMPD(file)
	if errors.Is(err, track.ErrInvalid) || errors.Is(err, track.ErrTooLarge) {
		reason, _, _ := strings.Cut(err.Error(), "; ")
		v.Warnings = append(v.Warnings, fmt.Sprintf("the MPD %q is stored but not served: %s", file.Path, reason))
		return nil
	}
	return err
}
