package playback

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// startStream is the only request that admission may refuse.
func (s *Server) startStream(writer http.ResponseWriter, request *http.Request, claims signing.Claims, now time.Time, isForwarded bool) error {
	s.Versions.CatalogLookups.Inc()
	lookupContext := request.Context()
	if isForwarded { // Only the sender can start without a majority of the metadata members.
		var cancel context.CancelFunc
		lookupContext, cancel = context.WithTimeout(lookupContext, forwardedLookupTimeout)
		defer cancel()
	}
	placement, err := s.getAvailableVideo(lookupContext, claims)
	if errors.Is(err, kv.ErrUnavailable) && !isForwarded && request.Context().Err() == nil {
		s.recordShortage(api.ResourceMetadata)
	}
	if err != nil {
		return err
	}
	header := writer.Header()
	header.Set("Content-Type", hls.PlaylistContentType)
	if isDASHStart(request) {
		header.Set("Content-Type", hls.MPDContentType)
	}
	header.Set("Cache-Control", "no-store")
	if request.Method == http.MethodHead { // Link checkers and previews are not viewers.
		return nil
	}
	s.metrics.lookupSeconds.Observe(time.Since(now).Seconds())
	if err := s.checkHomesAreReachable(request.Context(), placement); err != nil {
		return err
	}
	if err := s.admitStart(request.Context(), placement); err != nil {
		return err
	}
	version, err := s.Versions.OpenPlacement(request.Context(), placement, now)
	if err != nil {
		return err
	}
	streamID := s.Forwarder.NewStreamID(request)
	uriPrefix := s.signStream(claims, streamID, &placement.Record, getURLVersion(version))
	contentType, pieces, err := s.renderStart(request, version, uriPrefix)
	if err != nil {
		return err
	}
	s.streams.RecordStart(streamID, now)
	s.metrics.starts.Inc()

	body := s.Sender.NewBody()
	defer body.Release()
	for _, piece := range pieces {
		body.AppendBytes(piece)
	}
	header.Set("Content-Type", contentType)
	if response.NegotiateGzip(header, request, int64(body.GetSize())) {
		body.Compress(header)
	}
	body.Send(writer, request)
	return nil
}
