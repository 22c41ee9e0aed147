package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/peercache"
	"github.com/sovira/vodstore/internal/gateway/reuse"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Above busyUtilization, saving disk operations is worth more calls between gateways.
const busyUtilization = 0.3

// loadSlice appends one slice of the resource to the body.
func (s *streamRequest) loadSlice(slice manifest.Slice) (err error) {
	if s.selectObject(slice.Object); slice.Offset+slice.Length > int(s.object.Key.Length) {
		return fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, s.object.Key.Length)
	}
	audio, hasAudio := s.findAudioPart()
	switch isAudio := hasAudio && slice.Offset >= int(audio.Offset); {
	case isAudio:
		err = s.loadAudio(slice, audio)
	case s.isSmallRange(slice):
		err = s.loadSmallRange(slice)
	case hasAudio:
		err = s.loadPairedSlice(slice, s.object.Key, audio)
	default:
		_, err = s.loadWholeObject(slice)
	}
	if err == nil {
		s.recordDelivery(slice.Object, s.work)
	}
	return err
}

func (s *streamRequest) selectObject(index int) {
	m, placement := s.version.layout.Manifest, s.version.placement.Load()
	s.work, s.object = model.DiskWork{}, peercache.Request{
		Key:         segmentcache.Key{Version: placement.Version, Index: uint32(index), Length: m.Objects[index].Size, Checksum: m.Objects[index].Checksum},
		ObjectCount: len(m.Objects), Deadline: s.timing.Deadline,
		Access: reuse.Access{
			Object: index, Stream: uint32(s.streamID), Start: s.resource.Start, Duration: s.resource.Duration, Buffered: s.timing.PlayedAt.Sub(s.arrivedAt),
		},
		AreDisksBusy: s.gateway.areDisksBusy.Load(),
	}
	if m.Package != nil { // The renditions of a remuxed file share each object.
		s.object.Access.Rendition = s.resource.Rendition
	}
}

// appendEntry appends what the entry of key contains of slice, and takes over the reference.
func (s *streamRequest) appendEntry(entry *segmentcache.Entry, key segmentcache.Key, slice manifest.Slice, outcome segmentcache.Outcome) {
	start, end := max(slice.Offset, int(key.Offset)), min(slice.Offset+slice.Length, int(key.Offset+key.Length))
	s.appendSlice(entry, start-int(key.Offset), end-start)
	s.gateway.metrics.cacheOutcomes[outcome].Inc()
}

// loadWholeObject returns an entry that the body references.
func (s *streamRequest) loadWholeObject(slice manifest.Slice) (*segmentcache.Entry, error) {
	entry, outcome, err := s.gateway.sharedCache.Get(s.request.Context(), &s.object, s.readObject)
	if err == nil {
		s.appendEntry(entry, s.object.Key, slice, outcome)
	}
	return entry, err
}

func (s *streamRequest) readObject() (*buffer.Buffer, error) {
	g, ctx, index := s.gateway, s.request.Context(), s.object.Access.Object
	sampled := s.version.placement.Load().Homes[index%video.TotalFragments]
	g.areDisksBusy.Store(g.reader.GetServerState(sampled.Node).Utilization > busyUtilization)
	sequence := s.describeSequence(index)
	if sequence.End > 0 && g.reader.NeedsAffinity() {
		read := &peercache.ForwardedRead{Reference: s.version.placement.Load().Reference(), Key: s.object.Key, Slack: time.Until(s.timing.Deadline), Sequence: sequence}
		if object := g.sharedCache.ForwardRead(ctx, s.streamID, read, &s.work); object != nil {
			return object, nil
		}
		sequence.HasAffinity = true
	}
	return g.versions.readObject(ctx, s.version, index, fetch.Priority{Deadline: s.timing.Deadline, Sequence: sequence, Work: &s.work})
}

func (g *gateway) readForPeer(ctx context.Context, read *peercache.ForwardedRead, work *model.DiskWork) (*buffer.Buffer, error) {
	now := time.Now()
	version, err := g.versions.openReference(ctx, read.Reference, now)
	if err != nil {
		return nil, err
	}
	read.Sequence.HasAffinity = true
	return g.versions.readObject(ctx, version, int(read.Key.Index), fetch.Priority{Deadline: now.Add(read.Slack), Sequence: read.Sequence, Work: work})
}
