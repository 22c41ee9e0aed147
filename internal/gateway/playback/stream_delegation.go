package playback

import (
	"math"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// Browsers request a segment's video within 20 ms of its audio, in either order (journal/delegated-reads.md).
const maxAudioWait, audioPollInterval = 100 * time.Millisecond, 10 * time.Millisecond

// Up to maxRelayedAudioBytes, a second transfer costs less CPU time than an order. Small video segments are
// delegated nevertheless, so that the owners relay only a few percent of any library's bytes.
const maxRelayedAudioBytes = 128 << 10

// waitForDelegatedAudio returns the audio part if a request for the video brings it soon, and otherwise nil.
// Reading the object here would mean relaying the video.
func (s *streamRequest) waitForDelegatedAudio(audio segmentcache.Key) (entry *segmentcache.Entry) {
	ctx, cache := s.request.Context(), s.server.Cache
	if forwarding.GetDelegate(ctx) == nil || time.Until(s.timing.Deadline) <= selection.UrgentSlack || s.timing.IsExcess || !cache.CanHold(int(audio.Length)) {
		return nil
	}
	for endsAt := time.Now().Add(maxAudioWait); entry == nil && time.Now().Before(endsAt) && wait.Sleep(ctx, audioPollInterval); {
		entry = cache.Join(ctx, audio, s.timing.Deadline)
	}
	return entry
}

// selectDelegate returns the gateway that is to read slice in place of this one, or nil. A body is either
// read there in full, or relayed in full.
func (s *streamRequest) selectDelegate(slice manifest.Slice, hasAudio bool) *forwarding.Delegate {
	if !s.isForwarded {
		return nil
	}
	delegate := forwarding.GetDelegate(s.request.Context())
	if delegate == nil || delegate.HasRead() {
		return delegate
	}
	isStartOfSegment := s.resource.Kind == hls.KindSegment && !s.hasSentSlice && s.body.GetSize() == 0 && len(s.request.Header["If-Match"]) == 0
	// The stream's other requests find the rest of an object only in this gateway's cache.
	isMostOfObject := 2*slice.Length > int(s.object.Length)
	isSmallAudio := slice.Length <= maxRelayedAudioBytes && isAuxiliarySegment(s.version.Layout.Manifest, slice.Object)
	// An order cannot name the class of an excess read.
	if s.timing.IsExcess || !isStartOfSegment || !isMostOfObject || isSmallAudio || hasAudio && s.server.Cache.IsPinnedOrReading(s.object) {
		return nil
	}
	return delegate
}

// delegatePairedSlice has the audio of the object returned, and pins it. A concurrent request for it shares the read.
func (s *streamRequest) delegatePairedSlice(delegate *forwarding.Delegate, slice manifest.Slice, audio segmentcache.Key) error {
	s.isPaired = true
	hasDelegated := false
	entry, _, err := s.server.Cache.GetRemote(s.request.Context(), audio, s.timing.Deadline, segmentcache.WithoutSharedErrors(func() (*buffer.Buffer, error) {
		hasDelegated = true
		returned, err := s.delegateSlice(delegate, slice, audio)
		return buffer.Copy(returned), err
	}))
	if err == nil {
		s.pinOther(s.object, audio, entry)
		entry.Release()
	}
	if !hasDelegated {
		_, err = s.delegateSlice(delegate, slice, segmentcache.Key{})
	}
	return err
}

// delegateSlice appends a slice whose bytes only the delegate has, and returns those of the part returned.
func (s *streamRequest) delegateSlice(delegate *forwarding.Delegate, slice manifest.Slice, returned segmentcache.Key) ([]byte, error) {
	layout, priority := s.version.Layout, s.newReadPriority(slice.Object)
	priority.Deadline = s.timing.Deadline // A later part of a delegated body may be excess.
	result, err := delegate.Read(s.request.Context(), forwarding.ReadOrder{
		Assignment: s.server.Reader.NewAssignment(s.version.GetPlacement(), layout, slice.Object, priority),
		Offset:     slice.Offset, Length: slice.Length, ReturnedOffset: int(returned.Offset), ReturnedLength: int(returned.Length),
	})
	layout.ImportWindow(priority.Sequence.ReaderID, result.Window)
	if result.HasFoundBadCopy {
		s.server.Versions.MarkStale(s.object.Version, math.MaxUint64)
	}
	if s.work = result.Work; err != nil {
		return nil, err
	}
	s.body.AppendAbsent(slice.Length)
	s.server.metrics.cacheOutcomes[min(result.Outcome, segmentcache.Hit)].Inc()
	return result.Returned, nil
}
