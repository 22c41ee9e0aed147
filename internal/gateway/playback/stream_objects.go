package playback

import (
	"fmt"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// loadSlice appends one slice of the resource to the body.
func (s *streamRequest) loadSlice(slice manifest.Slice) (err error) {
	s.object, s.isPaired, s.work = getObjectKey(s.version, slice.Object), false, model.DiskWork{}
	if slice.Offset+slice.Length > int(s.object.Length) {
		return fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, s.object.Length)
	}
	audio, hasAudio := s.findAudioPart()
	isAudio := hasAudio && slice.Offset >= int(audio.Offset)
	if delegate := s.selectDelegate(slice, hasAudio); delegate != nil {
		if hasAudio && !isAudio {
			err = s.delegatePairedSlice(delegate, slice, audio)
		} else {
			_, err = s.delegateSlice(delegate, slice, segmentcache.Key{})
		}
		if err == nil || delegate.HasRead() || s.request.Context().Err() != nil {
			s.recordDelivery(slice.Object, s.work, err)
			return err
		}
	}
	switch {
	case isAudio:
		err = s.loadAudio(slice, audio)
	case s.isSmallRange(slice):
		err = s.loadSmallRange(slice)
	case hasAudio:
		err = s.loadPairedSlice(slice, s.object, audio)
	default:
		_, err = s.loadWholeObject(slice)
	}
	s.recordDelivery(slice.Object, s.work, err)
	return err
}

func getObjectKey(version *versions.Version, index int) segmentcache.Key {
	return segmentcache.NewKey(version.GetPlacement().Version, index, version.Layout.Manifest.Objects[index])
}

// appendEntry appends what the entry of key contains of slice, and takes over the reference.
func (s *streamRequest) appendEntry(entry *segmentcache.Entry, key segmentcache.Key, slice manifest.Slice, outcome segmentcache.Outcome) {
	start, end := max(slice.Offset, int(key.Offset)), min(slice.Offset+slice.Length, int(key.Offset+key.Length))
	s.body.AppendSlice(entry, start-int(key.Offset), end-start)
	s.server.metrics.cacheOutcomes[outcome].Inc()
}

// loadWholeObject returns an entry that the body references.
func (s *streamRequest) loadWholeObject(slice manifest.Slice) (*segmentcache.Entry, error) {
	entry, outcome, err := s.server.Cache.Get(s.request.Context(), s.object, s.timing.Deadline, s.readObject)
	if err == nil {
		s.appendEntry(entry, s.object, slice, outcome)
	}
	return entry, err
}

func (s *streamRequest) readObject() (*buffer.Buffer, error) {
	index := int(s.object.Index)
	return s.server.Versions.ReadObject(s.request.Context(), s.version, index, s.newReadPriority(index))
}

func (s *streamRequest) newReadPriority(objectIndex int) fetch.Priority {
	priority := s.timing.getReadPriority(&s.work)
	priority.Sequence = s.describeSequence(objectIndex)
	return priority
}

// getReadPriority gives an excess request the class of downloads, which is no part of the backlogs that refuse starts.
func (t *loadTiming) getReadPriority(work *model.DiskWork) fetch.Priority {
	if t.IsExcess {
		return fetch.Priority{Background: true, Download: true, Work: work}
	}
	return fetch.Priority{Deadline: t.Deadline, Work: work}
}
