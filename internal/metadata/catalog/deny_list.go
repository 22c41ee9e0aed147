package catalog

import (
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// formatDenyListKey returns the key of a video.DenyList. It has the form of the patterns of the zero version,
// so that every release backs it up and routes it, and no removal of a version deletes it.
func formatDenyListKey(id string) string {
	return schema.FormatVersionKey(schema.PublicPrefix, video.Reference{ID: id})
}

func putDenyList(id string, list *video.DenyList) clientv3.Op {
	return clientv3.OpPut(formatDenyListKey(id), schema.EncodeValue(list))
}

// replaceDenyList advances the order of list, and returns the change that writes it, without conditions. current may be nil.
func (c *Catalog) replaceDenyList(id string, list *video.DenyList, incarnation uint64, current *video.Record, needsNotice bool) *change {
	list.Incarnation, list.Sequence, list.ChangeOrder = max(list.Incarnation, incarnation), list.Sequence+1, schema.EncodeTime(c.Now())
	batch := MarkerBatch{VideoID: id, Markers: listDenyListMarkers(video.Reference{ID: id}, list)}
	marker := &batch.Markers[0]
	if current != nil { // A marker beside a fragment never expires.
		if marker.Key.Version, batch.Homes = current.Version, current.Homes[:]; needsNotice {
			marker.Notice = videostate.NewMarkerNotice(videostate.EventFilesChanged, current, rand.Int64())
		}
	}
	return &change{operations: []clientv3.Op{putDenyList(id, list)}, markers: batch}
}

// listDenyListMarkers returns none for a list that is nil or was never stored.
func listDenyListMarkers(reference video.Reference, list *video.DenyList) []video.Marker {
	if list == nil || list.Sequence == 0 {
		return nil
	}
	marker := videostate.NewMarker(reference)
	marker.DenyList = list
	return []video.Marker{marker}
}

func (s *VideoState) listDenyListMarkers() []video.Marker {
	return listDenyListMarkers(video.Reference{ID: s.ID}, s.DenyList)
}

// listMarkers returns the markers of the version's patterns and of its video's deny list.
func (s *storedPatterns) listMarkers(reference video.Reference) []video.Marker {
	return append(repeatPatternMarkers(reference, s.patterns, s.order.Order), listDenyListMarkers(reference, &s.denyList)...)
}
