package media

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// listTrackFiles returns the init segment and the segments of a track, which are remuxed when they are read.
func (r *remuxer) listTrackFiles(trackIndex int, rendition *manifest.Rendition) (files []*hlspackage.File) {
	extension := ".mp3"
	if rendition.Init.Length > 0 {
		files, extension = append(files, hlspackage.NewWholeFile("init.mp4", r.initSegments[rendition.Init.Offset:][:rendition.Init.Length])), ".m4s"
	}
	var startMillis uint32
	for index, segment := range rendition.Segments {
		size := int64(segment.Length)
		files = append(files, &hlspackage.File{
			Path: strconv.Itoa(index) + extension, Size: size, Kind: hls.KindSegment, Generated: segmentReader{r, trackIndex, index, int(size)},
			Ranges: []hlspackage.Range{{Length: size, Kind: hls.KindSegment, StartMillis: startMillis, DurationMillis: segment.EndMillis - startMillis}},
		})
		startMillis = segment.EndMillis
	}
	return files
}

type segmentReader struct {
	remuxer                    *remuxer
	trackIndex, runIndex, size int
}

// ReadAt reads a range within the segment.
func (s segmentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	segment := buffer
	if len(buffer) < s.size {
		segment = make([]byte, s.size)
	}
	if err := s.remuxer.fillSegment(&s.remuxer.tracks[s.trackIndex], s.runIndex, segment); err != nil {
		return 0, err
	}
	return copy(buffer, segment[offset:]), nil
}

// visitExtents visits the extents of the archive's files. The samples of omitted tracks stay in the residual.
func (b *titleBuilder) visitExtents(files []*hlspackage.File, stored *manifest.Package, visit func(extent) error) error {
	visitRange := func(filePath string, offset, length int, sourceOffset int64) error {
		for _, part := range stored.FindFile(filePath).Parts {
			if count := min(part.Length-offset, length); count > 0 {
				if err := visit(extent{sourceOffset, manifest.Slice{Object: part.Object, Offset: part.Offset + offset, Length: count}}); err != nil {
					return err
				}
				sourceOffset, length = sourceOffset+int64(count), length-count
			}
			offset = max(offset-part.Length, 0)
		}
		return nil
	}
	for _, file := range files {
		var err error
		if visitPart := b.extentsByPart[file]; visitPart != nil {
			err = visitPart(func(current extent) error {
				if segment, offset := b.findSegment(file, current.Slice); segment != nil {
					return visitRange(segment.Path, offset, current.Length, file.Offset+current.sourceOffset)
				}
				return nil
			})
		} else if stored.FindFile(file.Path) != nil {
			err = visitRange(file.Path, 0, int(file.Size), file.Offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findSegment returns the served segment that contains a slice of the part's own layout, and the offset in it.
func (b *titleBuilder) findSegment(part *hlspackage.File, slice manifest.Slice) (*hlspackage.File, int) {
	for _, t := range b.tracks {
		if t.part != part {
			continue
		}
		index, found := slices.BinarySearchFunc(t.Segments, slice.Object, func(segment manifest.Segment, object int) int { return cmp.Compare(int(segment.Object), object) })
		if !found {
			continue
		}
		if offset := slice.Offset - int(t.Segments[index].Offset); offset >= 0 && offset < int(t.Segments[index].Length) {
			return t.files[len(t.files)-len(t.Segments)+index], offset
		}
	}
	return nil, 0
}
