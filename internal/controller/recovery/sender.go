package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxBufferedBytes bounds the markers that wait to be sent, and so each request.
const maxBufferedBytes = 32 << 20

// markerSender sends the markers of many videos in few calls, in order. It skips a node after its first failure.
type markerSender struct {
	fleet          *health.Fleet
	timeout        time.Duration
	hasNewRemovals bool // Otherwise the markers repeat earlier ones.
	buffered       map[video.NodeID][]video.Marker
	bufferedBytes  int
	failures       map[video.NodeID]error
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
		_, err := health.Call(ctx, s.fleet, id, s.timeout, control.WriteMarkers, &control.WriteMarkersRequest{Markers: buffered, Incarnation: new(s.fleet.GetFence().Incarnation), IsRepeated: !s.hasNewRemovals, Revision: new(int64)})
		return err
	})
	for id, failure := range failures {
		setEntry(&s.failures, id, failure)
	}
	s.buffered, s.bufferedBytes = nil, 0
}

// checkQuorum returns an error unless so many of targets have succeeded that every rebuild reads one.
func checkQuorum(targets []video.NodeID, failures map[video.NodeID]error) error {
	storedCount := 0
	var cause error
	for _, id := range targets {
		if cause = cmp.Or(cause, failures[id]); failures[id] == nil {
			storedCount++
		}
	}
	if storedCount > markers.MaxUnreadNodes {
		return nil
	}
	return errors.Join(fmt.Errorf("stored on %d storage nodes, expected at least %d", storedCount, markers.MaxUnreadNodes+1), cause)
}

// newRosterSender returns a function that sends roster to one node. All nodes share its encodings.
func newRosterSender(ctx context.Context, fleet *health.Fleet, roster cluster.Roster) func(id video.NodeID, awaitsMarkers bool) error {
	encoded := map[bool]*cbor.RawMessage{}
	for _, roster.AwaitsMarkers = range []bool{false, true} {
		encoded[roster.AwaitsMarkers] = control.EncodeRoster(roster)
	}
	return func(id video.NodeID, awaitsMarkers bool) error {
		_, err := health.Call(ctx, fleet, id, callTimeout, control.WriteEncodedRoster, encoded[awaitsMarkers])
		return err
	}
}
