package manifest

import (
	"net/url"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
)

// ListSegmentRuns returns the first video.MaxRunCount runs that can have read replicas, in object
// order. A package computes them once. The result must not be modified.
func (m *Manifest) ListSegmentRuns() []video.Run {
	p := m.Package
	if p == nil {
		return m.appendSegmentRun(nil, 0, min(m.GetRunEnd(0), len(m.Objects)), false)
	}
	p.segmentRunsOnce.Do(func() {
		renditions := make([]int, len(m.Objects)) // plus 1, for the objects with a segment
		for file := range p.Files.All() {
			for _, part := range file.Parts {
				if part.DurationMillis > 0 {
					renditions[part.Object] = file.Rendition + 1
				}
			}
		}
		variants := p.listVariantRenditions()
		for _, run := range p.getRuns(len(m.Objects)) {
			first := run.first + slices.IndexFunc(renditions[run.first:run.end], func(rendition int) bool { return rendition > 0 })
			isAuxiliary := len(variants) > 0 && !slices.Contains(variants, renditions[first]-1)
			p.segmentRuns = m.appendSegmentRun(p.segmentRuns, first, run.end, isAuxiliary)
		}
	})
	return p.segmentRuns
}

func (m *Manifest) appendSegmentRun(runs []video.Run, first, end int, isAuxiliary bool) []video.Run {
	if first == end || len(runs) == video.MaxRunCount {
		return runs
	}
	var blockBytes int64
	for _, object := range m.Objects[first:end] {
		if object.Size > video.MaxReplicaObjectBytes {
			return runs
		}
		blockBytes += int64(erasure.BlockSize(int(object.Size)))
	}
	return append(runs, video.Run{
		Segments:     video.ObjectRange{First: uint32(first), Count: uint32(end - first)},
		SegmentBytes: uint32(erasure.ComputeReplicaBytes(blockBytes, end-first) / int64(end-first)), IsAuxiliary: isAuxiliary,
	})
}

// listVariantRenditions returns the renditions of the URI lines of the multivariant playlist.
func (p *Package) listVariantRenditions() (renditions []int) {
	for line := range strings.Lines(p.Multivariant) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		if uri, err := url.Parse(strings.TrimSpace(line)); err == nil {
			if playlist := p.FindFile(uri.Path); playlist != nil {
				renditions = append(renditions, playlist.Rendition)
			}
		}
	}
	return renditions
}
