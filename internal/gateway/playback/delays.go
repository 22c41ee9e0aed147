package playback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/gateway/delays"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// slowResponseTime is the limit of a start. A faster response is recorded only if it has failed, or is a stall.
	slowResponseTime = model.StartupSeconds * time.Second
	// These bound a record.
	maxRecordedCopies, maxRecordedText = 4, 400
)

// ListDelays serves control.ListDelays.
func (s *Server) ListDelays(_ context.Context, filter *api.DelayFilter) (*control.GatewayDelays, error) {
	return new(s.metrics.delays.List(filter)), nil
}

// newDelay describes a request that has ended with err. It returns false unless its signature is valid,
// and for a viewer who has left before the response was slow.
func (s *Server) newDelay(request *http.Request, arrivedAt time.Time, err error) (record control.RecordedDelay, isRecorded bool) {
	elapsed := time.Since(arrivedAt)
	claims, resourcePath, pathErr := s.verifyPath(request.URL.Path, time.Time{})
	hasLeft := err != nil && errors.Is(context.Cause(request.Context()), context.Canceled)
	if pathErr != nil || hasLeft && elapsed < slowResponseTime {
		return record, false
	}
	// The copies keep no request in memory.
	record.Delay = api.Delay{
		Time: arrivedAt, Kind: api.DelayStart, VideoID: strings.Clone(claims.ID), Session: cmcd.ReadSession(request),
		Resource: truncateText(resourcePath), Seconds: delays.RoundSeconds(elapsed), LookupSeconds: delays.RoundSeconds(elapsed),
	}
	if resourcePath != "" {
		record.Kind, record.Stream = api.DelayStall, fmt.Sprintf("%016x", claims.StreamID)
	}
	if problem, isProblem := errors.AsType[*api.Problem](err); hasLeft {
		record.Error = "the request was abandoned"
	} else if isProblem {
		record.Error = truncateText(problem.Detail)
	} else if err != nil {
		record.Error = truncateText(err.Error())
	}
	return record, true
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxRecordedText)], ""))
}

// recordRouting notes a start that was slow, and any request that failed before its resource was known.
func (s *Server) recordRouting(request *http.Request, arrivedAt time.Time, err error) {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Status < http.StatusTooEarly || errors.Is(err, kv.ErrNotFound) {
		return
	} else if err == nil && time.Since(arrivedAt) < slowResponseTime {
		return
	}
	// The stream's owner records a response that this gateway has relayed.
	if record, isRecorded := s.newDelay(request, arrivedAt, err); isRecorded && (err != nil || record.Kind == api.DelayStart) {
		s.metrics.delays.Add(record)
	}
}

// recordDelay notes a load that began at loadStartedAt and has ended with err, unless it was in time.
func (s *streamRequest) recordDelay(loadStartedAt time.Time, readDelay *model.ReadDelay, err error) {
	elapsed, buffer := time.Since(s.arrivedAt), s.timing.PlayedAt.Sub(s.arrivedAt)
	if s.timing.IsUrgent || s.resource.Kind != hls.KindSegment {
		buffer = 0
	}
	// A viewer also waits for playlists and init segments. The sender of a forwarded request repeats a failed one.
	isLate := elapsed > slowResponseTime && elapsed > buffer || elapsed > model.MinRecordedDelay && buffer > 0 && elapsed > buffer
	hasFailed := err != nil && !s.isForwarded && s.request.Context().Err() == nil
	var kind api.DelayKind
	switch {
	case s.resource.Kind == hls.KindOther:
		return
	case isLate || hasFailed && elapsed >= buffer:
		kind = api.DelayStall
	case elapsed > slowResponseTime || hasFailed:
		kind = api.DelaySlow
	case s.timing.hasStarved && err == nil:
		kind = api.DelayReported
	default:
		return
	}
	record, isRecorded := s.server.newDelay(s.request, s.arrivedAt, err)
	if !isRecorded {
		return
	}
	record.Kind, record.BufferSeconds, record.LookupSeconds = kind, delays.RoundSeconds(buffer), delays.RoundSeconds(loadStartedAt.Sub(s.arrivedAt))
	record.ReadingGateway = truncateText(forwarding.GetReadingSender(s.request))
	if readDelay == nil {
		readDelay = s.server.Reader.FindSharedDelay(s.object.Version, int(s.object.Index), loadStartedAt)
	}
	if readDelay != nil {
		copies := slices.SortedStableFunc(slices.Values(readDelay.Copies), func(a, b model.AwaitedCopy) int { return cmp.Compare(b.Waited, a.Waited) })
		record.ReadSeconds, record.Copies = delays.RoundSeconds(readDelay.Elapsed), slices.Clone(copies[:min(len(copies), maxRecordedCopies)])
	}
	s.server.metrics.delays.Add(record)
}
