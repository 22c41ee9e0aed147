package playback

import (
	"net/http"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/model"
)

// trickPlayCopyCount is the number of copies that the conversion of a playlist makes.
const trickPlayCopyCount = 4

// streamRequest is one request of a running stream. Its state is here and not in stack frames: a
// request that waits with under 3.2 KiB of frames has a stack of 8 KiB, not 16 (journal/gateway-memory.md).
type streamRequest struct {
	server       *Server
	body         response.Body
	request      *http.Request
	header       http.Header // of the response
	version      *versions.Version
	streamID     uint64
	startedAt    time.Time // of the stream
	arrivedAt    time.Time
	isForwarded  bool
	hasSentSlice bool
	isTrickPlay  bool // The response is derived from resource.
	resourcePath string
	resource     hls.Resource
	timing       loadTiming
	// The following fields describe the slice being loaded.
	object   segmentcache.Key
	isPaired bool // The object also holds another rendition, which the player requests too.
	work     model.DiskWork
}

func (s *streamRequest) serve(writer http.ResponseWriter) error {
	defer s.body.Release()
	s.version.Hold()
	defer s.version.EndHold()
	s.header = writer.Header()
	if s.isForwarded {
		defer s.cancelWhenCutOff()()
	}
	if err := s.renderPlaylist(); err != nil {
		return err
	}
	if s.isTrickPlay {
		return s.serveTrickPlay(writer)
	}
	return s.serveStored(writer)
}

// renderPlaylist waits for the memory of a long playlist, like a read. It does nothing for other resources.
func (s *streamRequest) renderPlaylist() error {
	byteCount := s.resource.UnrenderedBytes
	if s.isTrickPlay && s.resource.Kind == hls.KindPlaylist && len(s.resource.Slices) == 0 {
		byteCount = trickPlayCopyCount * (byteCount + len(s.resource.Body))
	}
	if byteCount >= response.MinBoundedBytes {
		reservation, err := s.server.Cache.Reserve(s.request.Context(), byteCount)
		if err != nil {
			return err
		}
		s.body.AppendSlice(reservation, 0, 0)
	}
	s.resource.Render(s.version.Layout.Manifest)
	return nil
}

func (s *streamRequest) serveStored(writer http.ResponseWriter) error {
	isPlaylist := s.resource.Kind == hls.KindPlaylist
	isCompressed := isPlaylist && len(s.resource.Slices) <= 1 && response.NegotiateGzip(writer.Header(), s.request, s.resource.Size())
	isLoadedWhole := isCompressed || isPlaylist && len(s.resource.Slices) == 0
	if !isLoadedWhole && (len(s.resource.Slices) > 1 || s.request.Method == http.MethodHead || len(s.request.Header["If-None-Match"])+len(s.request.Header["Range"]) > 0) {
		// These may need only a part of the resource, or none.
		return s.serveBySlice(writer)
	}
	if err := s.load(); err != nil {
		return err
	}
	if isCompressed {
		s.body.Compress(writer.Header())
	}
	s.body.Send(writer, s.request)
	return nil
}

// serveBySlice loads only the slices that the response needs, one at a time. In a packaged directory,
// a file that playlists address by byte range has one slice for each segment of a whole rendition.
func (s *streamRequest) serveBySlice(writer http.ResponseWriter) error {
	return response.ServeRange(writer, s.request, s.resource.Size(), func(writer http.ResponseWriter, first, length int64) error {
		if s.isForwarded && !isRelayable(&s.resource, first, length) {
			return forwarding.ErrDeclined // The sender would have to hold all slices.
		}
		requested := s.resource.SelectRange(first, length) // The file's other slices must not stay in memory.
		for offset := int64(0); offset < length; {
			sliceEnd := min(findSliceEnd(&requested, offset), length)
			s.resource = requested.SelectRange(offset, sliceEnd-offset)
			if err := s.load(); err != nil {
				return err
			}
			s.body.Transmit(writer, s.request)
			offset, s.arrivedAt, s.hasSentSlice = sliceEnd, time.Now(), true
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
func (s *streamRequest) load() (err error) {
	s.work = model.DiskWork{}
	defer func(startedAt time.Time) { s.recordDelay(startedAt, s.work.Delay, err) }(time.Now())
	if err := s.beginLoad(); err != nil {
		return err
	}
	defer s.endLoad()
	s.body.AppendBytes(s.resource.Body)
	s.resource.Body = nil
	for _, slice := range s.resource.Slices {
		if err := s.loadSlice(slice); err != nil {
			return err
		}
	}
	if s.resource.Kind == hls.KindSegment {
		s.server.recordSegment(s.timing.Timing, s.arrivedAt, s.resource.Duration, s.body.GetSize())
		s.sendSignal()
	}
	return nil
}
