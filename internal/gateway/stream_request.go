package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// streamRequest is one request of a running stream. Its state is here and not in stack frames: a
// request that waits with under 3.2 KiB of frames has a stack of 8 KiB, not 16 (journal/gateway-memory.md).
type streamRequest struct {
	body
	request   *http.Request
	version   *openVersion
	streamID  uint64
	arrivedAt time.Time
	resource  hls.Resource
	timing    deadline.Timing
	// releaseExcessSlot is set while timing.IsExcess.
	releaseExcessSlot func()
}

func (s *streamRequest) serve(writer http.ResponseWriter) error {
	defer s.release()
	if len(s.resource.Slices) > 1 || s.request.Method == http.MethodHead || len(s.request.Header["If-None-Match"]) > 0 {
		// These may need only some of the resource's objects, or none.
		return s.serveBySlice(writer)
	}
	if err := s.load(); err != nil {
		return err
	}
	s.send(writer, s.request)
	return nil
}

// serveBySlice loads only the slices that the response needs, one at a time. In a packaged directory,
// a file that playlists address by byte range has one slice for each segment of a whole rendition.
func (s *streamRequest) serveBySlice(writer http.ResponseWriter) error {
	whole := s.resource
	return serveRange(writer, s.request, whole.Size(), func(writer http.ResponseWriter, offset, length int64) error {
		for end := offset + length; offset < end; {
			sliceEnd := findSliceEnd(&whole, offset)
			s.resource, s.arrivedAt = whole.SelectRange(offset, sliceEnd-offset), time.Now()
			if err := s.load(); err != nil {
				return err
			}
			s.selectRange(0, int(end-offset))
			s.transmit(writer, s.request)
			offset = sliceEnd
		}
		return nil
	})
}

// findSliceEnd returns the end of the slice that contains offset.
func findSliceEnd(resource *hls.Resource, offset int64) int64 {
	end := int64(len(resource.Body))
	for _, slice := range resource.Slices {
		if end += int64(slice.Length); end > offset {
			break
		}
	}
	return end
}

// load fills the body with the verified bytes of the resource.
func (s *streamRequest) load() error {
	if err := s.beginLoad(); err != nil {
		return err
	}
	defer s.endLoad()
	s.appendBytes(s.resource.Body)
	for _, slice := range s.resource.Slices {
		size := int(s.version.layout.Manifest.Objects[slice.Object].Size)
		if slice.Offset+slice.Length > size {
			return fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, size)
		}
		entry, err := s.getObject(slice.Object, size)
		if err != nil {
			return err
		}
		s.appendSlice(entry, slice.Offset, slice.Length)
	}
	if s.resource.Kind == hls.KindSegment {
		s.gateway.recordSegment(s.timing, s.arrivedAt, s.resource.Duration, s.size)
	}
	return nil
}

func (s *streamRequest) getObject(index, size int) (*segmentcache.Entry, error) {
	g, key := s.gateway, segmentcache.Key{Version: s.version.placement.Load().Version, Index: index}
	var work model.DiskWork
	entry, outcome, err := g.cache.Get(s.request.Context(), key, size, s.timing.Deadline, func() (*buffer.Buffer, error) {
		return g.versions.readObject(s.request.Context(), s.version, index, fetch.Priority{Deadline: s.timing.Deadline, Sequence: s.describeSequence(index), Work: &work})
	})
	if err == nil {
		s.recordDelivery(index, work)
	}
	if outcome == segmentcache.Queued {
		outcome = segmentcache.Coalesced
	}
	g.metrics.cacheOutcomes[outcome].Inc()
	return entry, err
}

// describeSequence returns the objects that the stream is likely to request from index on.
func (s *streamRequest) describeSequence(index int) fetch.Sequence {
	if s.timing.IsExcess || s.resource.Kind == hls.KindOther {
		return fetch.Sequence{}
	}
	return fetch.Sequence{
		ReaderID: uint32(s.streamID) | 1, End: s.version.layout.Manifest.GetRunEnd(index),
		ObjectDuration: cmp.Or(s.resource.Duration, video.SegmentDuration),
	}
}
