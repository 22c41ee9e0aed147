package playback

import (
	"net/http"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/trickplay"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// From these levels on, every gateway serves the paths that a start announces.
const trickPlayFormatLevel, finalPictureFormatLevel = 5, 6

// announcesTrickPlay makes an exception for ffmpeg, which takes a trick-mode set for an ordinary stream, and with -map 0
// would copy its pictures too. No cache stores a start.
func (s *Server) announcesTrickPlay(start *http.Request) bool {
	return s.Catalog.GetFormatLevel() >= trickPlayFormatLevel && !strings.HasPrefix(start.UserAgent(), "Lavf/")
}

// serveTrickPlay answers with what is derived from s.resource.
func (s *streamRequest) serveTrickPlay(writer http.ResponseWriter) error {
	content, err := s.deriveContent()
	if err != nil {
		return err
	}
	if s.resource.Kind == hls.KindPlaylist {
		s.resource = hls.Resource{Kind: hls.KindPlaylist, Body: content}
		return s.serveStored(writer)
	}
	// As an entry, the picture counts toward the memory of responses.
	entry, err := s.server.Cache.ReadUncached(s.request.Context(), len(content), func() (*buffer.Buffer, error) { return buffer.Copy(content), nil })
	if err != nil {
		return err
	}
	s.body.AppendSlice(entry, 0, len(content))
	s.server.metrics.pictures.Inc()
	return s.body.SendRange(writer, s.request)
}

// deriveContent reads only the data fragments that the result needs, and nothing ahead.
func (s *streamRequest) deriveContent() ([]byte, error) {
	source, prefix := s.resource, s.resource.Body[:len(s.resource.Body):len(s.resource.Body)]
	if len(source.Slices) > 0 {
		if s.timing = (loadTiming{Timing: s.server.streams.RecordPictureRead(s.streamID, s.arrivedAt)}); s.timing.IsExcess {
			if err := s.acquireExcessSlot(); err != nil {
				return nil, err
			}
		}
		defer s.endLoad()
	}
	content, err := trickplay.Derive(s.version.Layout.Manifest, s.resourcePath, &source, func(minBytes int) (_ []byte, err error) {
		for size := source.Size(); err == nil && int64(len(prefix)) < min(int64(minBytes), size); {
			slice := source.SelectRange(int64(len(prefix)), size).Slices[0]
			s.object = getObjectKey(s.version, slice.Object)
			prefix, err = s.appendFragment(prefix, slice.Offset, slice.Offset+slice.Length)
		}
		return prefix, err
	})
	if len(source.Slices) > 0 {
		s.recordPictureWork(source.Slices[0].Object)
	}
	return content, err
}

// appendFragment appends the bytes of the selected object from offset to end, or to the end of their fragment.
func (s *streamRequest) appendFragment(data []byte, offset, end int) ([]byte, error) {
	fragment := getFragmentKey(s.object, offset)
	parts, err := s.loadParts(offset, offset+1)
	if err != nil {
		return nil, err
	}
	entry, key := parts[0].entry, parts[0].key
	defer entry.Release()
	s.server.metrics.cacheOutcomes[parts[0].outcome].Inc()
	return append(data, entry.Bytes()[offset-int(key.Offset):min(end, int(fragment.Offset+fragment.Length))-int(key.Offset)]...), nil
}

// recordPictureWork shows admission the disk work of a picture, which adds no media time to a viewer's buffer.
func (s *streamRequest) recordPictureWork(objectIndex int) {
	s.server.metrics.pictureOperations.Add(float64(s.work.Operations))
	s.server.metrics.pictureDiskBytes.Add(float64(s.work.Bytes))
	s.server.demand.RecordDelivery(s.version.GetPlacement(), demand.Delivery{
		ObjectIndex: objectIndex, Position: s.resource.Start, Work: s.work, PlayedAt: s.arrivedAt, IsAuxiliary: true, IsExcess: s.timing.IsExcess,
	})
}
