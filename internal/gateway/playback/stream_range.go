package playback

import (
	"cmp"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// isSmallRange reports whether slice, such as a key frame for trick play, lies within two data fragments.
func (s *streamRequest) isSmallRange(slice manifest.Slice) bool {
	return len(s.request.Header["Range"]) > 0 && s.resource.Kind == hls.KindSegment && slice.Length <= int(s.object.Length)/video.DataFragments
}

// loadSmallRange reads only the data fragments that contain slice. Their block checksums, which
// cover the version and the position, verify them in place of the object's.
func (s *streamRequest) loadSmallRange(slice manifest.Slice) error {
	for offset, budgetDeadline := slice.Offset, s.timing.Deadline; offset < slice.Offset+slice.Length; budgetDeadline = segmentcache.ImmediateDeadline {
		entry, key, outcome, err := s.loadFragment(getFragmentKey(s.object, offset), budgetDeadline)
		if err != nil {
			return err
		}
		s.appendEntry(entry, key, manifest.Slice{Offset: offset, Length: slice.Offset + slice.Length - offset}, outcome)
		offset = int(key.Offset + key.Length)
	}
	return nil
}

// getFragmentKey returns the key of the data fragment that has the byte at offset of an object.
func getFragmentKey(object segmentcache.Key, offset int) segmentcache.Key {
	fragmentBytes, key := erasure.FragmentSize(int(object.Length)), object
	key.Offset, key.IsPart = uint32(offset-offset%fragmentBytes), true
	key.Length = min(uint32(fragmentBytes), object.Length-key.Offset)
	return key
}

// loadFragment returns the entry and the key of the selected object if it is cached, and otherwise those of fragment.
func (s *streamRequest) loadFragment(fragment segmentcache.Key, budgetDeadline time.Time) (*segmentcache.Entry, segmentcache.Key, segmentcache.Outcome, error) {
	if entry := s.server.Cache.Find(s.object); entry != nil {
		return entry, s.object, segmentcache.Hit, nil
	}
	entry, outcome, err := s.server.Cache.Get(s.request.Context(), fragment, budgetDeadline, func() (*buffer.Buffer, error) { return s.readFragment(fragment) })
	return entry, fragment, outcome, err
}

// readFragment adds its disk work to that of the request's earlier fragments.
func (s *streamRequest) readFragment(key segmentcache.Key) (*buffer.Buffer, error) {
	var work model.DiskWork
	fragment := uint8(int(key.Offset) / erasure.FragmentSize(int(s.object.Length)))
	block, err := s.server.Versions.ReadBlock(s.request.Context(), s.version, int(key.Index), fragment, fetch.Priority{Deadline: s.timing.Deadline, Work: &work})
	work.Operations, work.Bytes, work.WindowLength = work.Operations+s.work.Operations, work.Bytes+s.work.Bytes, max(work.WindowLength, s.work.WindowLength)
	work.Delay = cmp.Or(work.Delay, s.work.Delay)
	if s.work = work; err != nil {
		return nil, err
	}
	defer block.Release()
	return buffer.Copy(block.Bytes()[erasure.BlockHeaderSize:][:key.Length]), nil
}
