// Package recovery restores the writes that a catalog has lost, from the markers on the storage nodes.
// Publisher keeps enough markers there, and Rebuilder applies what they prove. Other versions are
// ambiguous, and left to the operator. journal/complete-knowledge.md explains the design.
package recovery

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// videoEvidence merges the markers of one video ID. Their order and repetition do not matter.
type videoEvidence struct {
	versions map[video.Version]*versionEvidence
	// deletionOrder is that of the last deletion, and provenDeletionOrder that of the last one
	// whose marker has DeletesEarlierVersions.
	deletionOrder, provenDeletionOrder uint64
	// trashOrder is that of the last delete into the trash, which those two omit.
	trashOrder uint64
	// takedownOrder is that of the last deletion whose marker has NeedsNotices.
	takedownOrder uint64
	// takedowns has the deletes during rebuilds.
	takedowns map[takedownKey]*catalog.Takedown
	notices   map[uint64]video.MarkerNotice
	hidings   map[uint64]*video.Hiding
	denyList  *video.DenyList
	// usedRequests has the latest video.UsedRequest of each ID. Their markers do not count for hasMarkers.
	usedRequests map[video.Version]video.UsedRequest
	// requestedPeriods, whose markers do not count either, are those of uploads that may have failed.
	requestedPeriods map[video.Version]video.Period
	hasMarkers       bool
	// unmarkedVersions, which the videoPlanner sets, stay in the catalog although no marker has their record.
	unmarkedVersions []*catalog.VersionState
	// raisedDeletion, which it sets too, is the marker of a takedown that has removed a version of a higher order than its own.
	raisedDeletion *video.Marker
}

// takedownKey has the TakedownAfter and the HasReservedIncarnations of a marker.
type takedownKey struct {
	after                   uint64
	hasReservedIncarnations bool
}

// versionEvidence merges the markers of one version.
type versionEvidence struct {
	record        *video.Record // of the highest generation; nil if no marker has one
	encodedRecord []byte
	// firstIncarnation is the lowest listed video.Marker.Incarnation of its records. A marker without one counts as 0.
	firstIncarnation uint64
	// commitOrder is the highest at which the version was current, or 0.
	commitOrder uint64
	// removalOrder is the highest of its removals, or 0. isRemovalFinal means that one had no order.
	removalOrder   uint64
	isRemovalFinal bool
	patternChange  *video.PatternChange // the latest
	copies         []markedCopy         // that are stored
	// unmarkedHomes have their files but no marker. The videoPlanner sets them.
	unmarkedHomes []markedCopy
	// reorderedRecord, which the videoPlanner sets too, is a retained record whose raised order or Deletion no marker has yet.
	reorderedRecord *video.Record
}

// markedCopy is a copy with the highest generation in which it is known to have been a home.
type markedCopy struct {
	video.Copy
	generation uint64
	// hasRecordMarker means that a marker beside the copy has a record, and is not discarded.
	hasRecordMarker bool
}

// evidenceSet holds the evidence of each video ID.
type evidenceSet map[string]*videoEvidence

// addVideo returns the evidence of id, which it creates if necessary.
func (s evidenceSet) addVideo(id string) *videoEvidence {
	evidence := s[id]
	if evidence == nil {
		evidence = &videoEvidence{versions: map[video.Version]*versionEvidence{}}
		s[id] = evidence
	}
	return evidence
}

func (s evidenceSet) addMarker(node video.NodeID, marker *video.Marker, isStored bool) {
	evidence := s.addVideo(marker.VideoID)
	if request := marker.Request; request != nil {
		if request.UsedAt >= evidence.usedRequests[request.ID].UsedAt {
			setEntry(&evidence.usedRequests, request.ID, *request)
		}
		if marker.HasOnlyRequest() {
			return
		}
	}
	if requested := marker.RequestedPeriod; requested != nil {
		setEntry(&evidence.requestedPeriods, requested.Version, requested.Period)
		return
	}
	evidence.hasMarkers = true
	if version := marker.Key.Version; version != (video.Version{}) {
		if evidence.versions[version] == nil {
			evidence.versions[version] = &versionEvidence{firstIncarnation: math.MaxUint64, copies: make([]markedCopy, 0, video.TotalFragments)}
		}
		evidence.versions[version].addMarker(node, marker, isStored)
		if record := evidence.versions[version].record; record != nil && !record.Deletion.IsZero() {
			evidence.trashOrder = max(evidence.trashOrder, record.GetCommitOrder())
		}
	}
	if marker.IsDiscarded {
		return
	}
	evidence.denyList = video.SelectLaterDenyList(evidence.denyList, marker.DenyList)
	if marker.IsTrash {
		evidence.trashOrder = max(evidence.trashOrder, marker.CommitOrder)
	} else if marker.IsDeleted {
		evidence.deletionOrder = max(evidence.deletionOrder, marker.CommitOrder)
	}
	if marker.DeletesEarlierVersions {
		evidence.provenDeletionOrder = max(evidence.provenDeletionOrder, marker.CommitOrder)
	}
	if marker.NeedsNotices {
		evidence.takedownOrder = max(evidence.takedownOrder, marker.CommitOrder)
	}
	if marker.TakedownAfter != nil {
		key := takedownKey{*marker.TakedownAfter, marker.HasReservedIncarnations}
		setEntry(&evidence.takedowns, key, evidence.takedowns[key].Merge(newTakedown(marker)))
	}
	if notice := marker.Notice; notice != nil && !evidence.notices[notice.ID].IsDelivered {
		setEntry(&evidence.notices, notice.ID, *notice)
	}
	if hiding := marker.Hiding; hiding != nil {
		// A storage node of v0.6.0 has stored no Order, without which an applied hiding has no effect.
		if known := evidence.hidings[hiding.ID]; known == nil || hiding.IsApplied && known.Order == 0 {
			setEntry(&evidence.hidings, hiding.ID, hiding)
		}
	}
}

