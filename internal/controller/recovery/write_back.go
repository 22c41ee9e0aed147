package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// markerWriteBack copies the markers that a rebuild has found on too few nodes of one partition. Every later
// rebuild then finds them too, even without the logs that this one has not read (journal/final-rebuilds.md).
type markerWriteBack struct {
	// isRead has the nodes whose logs were read in full. They form ring.
	isRead map[video.NodeID]bool
	ring   markers.Ring

	mutex    sync.Mutex // guards sender and videoIDs
	sender   *markerSender
	videoIDs []string // of the markers that were sent to witnesses
}

// distinctMarker stands for all markers of a bucket that prove the same write.
type distinctMarker struct {
	video.Marker
	holders []video.NodeID // only as many as a write needs
}

func newMarkerWriteBack(sender *markerSender, surveys map[video.NodeID]*nodeSurvey) *markerWriteBack {
	isRead := selectFullyReadNodes(surveys)
	var writable []cluster.Node
	for id := range isRead {
		if sender.failures[id] == nil {
			writable = append(writable, cluster.Node{ID: id, Role: cluster.RoleStorage})
		}
	}
	return &markerWriteBack{isRead: isRead, ring: markers.NewRing(writable), sender: sender}
}

// addBucket sends the scarce markers to the video's witnesses and to the version's copies. It also
// replaces the discarded or missing markers of copies, since only those beside a copy never expire.
func (w *markerWriteBack) addBucket(ctx context.Context, bucket markerBucket, evidence evidenceSet) error {
	distinct, err := w.listDistinctMarkers(bucket, evidence)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, marker := range distinct {
		isScarce := len(marker.holders) <= markers.MaxUnreadNodes
		if isScarce {
			w.addToWitnesses(ctx, marker.VideoID, marker.Marker)
		}
		version := evidence[marker.VideoID].versions[marker.Key.Version]
		if version == nil || version.isDeleted() {
			continue
		}
		for _, stored := range append(slices.Clip(version.copies), version.unmarkedHomes...) {
			if isScarce || !stored.hasRecordMarker {
				marker.Key = stored.Key(marker.Key.Version)
				w.sender.add(ctx, []video.NodeID{stored.Node}, []video.Marker{marker.Marker})
			}
		}
	}
	for _, marked := range evidence {
		if deletion := marked.raisedDeletion; deletion != nil {
			w.addToWitnesses(ctx, deletion.VideoID, *deletion)
		}
		for _, stored := range marked.unmarkedVersions {
			w.addRecord(ctx, &stored.Record, stored.ListMarkers()...)
		}
		for _, version := range marked.versions {
			if version.reorderedRecord != nil {
				w.addRecord(ctx, version.reorderedRecord, catalog.NewRecordMarker(version.reorderedRecord))
			}
		}
	}
	return err
}

// addToWitnesses sends markers whose quorum finish checks. The caller holds mutex.
func (w *markerWriteBack) addToWitnesses(ctx context.Context, videoID string, added ...video.Marker) {
	w.videoIDs = append(w.videoIDs, videoID)
	w.sender.add(ctx, w.ring.ListWitnesses(videoID), added)
}

// addRecord sends the markers of record to its witnesses and homes. The caller holds mutex.
func (w *markerWriteBack) addRecord(ctx context.Context, record *video.Record, added ...video.Marker) {
	w.addToWitnesses(ctx, record.ID, added...)
	for _, home := range record.Homes {
		if w.isRead[home.Node] {
			for index := range added {
				added[index].Key = home.Key(record.Version)
			}
			w.sender.add(ctx, []video.NodeID{home.Node}, added)
		}
	}
}

// listDistinctMarkers omits the markers that have no effect on evidence.
func (w *markerWriteBack) listDistinctMarkers(bucket markerBucket, evidence evidenceSet) (map[xxh3.Uint128]*distinctMarker, error) {
	byContent := make(map[xxh3.Uint128]*distinctMarker, len(evidence))
	var marker, content video.Marker
	var encoded []byte
	for _, listed := range bucket.markers {
		if err := listed.packed.Unpack(&marker); err != nil {
			return nil, err
		} else if marker.IsDiscarded || evidence[marker.VideoID].supersedes(&marker) {
			continue
		}
		marker.Key, marker.WrittenAt, marker.Incarnation = video.CopyKey{Version: marker.Key.Version, Fragment: video.NoFragment}, 0, nil
		// The marker of a move proves the same commit, with another record.
		if content = marker; len(marker.Record) > 0 {
			content.Record, content.CommitOrder = nil, 0
		}
		encoded = content.AppendPacked(encoded[:0])
		hash := xxh3.Hash128(encoded)
		distinct := byContent[hash]
		if distinct == nil {
			distinct = &distinctMarker{marker, make([]video.NodeID, 0, markers.MaxUnreadNodes+1)}
			byContent[hash] = distinct
		} else if marker.CommitOrder < distinct.CommitOrder {
			distinct.Marker = marker // Beside a later record, a replaced copy would pass for a pulled one.
		}
		if len(distinct.holders) <= markers.MaxUnreadNodes && w.isRead[listed.node] && !slices.Contains(distinct.holders, listed.node) {
			distinct.holders = append(distinct.holders, listed.node)
		}
	}
	return byContent, nil
}

// supersedes reports whether a later write has replaced that of marker, which e includes.
func (e *videoEvidence) supersedes(marker *video.Marker) bool {
	switch version := e.versions[marker.Key.Version]; {
	case marker.DenyList != nil:
		return video.SelectLaterDenyList(marker.DenyList, e.denyList) != marker.DenyList
	case marker.Hiding != nil:
		return marker.Hiding.IsApplied != e.hidings[marker.Hiding.ID].IsApplied
	case version == nil || marker.Notice != nil:
		return false
	case marker.PatternChange != nil:
		return marker.PatternChange.Order < version.patternChange.Order
	case len(marker.Record) > 0 && version.record != nil && !version.record.Deletion.IsZero():
		record, err := catalog.DecodeMarkerRecord(marker)
		return err != nil || record.Deletion.IsZero() || record.Deletion.ChangeOrder < version.record.Deletion.ChangeOrder ||
			video.IsLaterCommit(version.record.GetCommitOrder(), record.GetCommitOrder())
	default:
		return len(marker.Record) > 0 && video.IsLaterCommit(version.commitOrder, marker.CommitOrder)
	}
}

// finish returns an error if a later rebuild could miss one of the markers.
func (w *markerWriteBack) finish(ctx context.Context) error {
	w.sender.flush(ctx)
	for _, id := range w.videoIDs {
		if err := checkQuorum(w.ring.ListWitnesses(id), w.sender.failures); err != nil {
			return fmt.Errorf("copy the markers of video %q: %w", id, err)
		}
	}
	return nil
}
