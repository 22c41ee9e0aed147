package recovery

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxBufferedBytes bounds the markers that wait to be sent, and so each request.
const maxBufferedBytes = 32 << 20

// markerSender sends the markers of many videos in few calls, in order. It skips a node after its first failure.
type markerSender struct {
	fleet         *health.Fleet
	timeout       time.Duration
	buffered      map[video.NodeID][]video.Marker
	bufferedBytes int
	failures      map[video.NodeID]error
}

func (s *markerSender) add(ctx context.Context, targets []video.NodeID, added []video.Marker) {
	for _, marker := range added {
		for _, id := range targets {
			if s.failures[id] == nil {
				setEntry(&s.buffered, id, append(s.buffered[id], marker))
				s.bufferedBytes += marker.EstimateEncodedBytes()
			}
		}
		if s.bufferedBytes >= maxBufferedBytes {
			s.flush(ctx)
		}
	}
}

func (s *markerSender) flush(ctx context.Context) {
	failures := forEachNode(s.buffered, func(id video.NodeID, buffered []video.Marker) error {
		_, err := health.Call(ctx, s.fleet, id, s.timeout, control.WriteMarkers, &control.WriteMarkersRequest{Markers: buffered})
		return err
	})
	for id, failure := range failures {
		setEntry(&s.failures, id, failure)
	}
	s.buffered, s.bufferedBytes = nil, 0
}
