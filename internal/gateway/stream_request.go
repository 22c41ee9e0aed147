package gateway

import (
	"fmt"
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/hls"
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
	timing    segmentTiming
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
	s.setTiming()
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

func (s *streamRequest) setTiming() {
	s.timing = segmentTiming{deadline: s.arrivedAt.Add(urgentSlack)}
	if s.resource.Kind == hls.KindSegment {
		s.timing = s.gateway.streams.recordSegment(s.streamID, s.resource.Start, s.resource.Duration, cmcd.Read(s.request), s.arrivedAt)
	}
}

func (s *streamRequest) getObject(index, size int) (*segmentcache.Entry, error) {
	g, placement := s.gateway, s.version.placement.Load()
	if s.resource.Rendition == 0 || s.version.layout.Manifest.Package != nil {
		g.demand.RecordRequest(placement) // The renditions of a remuxed file share each object.
	}
	key := segmentcache.Key{Version: placement.Version, Index: index}
	entry, outcome, err := g.cache.Get(s.request.Context(), key, size, s.timing.deadline, func() (*buffer.Buffer, error) {
		playback := g.demand.RecordRead(placement, index, s.timing.playedAt)
		object, err := g.versions.readObject(s.request.Context(), s.version, index, s.timing.deadline)
		if now := time.Now(); err != nil {
			g.demand.CancelPlayback(playback)
		} else if now.After(s.timing.playedAt) && now.Sub(s.arrivedAt).Seconds() > model.StartupSeconds {
			g.demand.RecordDelayedRead()
		}
		return object, err
	})
	if outcome == segmentcache.Queued {
		if outcome = segmentcache.Coalesced; err == nil {
			// Admission must not count on sharing that ends with the backlog.
			g.demand.RecordRead(placement, index, s.timing.playedAt)
		}
	}
	g.metrics.cacheOutcomes[outcome].Inc()
	return entry, err
}
