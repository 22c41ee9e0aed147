package playback

import (
	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// isSmallRange reports whether slice, such as a key frame for trick play, lies within two data fragments.
func (s *streamRequest) isSmallRange(slice manifest.Slice) bool {
	return len(s.request.Header["Range"]) > 0 && s.resource.Kind == hls.KindSegment && slice.Length <= int(s.object.Length)/video.DataFragments
}

// loadSmallRange reads only the data fragments that contain slice. Their block checksums, which
// cover the version and the position, verify them in place of the object's.
func (s *streamRequest) loadSmallRange(slice manifest.Slice) error {
	cache, whole := s.server.Cache, s.object
	if entry := cache.Find(whole); entry != nil {
		s.appendEntry(entry, whole, slice, segmentcache.Hit)
		return nil
	}
	fragmentBytes, budgetDeadline := erasure.BlockSize(int(whole.Length))-erasure.BlockHeaderSize, s.timing.Deadline
	for fragment := slice.Offset / fragmentBytes; fragment*fragmentBytes < slice.Offset+slice.Length; fragment++ {
		key := whole
		key.Offset, key.IsPart = uint32(fragment*fragmentBytes), true
		key.Length = min(uint32(fragmentBytes), whole.Length-key.Offset)
		entry, outcome, err := cache.Get(s.request.Context(), key, budgetDeadline, func() (*buffer.Buffer, error) { return s.readFragment(key, uint8(fragment)) })
		if err != nil {
			return err
		}
		s.appendEntry(entry, key, slice, outcome)
		budgetDeadline = segmentcache.ImmediateDeadline
	}
	return nil
}

func (s *streamRequest) readFragment(key segmentcache.Key, fragment uint8) (*buffer.Buffer, error) {
	block, err := s.server.Versions.ReadBlock(s.request.Context(), s.version, int(key.Index), fragment, fetch.Priority{Deadline: s.timing.Deadline, Work: &s.work})
	if err != nil {
		return nil, err
	}
	defer block.Release()
	return buffer.Copy(block.Bytes()[erasure.BlockHeaderSize:][:key.Length]), nil
}
