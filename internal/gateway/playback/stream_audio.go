package playback

import (
	"cmp"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
)

// A remuxed file's object is a video segment followed by its audio, which players request
// separately and in either order. The first request pins what the second needs (journal/audio-retention.md).
const (
	audioPinLifetime  = 2 * time.Minute
	objectPinLifetime = 30 * time.Second
)

// findAudioPart returns the bytes of the selected object that follow the first rendition's.
func (s *streamRequest) findAudioPart() (part segmentcache.Key, found bool) {
	renditions, part := s.version.Layout.Manifest.Renditions, s.object
	if len(renditions) < 2 {
		return part, false
	}
	segments := renditions[0].Segments
	index, found := slices.BinarySearchFunc(segments, part.Index, func(segment manifest.Segment, object uint32) int { return cmp.Compare(segment.Object, object) })
	if !found {
		return part, false
	}
	part.Offset, part.IsPart = min(segments[index].Offset+segments[index].Length, part.Length), true
	part.Length -= part.Offset
	return part, part.Length > 0
}

func (s *streamRequest) loadAudio(slice manifest.Slice, audio segmentcache.Key) error {
	entry := s.server.Cache.Join(s.request.Context(), audio, s.timing.Deadline)
	if entry == nil && s.timing.IsScrubbing { // The player will not request the object's video.
		return s.loadSmallRange(slice)
	} else if entry == nil {
		entry = s.waitForDelegatedAudio(audio)
	}
	if entry == nil {
		return s.loadPairedSlice(slice, audio, s.object)
	}
	s.server.Cache.Unpin(audio)
	s.appendEntry(entry, audio, slice, segmentcache.Hit)
	return nil
}

func (s *streamRequest) loadPairedSlice(slice manifest.Slice, own, other segmentcache.Key) error {
	s.isPaired = true
	entry, err := s.loadWholeObject(slice)
	if err == nil {
		s.pinOther(own, other, entry)
	}
	return err
}

// pinOther ends the pin of own or, if this is the first request of the pair, pins other, which entry contains.
func (s *streamRequest) pinOther(own, other segmentcache.Key, entry *segmentcache.Entry) {
	server, lifetime := s.server, objectPinLifetime
	if other.IsPart {
		lifetime = audioPinLifetime
	}
	server.pinMutex.Lock()
	defer server.pinMutex.Unlock()
	if !server.Cache.Unpin(own) {
		server.Cache.Pin(other, entry, lifetime)
	}
}
