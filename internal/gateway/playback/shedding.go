package playback

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/shedding"
)

// selectSignal tells the player of a segment to lower its load, if the plan calls for that.
func (s *streamRequest) selectSignal(isBufferReported bool) {
	// The nginx example is a cache too.
	if s.hasSentSlice || len(s.resource.Slices) == 0 || shedding.IsFromCache(s.request) || s.request.Header.Get("Prefer") == excessSlotPreference {
		return
	}
	if s.isForwarded && !forwarding.HasCurrentSender(s.request) {
		return
	}
	request := shedding.Request{
		StreamID: s.streamID, Start: s.resource.Start, Duration: s.resource.Duration,
		Buffer: s.timing.PlayedAt.Sub(s.arrivedAt), IsReported: isBufferReported, IsUrgent: s.timing.IsUrgent, IsSeek: s.timing.IsSeek,
	}
	stored := s.version.Layout.Manifest
	isMainTrack := s.resource.Rendition == 0
	if stored.Package != nil {
		request.Bitrates, request.Bitrate = listRungs(stored, s.resource.Slices[len(s.resource.Slices)-1].Object)
		isMainTrack = request.Bitrate > 0
	}
	if isMainTrack {
		s.timing.signal = s.server.shedder.SelectSignal(request)
	}
}

// sendSignal adds the signal to a response that has been loaded.
func (s *streamRequest) sendSignal() {
	signal, metrics := &s.timing.signal, s.server.metrics
	if signal.SetHeaders(s.header); signal.IsLimited() {
		metrics.limitedSegments.Inc()
	}
	if signal.Hold > 0 {
		metrics.pacedSegments.Inc()
	}
}

// listRungs returns the mean bitrates of a package's variants in ascending order, and that of the
// one with the object at objectIndex, or 0. Without a multivariant playlist the variants are unknown.
func listRungs(stored *manifest.Manifest, objectIndex int) (bitrates []float64, requested float64) {
	if stored.Package.Multivariant == "" || stored.Package.DurationMillis == 0 {
		return nil, 0
	}
	runs := stored.ListSegmentRuns()
	bitrates = make([]float64, 0, len(runs))
	for _, run := range runs {
		if !run.IsAuxiliary {
			bitrate := 8000 * float64(run.GetBytes()) / float64(stored.Package.DurationMillis)
			if bitrates = append(bitrates, bitrate); run.Segments.Contains(objectIndex) {
				requested = bitrate
			}
		}
	}
	slices.Sort(bitrates)
	return bitrates, requested
}
