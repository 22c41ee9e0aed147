package playback

import (
	"cmp"
	"errors"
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
	offset, end := slice.Offset, slice.Offset+slice.Length
	parts, err := s.loadParts(offset, end)
	for _, part := range parts {
		s.appendEntry(part.entry, part.key, manifest.Slice{Offset: offset, Length: end - offset}, part.outcome)
		offset = int(part.key.Offset + part.key.Length)
	}
	return err
}

// getFragmentKey returns the key of the data fragment that has the byte at offset of an object.
func getFragmentKey(object segmentcache.Key, offset int) segmentcache.Key {
	fragmentBytes, key := erasure.FragmentSize(int(object.Length)), object
	key.Offset, key.IsPart = uint32(offset-offset%fragmentBytes), true
	key.Length = min(uint32(fragmentBytes), object.Length-key.Offset)
	return key
}

// objectPart is a data fragment of the selected object, or all of that object.
type objectPart struct {
	entry   *segmentcache.Entry
	key     segmentcache.Key
	outcome segmentcache.Outcome
}

// loadParts returns the parts that cover the bytes from offset to end, whose entries the caller must release.
func (s *streamRequest) loadParts(offset, end int) (parts []objectPart, _ error) {
	for budgetDeadline := s.timing.Deadline; offset < end; budgetDeadline = segmentcache.ImmediateDeadline {
		fragment := getFragmentKey(s.object, offset)
		part, err := s.loadFragment(fragment, budgetDeadline)
		if err != nil {
			for _, loaded := range parts {
				loaded.entry.Release()
			}
			if errors.Is(err, fetch.ErrUnavailable) {
				return s.decodeObject(fragment)
			}
			return nil, err
		}
		parts, offset = append(parts, part), int(part.key.Offset+part.key.Length)
	}
	return parts, nil
}

// loadFragment returns the selected object if it is cached, and otherwise fragment.
func (s *streamRequest) loadFragment(fragment segmentcache.Key, budgetDeadline time.Time) (objectPart, error) {
	if entry := s.server.Cache.Find(s.object); entry != nil {
		return objectPart{entry, s.object, segmentcache.Hit}, nil
	}
	entry, outcome, err := s.server.Cache.Get(s.request.Context(), fragment, budgetDeadline, func() (*buffer.Buffer, error) { return s.readFragment(fragment) })
	return objectPart{entry, fragment, outcome}, err
}

func (s *streamRequest) readFragment(fragment segmentcache.Key) (*buffer.Buffer, error) {
	priority := s.timing.getReadPriority(new(model.DiskWork))
	defer s.addWork(priority.Work)
	block, err := s.server.Versions.CopyBlock(s.request.Context(), s.version, int(fragment.Index), s.getFragmentIndex(fragment), priority)
	if err != nil {
		return nil, err
	}
	defer block.Release()
	return buffer.Copy(block.Bytes()[erasure.BlockHeaderSize:][:fragment.Length]), nil
}

// decodeObject replaces a fragment that has no healthy copy. It waits for the memory of the whole object, and reads nothing ahead.
func (s *streamRequest) decodeObject(unavailable segmentcache.Key) ([]objectPart, error) {
	priority := s.timing.getReadPriority(new(model.DiskWork))
	priority.Suspected = 1 << s.getFragmentIndex(unavailable)
	defer s.addWork(priority.Work)
	entry, outcome, err := s.server.Cache.Get(s.request.Context(), s.object, s.timing.Deadline, func() (*buffer.Buffer, error) {
		return s.server.Versions.ReadObject(s.request.Context(), s.version, int(s.object.Index), priority)
	})
	if err != nil {
		return nil, err
	}
	return []objectPart{{entry, s.object, outcome}}, nil
}

func (s *streamRequest) getFragmentIndex(fragment segmentcache.Key) uint8 {
	return uint8(int(fragment.Offset) / erasure.FragmentSize(int(s.object.Length)))
}

// addWork adds the disk work of one read to that of the request's earlier ones.
func (s *streamRequest) addWork(work *model.DiskWork) {
	work.Operations, work.Bytes, work.WindowLength = work.Operations+s.work.Operations, work.Bytes+s.work.Bytes, max(work.WindowLength, s.work.WindowLength)
	work.Delay = cmp.Or(work.Delay, s.work.Delay)
	s.work = *work
}
