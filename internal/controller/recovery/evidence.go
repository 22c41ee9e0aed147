// Package recovery restores the records that a catalog has lost, from what the storage nodes hold.
// Rebuilder applies what markers prove. The other versions are ambiguous, and left to the operator.
package recovery

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// versionEvidence merges the markers of one version. The order of the markers does not matter.
type versionEvidence struct {
	reference   video.Reference
	record      *video.Record // of the highest generation; nil if no marker has one
	commitOrder uint64
	isDeleted   bool
	// deletionOrder is the commit order if the version was deleted while it was current.
	deletionOrder uint64
	patternChange *video.PatternChange // the latest
	copies        []video.Copy         // that are stored
	// generationByCopy holds the highest generation in which each copy is known to have been a home.
	generationByCopy map[video.Copy]uint64
}

// evidenceSet holds the versions of each video ID.
type evidenceSet map[string]map[video.Version]*versionEvidence

func (s evidenceSet) addMarker(node video.NodeID, marker *video.Marker, isStored bool) {
	if s[marker.VideoID] == nil {
		s[marker.VideoID] = map[video.Version]*versionEvidence{}
	}
	evidence := s[marker.VideoID][marker.Key.Version]
	if evidence == nil {
		evidence = &versionEvidence{reference: video.Reference{ID: marker.VideoID, Version: marker.Key.Version}, generationByCopy: map[video.Copy]uint64{}}
		s[marker.VideoID][marker.Key.Version] = evidence
	}
	evidence.commitOrder, evidence.isDeleted = max(evidence.commitOrder, marker.CommitOrder), evidence.isDeleted || marker.IsDeleted
	if marker.IsDeleted {
		evidence.deletionOrder = max(evidence.deletionOrder, marker.CommitOrder)
	}
	if next := marker.PatternChange; next != nil && (evidence.patternChange == nil || next.ChangedAt > evidence.patternChange.ChangedAt) {
		evidence.patternChange = next
	}
	stored := video.Copy{Node: node, Fragment: marker.Key.Fragment, ID: marker.Key.ID}
	if record, err := catalog.DecodeMarkerRecord(marker); err == nil {
		evidence.addRecord(record, stored)
	}
	if isStored && !slices.Contains(evidence.copies, stored) {
		evidence.copies = append(evidence.copies, stored)
	}
}

// addRecord merges the record in the marker of stored.
func (e *versionEvidence) addRecord(record *video.Record, stored video.Copy) {
	if e.record == nil || record.Generation > e.record.Generation {
		e.record = record
	}
	generation := record.Generation
	if !slices.Contains(record.Homes[:], stored) {
		generation++ // A pull's marker has the record that precedes its commit.
	}
	e.generationByCopy[stored] = max(e.generationByCopy[stored], generation)
}

func countFragments(copies []video.Copy) int {
	fragments := map[uint8]bool{}
	for _, stored := range copies {
		fragments[stored.Fragment] = true
	}
	return len(fragments)
}

// chooseHomes assigns each fragment a distinct node. It prefers the recorded homes that are in
// stored, then the rest of stored, then the other recorded homes. A fragment without any gets node
// 0, which the controller repairs like a lost node.
func chooseHomes(recorded, stored []video.Copy) (homes [video.TotalFragments]video.Copy) {
	for index := range homes {
		homes[index].Fragment = uint8(index)
	}
	confirmed := slices.DeleteFunc(slices.Clone(recorded), func(home video.Copy) bool { return !slices.Contains(stored, home) })
	isUsed := map[video.NodeID]bool{0: true}
	for _, candidate := range slices.Concat(confirmed, stored, recorded) {
		if candidate.Fragment < video.TotalFragments && homes[candidate.Fragment].Node == 0 && !isUsed[candidate.Node] {
			homes[candidate.Fragment], isUsed[candidate.Node] = candidate, true
		}
	}
	return homes
}