func (e *versionEvidence) addMarker(node video.NodeID, marker *video.Marker, isStored bool) {
	if marker.IsDiscarded {
		record, _ := catalog.DecodeMarkerRecord(marker)
		e.addCopy(node, marker, record, isStored)
		return
	}
	e.commitOrder = max(e.commitOrder, marker.CommitOrder)
	if marker.Incarnation != nil {
		e.firstIncarnation = min(e.firstIncarnation, *marker.Incarnation)
	} else if len(marker.Record) > 0 {
		e.firstIncarnation = 0
	}
	if marker.RemovalOrder > 0 {
		e.removalOrder = max(e.removalOrder, marker.RemovalOrder, marker.CommitOrder)
	} else if marker.IsDeleted {
		e.isRemovalFinal = true
	}
	if next, last := marker.PatternChange, e.patternChange; next != nil &&
		(last == nil || cmp.Or(cmp.Compare(next.Order, last.Order), len(next.Patterns)-len(last.Patterns)) > 0) {
		e.patternChange = next
	}
	e.addCopy(node, marker, e.addRecord(marker), isStored)
}

// addCopy takes the decoded record of marker, or nil.
func (e *versionEvidence) addCopy(node video.NodeID, marker *video.Marker, record *video.Record, isStored bool) {
	stored := markedCopy{Copy: video.Copy{Node: node, Fragment: marker.Key.Fragment, ID: marker.Key.ID}, hasRecordMarker: record != nil && !marker.IsDiscarded}
	if record != nil {
		if stored.generation = record.Generation; !slices.Contains(record.Homes[:], stored.Copy) {
			stored.generation++ // A pull's marker has the record that precedes its commit.
		}
	}
	if !isStored || stored.Fragment >= video.TotalFragments {
		return
	}
	if index := e.findCopy(stored.Copy); index >= 0 {
		e.copies[index].generation = max(e.copies[index].generation, stored.generation)
		e.copies[index].hasRecordMarker = e.copies[index].hasRecordMarker || stored.hasRecordMarker
	} else {
		e.copies = append(e.copies, stored)
	}
}

func (e *versionEvidence) isDeleted() bool {
	return e.isRemovalFinal || e.removalOrder > 0 && !video.IsLaterCommit(e.commitOrder, e.removalOrder)
}

// addRecord returns the marker's record, or nil. It decodes the 12 equal records of a commit once.
func (e *versionEvidence) addRecord(marker *video.Marker) *video.Record {
	if len(marker.Record) == 0 {
		return nil
	} else if bytes.Equal(marker.Record, e.encodedRecord) {
		return e.record
	}
	record, err := catalog.DecodeMarkerRecord(marker)
	if err != nil {
		return nil
	}
	if e.record == nil || record.Generation > e.record.Generation {
		e.record, e.encodedRecord = record, marker.Record
	}
	return record
}

func (e *versionEvidence) findCopy(target video.Copy) int {
	return slices.IndexFunc(e.copies, func(stored markedCopy) bool { return stored.IsSameFile(target) })
}

func (e *versionEvidence) listCopies() []video.Copy {
	copies := make([]video.Copy, len(e.copies))
	for index := range e.copies {
		copies[index] = e.copies[index].Copy
	}
	return copies
}

// setEntry allocates the map on its first use. Most videos never need it.
func setEntry[Key comparable, Value any](entries *map[Key]Value, key Key, value Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = value
}
