package media

import (
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// visitExtents merges the extents of the tracks by source offset.
func (r *remuxer) visitExtents(visit func(extent) error) error {
	cursors := make([]*extentCursor, len(r.tracks))
	for i := range r.tracks {
		cursors[i] = &extentCursor{trackRuns: r.tracks[i]}
		if err := cursors[i].refill(); err != nil {
			return err
		}
	}
	for {
		var lowest *extentCursor
		for _, cursor := range cursors {
			if len(cursor.pending) > 0 && (lowest == nil || cursor.pending[0].sourceOffset < lowest.pending[0].sourceOffset) {
				lowest = cursor
			}
		}
		if lowest == nil {
			return nil
		}
		if err := visit(lowest.pending[0]); err != nil {
			return err
		}
		lowest.pending = lowest.pending[1:]
		if err := lowest.refill(); err != nil {
			return err
		}
	}
}

// extentCursor lists the extents of a track: pending, then those of samples, then those of runs.
type extentCursor struct {
	trackRuns
	pending, buffer []extent
	samples         []track.Sample
	// object and offset locate samples[0].
	object, offset int
}

// refill leaves pending empty only at the end of the track.
func (c *extentCursor) refill() (err error) {
	for len(c.pending) == 0 && len(c.samples)+len(c.runs) > 0 && err == nil {
		if len(c.samples) == 0 {
			c.object, c.offset = firstIntervalObject+int(c.runs[0].interval), int(c.runs[0].offset+c.runs[0].headerBytes)
			c.samples, c.runs = c.getSamples(&c.runs[0]), c.runs[1:]
		}
		first := c.samples[0]
		count, length := measureContiguous(c.samples)
		switch c.buffer = c.buffer[:0]; {
		case first.Origin != track.Original:
		case c.Units != nil:
			err = c.Units.VisitExtents(first.Offset, first.Offset+int64(length), func(offset, sourceOffset int64, length int) error {
				c.buffer = append(c.buffer, extent{sourceOffset, manifest.Slice{Object: c.object, Offset: c.offset + int(offset-first.Offset), Length: length}})
				return nil
			})
		default:
			c.buffer = append(c.buffer, extent{first.Offset, manifest.Slice{Object: c.object, Offset: c.offset, Length: length}})
		}
		c.pending, c.samples, c.offset = c.buffer, c.samples[count:], c.offset+length
	}
	return err
}
